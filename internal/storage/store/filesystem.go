package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleFS corrects three ways in which Pebble uses a file system.
type pebbleFS struct {
	vfs.FS
	bypassesCache bool
	// reportCorruption may be nil.
	reportCorruption func(error)
}

// Open checks a blob file first. Pebble v2.1 panics if one is missing or has a damaged footer, instead
// of calling its corruption handler (findOrCreateBlob passes no metadata to reportCorruption).
func (fs *pebbleFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if fs.reportCorruption != nil && strings.HasSuffix(name, ".blob") {
		if err := fs.checkBlobFile(name); pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) {
			// Pebble must not recognize the cause.
			damage := fmt.Errorf("%w: file=%s: %s", ErrCorrupt, name, err.Error())
			fs.reportCorruption(damage)
			return nil, damage
		}
	}
	return fs.FS.Open(name, options...)
}

func (fs *pebbleFS) checkBlobFile(name string) error {
	file, err := fs.FS.Open(name)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return errors.Join(err, file.Close())
}

func (fs *pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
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

func (fs *pebbleFS) Unwrap() vfs.FS { return fs.FS }
