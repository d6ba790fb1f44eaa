package store

import "github.com/cockroachdb/pebble/v2/vfs"

// blobFile returns no error of a write. Pebble v2.1 would panic at it: blob.FileWriter.Close aborts a file
// whose Finish has failed, and Finish has already released that file.
type blobFile struct {
	vfs.File
	fs *pebbleFS
}

func (f blobFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.fs.requireSuccess(err)
	return count, nil
}

func (f blobFile) Sync() error {
	f.fs.requireSuccess(f.File.Sync())
	return nil
}

func (f blobFile) SyncData() error {
	f.fs.requireSuccess(f.File.SyncData())
	return nil
}

func (f blobFile) SyncTo(length int64) (fullSync bool, _ error) {
	fullSync, err := f.File.SyncTo(length)
	f.fs.requireSuccess(err)
	return fullSync, nil
}

func (f blobFile) Close() error {
	f.fs.requireSuccess(f.File.Close())
	return nil
}
