package store

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableBufferBytes = 128 << 10

// pebbleFS corrects two ways in which Pebble uses a file system.
type pebbleFS struct{ vfs.FS }

func (fs pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble creates a new manifest and the marker that names it without a directory sync between
	// them. A power loss could keep only the marker, and the database would not open again.
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		directory, err := fs.OpenDir(fs.PathDir(name))
		if err != nil {
			return nil, err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return nil, err
		}
	}
	file, err := fs.FS.Create(name, category)
	// Pebble makes one system call for each 4 KiB block.
	if err == nil && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")) {
		file = &bufferedFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes)}
	}
	return file, err
}

func (fs pebbleFS) Unwrap() vfs.FS { return fs.FS }

// bufferedFile is a file that is written once, from start to end, and read through other handles.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f *bufferedFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
