package store

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleFS corrects two ways in which Pebble uses a file system.
type pebbleFS struct {
	vfs.FS
	bypassesCache bool
}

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
		table := &tableFile{File: file, buffer: tableBuffers.Get().(*tableBuffer)[:0]}
		if file = table; fs.bypassesCache {
			table.bypassCache()
		}
	}
	return file, err
}

func (fs pebbleFS) Unwrap() vfs.FS { return fs.FS }
