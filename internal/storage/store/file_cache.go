package store

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// defaultMaxOpenFiles covers a state of 16 GB.
const defaultMaxOpenFiles = 512

// FileCache bounds the descriptors through which stores read their segments. It exceeds its bound only while more
// files than that are being read. It is safe for concurrent use.
type FileCache struct {
	maxFiles int

	// mutex guards open, the queue of second-chance eviction. It is never held during I/O.
	mutex sync.Mutex
	open  []*cachedFile
}

// NewFileCache returns a cache that keeps up to maxFiles files open.
func NewFileCache(maxFiles int) *FileCache { return &FileCache{maxFiles: maxFiles} }

// cachedFile is a read-only file that is opened when it is used.
type cachedFile struct {
	fs      vfs.FS
	path    string
	wasUsed atomic.Bool
	// mutex is held for reading during each use of file, which is nil unless the cache lists it.
	mutex sync.RWMutex
	file  vfs.File
}

// useFile keeps the file open during the call of use.
func (c *FileCache) useFile(f *cachedFile, use func(vfs.File)) error {
	f.mutex.RLock()
	if f.file != nil {
		defer f.mutex.RUnlock()
		f.wasUsed.Store(true)
		use(f.file)
		return nil
	}
	f.mutex.RUnlock()

	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file == nil {
		file, err := f.fs.Open(f.path, vfs.RandomReadsOption)
		if err != nil {
			return err
		}
		f.file = file
		for _, evicted := range c.addFile(f) {
			// Closing a read-only file loses no data.
			_ = evicted.Close()
		}
	}
	use(f.file)
	return nil
}

// addFile returns the descriptors that the caller must close.
func (c *FileCache) addFile(added *cachedFile) (evicted []vfs.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for attemptCount := 2 * len(c.open); attemptCount > 0 && len(c.open) > 0 && len(c.open) >= c.maxFiles; attemptCount-- {
		oldest := c.open[0]
		if c.open = c.open[1:]; oldest.wasUsed.Swap(false) || !oldest.mutex.TryLock() {
			c.open = append(c.open, oldest)
			continue
		}
		evicted, oldest.file = append(evicted, oldest.file), nil
		oldest.mutex.Unlock()
	}
	c.open = append(c.open, added)
	return evicted
}

// closeFiles waits for the uses in progress.
func (c *FileCache) closeFiles(files ...*cachedFile) (err error) {
	for _, f := range files {
		f.mutex.Lock()
		if f.file != nil {
			c.mutex.Lock()
			c.open = slices.DeleteFunc(c.open, func(listed *cachedFile) bool { return listed == f })
			c.mutex.Unlock()
			err, f.file = errors.Join(err, f.file.Close()), nil
		}
		f.mutex.Unlock()
	}
	return err
}
