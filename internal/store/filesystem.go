package store

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// orderedMarkerFS makes a directory durable before Pebble creates a marker file in it. Pebble
// creates a new manifest and the marker that names it without a directory sync between them, so
// a power loss could keep only the marker, and the database would not open again.
type orderedMarkerFS struct{ vfs.FS }

func (fs orderedMarkerFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		directory, err := fs.OpenDir(fs.PathDir(name))
		if err != nil {
			return nil, err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}

func (fs orderedMarkerFS) Unwrap() vfs.FS { return fs.FS }
