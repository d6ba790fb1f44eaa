package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Go aligns an allocation of this size to a page, as O_DIRECT requires.
const directBufferBytes = 1 << 20

// newUncachedWritable bypasses the operating system's page cache. Restored values would evict what
// the node's other runtimes use, and copying them there took 40% of a sync's CPU time.
func newUncachedWritable(file *bufferedFile) objstorage.Writable {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return objstorageprovider.NewFileWritable(file)
	}
	return &directWritable{file: file.File, buffer: make([]byte, 0, directBufferBytes)}
}

type directWritable struct {
	file   vfs.File
	buffer []byte
}

func (w *directWritable) Write(data []byte) error {
	for len(data) > 0 {
		count := min(len(data), directBufferBytes-len(w.buffer))
		if w.buffer, data = append(w.buffer, data[:count]...), data[count:]; len(w.buffer) == directBufferBytes {
			if _, err := w.file.Write(w.buffer); err != nil {
				return err
			}
			w.buffer = w.buffer[:0]
		}
	}
	return nil
}

// Finish writes the unaligned end of the file through the page cache.
func (w *directWritable) Finish() error {
	_, err := unix.FcntlInt(w.file.Fd(), unix.F_SETFL, 0)
	if err == nil {
		_, err = w.file.Write(w.buffer)
	}
	return errors.Join(err, w.file.Sync(), w.file.Close())
}

func (w *directWritable) Abort() { _ = w.file.Close() }
