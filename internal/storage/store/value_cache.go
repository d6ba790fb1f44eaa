package store

import (
	"slices"
	"sync"

	"github.com/maren-ledger/maren/protocol"
)

// valueCache keeps the most recently committed external values by leaf hash, so an entry is never stale.
// Rounds mostly read what the last seconds wrote, and a lookup in Pebble costs more than a transaction.
type valueCache struct {
	maxBytes int

	mutex sync.Mutex
	// When newerBytes reaches half of maxBytes, newer replaces older.
	newer, older map[protocol.Hash][]byte
	newerBytes   int
}

func newValueCache(maxBytes int) *valueCache {
	return &valueCache{maxBytes: maxBytes, newer: map[protocol.Hash][]byte{}, older: map[protocol.Hash][]byte{}}
}

// getValue returns nil if the value is not cached. No external value is empty.
func (c *valueCache) getValue(leafHash protocol.Hash) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if value := c.newer[leafHash]; value != nil {
		return value
	}
	return c.older[leafHash]
}

func (c *valueCache) addValue(leafHash protocol.Hash, value []byte) {
	sizeBytes := len(value) + cacheEntryOverheadBytes
	if sizeBytes > c.maxBytes/2 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.newerBytes+sizeBytes > c.maxBytes/2 {
		clear(c.older)
		c.newer, c.older, c.newerBytes = c.older, c.newer, 0
	}
	c.newer[leafHash], c.newerBytes = slices.Clip(value), c.newerBytes+sizeBytes
}
