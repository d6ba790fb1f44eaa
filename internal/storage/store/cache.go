package store

import (
	"container/list"
	"sync"

	"github.com/maren-ledger/maren/protocol"
)

// cacheEntryOverheadBytes estimates the map slot and list element of a cached page.
const cacheEntryOverheadBytes = 160

// pageCache keeps the most recently used pages within a byte limit. A page's hash covers its
// keys and values, so an entry is right for every version that asks for it and is never stale.
type pageCache struct {
	maxBytes int

	mutex     sync.Mutex
	sizeBytes int
	elements  map[protocol.Hash]*list.Element
	// recency holds a cacheEntry for each page, the most recently used first.
	recency list.List
}

type cacheEntry struct {
	hash protocol.Hash
	page *page
}

func newPageCache(maxBytes int) *pageCache {
	return &pageCache{maxBytes: maxBytes, elements: map[protocol.Hash]*list.Element{}}
}

func (c *pageCache) getPage(hash protocol.Hash) (*page, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element, found := c.elements[hash]
	if !found {
		return nil, false
	}
	c.recency.MoveToFront(element)
	return element.Value.(cacheEntry).page, true
}

func (c *pageCache) addPage(hash protocol.Hash, added *page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, found := c.elements[hash]; found {
		return
	}
	c.elements[hash] = c.recency.PushFront(cacheEntry{hash, added})
	c.sizeBytes += added.getSizeBytes() + cacheEntryOverheadBytes
	for c.sizeBytes > c.maxBytes {
		c.removeElement(c.recency.Back())
	}
}

func (c *pageCache) removePage(hash protocol.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element, found := c.elements[hash]; found {
		c.removeElement(element)
	}
}

func (c *pageCache) removeElement(element *list.Element) {
	entry := c.recency.Remove(element).(cacheEntry)
	delete(c.elements, entry.hash)
	c.sizeBytes -= entry.page.getSizeBytes() + cacheEntryOverheadBytes
}
