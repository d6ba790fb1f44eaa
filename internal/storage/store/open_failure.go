package store

import "github.com/cockroachdb/pebble/v2/vfs"

// checkOpenError does not return an error that would fail pebble.Open after it has written a table. Pebble v2.1
// would close its file cache while it collects that table's statistics in the background, and panic.
func (fs *pebbleFS) checkOpenError(err error) error {
	if err != nil && fs.hasCreatedTable.Load() && !fs.isOpen.Load() {
		fs.handleFailure(err)
	}
	return err
}

func (fs *pebbleFS) Rename(oldName, newName string) error {
	return fs.checkOpenError(fs.FS.Rename(oldName, newName))
}

func (fs *pebbleFS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	if err == nil && fs.acceptsDamage {
		names = appendMissingMarkers(names, fs.formatVersion)
	}
	return names, fs.checkOpenError(err)
}

func (fs *pebbleFS) OpenDir(name string) (vfs.File, error) {
	return fs.wrapOpenErrors(fs.FS.OpenDir(name))
}

func (fs *pebbleFS) wrapOpenErrors(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, fs.checkOpenError(err)
	}
	return checkedFile{file, fs}, nil
}

// checkedFile passes its errors to checkOpenError.
type checkedFile struct {
	vfs.File
	fs *pebbleFS
}

func (f checkedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.fs.checkOpenError(err)
}

func (f checkedFile) Sync() error { return f.fs.checkOpenError(f.File.Sync()) }

func (f checkedFile) Close() error { return f.fs.checkOpenError(f.File.Close()) }
