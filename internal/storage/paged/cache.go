package paged

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	cacheShardCount = 16
	// Pages of rows are evicted first while they take more than this part of the cache. A page above them is
	// needed about twenty times as often as one of them.
	rowPageShareDivisor = 4
)

// Cache holds decoded pages that have records. Several stores may share it. It is safe for concurrent use.
type Cache struct {
	shards [cacheShardCount]cacheShard
}

type cacheKey struct{ storeID, segment, offset uint32 }

type cacheShard struct {
	mutex        sync.Mutex
	maxBytes     int
	rows, inners pageList
}

type pageList struct {
	pages     *simplelru.LRU[cacheKey, *page]
	sizeBytes int
}

// NewCache returns a cache that allocates up to sizeBytes as it is used.
func NewCache(sizeBytes int) *Cache {
	c := &Cache{}
	for index := range c.shards {
		shard := &c.shards[index]
		shard.maxBytes = sizeBytes / cacheShardCount
		for _, list := range [...]*pageList{&shard.rows, &shard.inners} {
			// NewLRU fails only for a size below 1.
			list.pages, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, removed *page) { list.sizeBytes -= removed.computeSizeBytes() })
		}
	}
	return c
}

func (c *Cache) lockShard(key cacheKey) *cacheShard {
	const goldenRatio = 0x9e3779b1
	shard := &c.shards[(key.segment+key.offset)*goldenRatio>>16%cacheShardCount]
	shard.mutex.Lock()
	return shard
}

// getPage returns nil if the page is not cached.
func (c *Cache) getPage(key cacheKey) *page {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	found, isInner := shard.inners.pages.Get(key)
	if !isInner {
		found, _ = shard.rows.pages.Get(key)
	}
	return found
}

func (c *Cache) addPage(key cacheKey, added *page) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	list := &shard.rows
	if added.height > 1 {
		list = &shard.inners
	}
	list.pages.Remove(key)
	list.pages.Add(key, added)
	list.sizeBytes += added.computeSizeBytes()
	for shard.rows.sizeBytes+shard.inners.sizeBytes > shard.maxBytes {
		if shard.rows.sizeBytes > shard.maxBytes/rowPageShareDivisor {
			shard.rows.pages.RemoveOldest()
		} else {
			shard.inners.pages.RemoveOldest()
		}
	}
}

func (c *Cache) removePage(key cacheKey) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if !shard.inners.pages.Remove(key) {
		shard.rows.pages.Remove(key)
	}
}

func (c *Cache) removeStore(storeID uint32) {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		for _, list := range [...]*pageList{&shard.rows, &shard.inners} {
			for _, key := range list.pages.Keys() {
				if key.storeID == storeID {
					list.pages.Remove(key)
				}
			}
		}
		shard.mutex.Unlock()
	}
}
