package broadcast

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	// duplicateWindow covers the skew between hubs, and is shorter than any interval of retries.
	duplicateWindow     = 200 * time.Millisecond
	maxFilteredMessages = 1 << 16
)

// duplicateFilter recognizes most second copies of a message. One that passes only costs time.
type duplicateFilter struct {
	seed maphash.Seed

	mutex     sync.Mutex
	hashes    map[uint64]bool
	resetTime time.Time
}

func newDuplicateFilter() *duplicateFilter {
	return &duplicateFilter{seed: maphash.MakeSeed(), hashes: map[uint64]bool{}}
}

// recordMessage reports whether the message is new.
func (f *duplicateFilter) recordMessage(encoded []byte) (isNew bool) {
	hash := maphash.Bytes(f.seed, encoded)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.resetTime) > duplicateWindow || len(f.hashes) == maxFilteredMessages {
		f.resetTime = time.Now()
		clear(f.hashes)
	}
	isNew = !f.hashes[hash]
	f.hashes[hash] = true
	return isNew
}
