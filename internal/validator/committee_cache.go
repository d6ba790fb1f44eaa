package validator

import (
	"sync"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var committeeKeys = protocol.TableCommittees.Range()

// committeeCache holds the committees rows of the latest state, one for each runtime. The pool and each block read
// those of all busy runtimes, and the store reads rows of their size from its files. The zero value is empty.
type committeeCache struct {
	mutex sync.Mutex
	// height is that of the state to which rows belongs. rows is nil until the first advanceHeight.
	height uint64
	rows   map[string][]byte
}

// advanceHeight takes the writes of the committed block at height.
func (c *committeeCache) advanceHeight(height uint64, writes *pb.WriteLog) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.rows == nil || height != c.height+1 || len(writes.GetDeletedPrefixes()) > 0 {
		c.rows = map[string][]byte{}
	}
	c.height = height
	for _, write := range writes.GetWrites() {
		delete(c.rows, string(write.Key))
	}
}

func (c *committeeCache) findRow(height uint64, key []byte) (value []byte, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if height != c.height {
		return nil, false
	}
	value, isCached = c.rows[string(key)]
	return value, isCached
}

func (c *committeeCache) addRow(height uint64, key, value []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if height == c.height && c.rows != nil {
		c.rows[string(key)] = value
	}
}

// wrapState takes a committed state. The results for one state are equal.
func (c *committeeCache) wrapState(state *store.Version) store.Reader { return cachedState{state, c} }

type cachedState struct {
	*store.Version
	cache *committeeCache
}

func (s cachedState) Get(key []byte) (value []byte, found bool, err error) {
	if !committeeKeys.Contains(key) {
		return s.Version.Get(key)
	}
	if value, isCached := s.cache.findRow(s.Number(), key); isCached {
		return value, true, nil
	}
	if value, found, err = s.Version.Get(key); found && err == nil {
		s.cache.addRow(s.Number(), key, value)
	}
	return value, found, err
}
