//go:build !linux

package store

import (
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
)

// newUncachedWritable uses the page cache, since only Linux has O_DIRECT.
func newUncachedWritable(file *bufferedFile) objstorage.Writable {
	return objstorageprovider.NewFileWritable(file)
}
