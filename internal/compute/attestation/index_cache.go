package attestation

import (
	"container/list"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/execution/scopes"
)

// indexLifetime frees the memory of streams that have ended, and bounds how long a pruned round stays readable.
const indexLifetime = 30 * time.Second

// indexOverheadBytes covers an entry, and an index without items.
const indexOverheadBytes = 512

// roundIndex holds one kind of a finalized round's items, ordered by who may read them. It is immutable.
type roundIndex interface {
	estimateMemoryBytes() int
}

// IndexCache holds the indexes that the streams of a node's runtimes have needed most recently, so that each round
// is parsed once for all readers. It is safe for concurrent use.
type IndexCache struct {
	maxSizeBytes int

	mutex   sync.Mutex
	entries map[indexKey]*indexEntry
	// built holds each complete *indexEntry, oldest first.
	built     list.List
	sizeBytes int
}

type indexKey struct {
	runtime *RuntimeIndexes
	scopes  *scopes.Scopes
	kind    string
	round   uint64
}

type indexEntry struct {
	key indexKey
	// getIndex builds the index at its first call.
	getIndex  func() (roundIndex, error)
	sizeBytes int
	buildTime time.Time
}

// RuntimeIndexes is one replica's part of an IndexCache.
type RuntimeIndexes struct{ cache *IndexCache }

// NewIndexCache returns an empty cache.
func NewIndexCache(maxSizeBytes int) *IndexCache {
	return &IndexCache{maxSizeBytes: maxSizeBytes, entries: map[indexKey]*indexEntry{}}
}

// AddRuntime returns a part that shares no entry with any other.
func (c *IndexCache) AddRuntime() *RuntimeIndexes { return &RuntimeIndexes{c} }

// loadIndex returns the index of a round under the scopes of e. Concurrent callers share one call of build, and an
// error is not kept. Each kind has one type of index.
func loadIndex[Index roundIndex](e *evaluation, kind string, round uint64, build func() (Index, error)) (Index, error) {
	indexes := e.round.GetIndexes()
	if indexes == nil {
		return build()
	}
	entry := indexes.cache.getEntry(indexKey{indexes, e.scopes, kind, round}, func() (roundIndex, error) { return build() })
	index, err := entry.getIndex()
	return index.(Index), err
}

func (c *IndexCache) getEntry(key indexKey, build func() (roundIndex, error)) *indexEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, found := c.entries[key]; found {
		return entry
	}
	entry := &indexEntry{key: key}
	entry.getIndex = sync.OnceValues(func() (roundIndex, error) {
		index, err := build()
		c.completeEntry(entry, index, err)
		return index, err
	})
	c.entries[key] = entry
	return entry
}

func (c *IndexCache) completeEntry(entry *indexEntry, index roundIndex, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		delete(c.entries, entry.key)
		return
	}
	entry.sizeBytes, entry.buildTime = indexOverheadBytes+index.estimateMemoryBytes(), time.Now()
	c.sizeBytes += entry.sizeBytes
	if c.built.PushBack(entry); c.built.Len() == 1 {
		time.AfterFunc(indexLifetime, c.removeExpired)
	}
	// The newest entry stays, so that only removeExpired empties the list, and one timer runs at a time.
	for c.sizeBytes > c.maxSizeBytes && c.built.Len() > 1 {
		c.removeOldest()
	}
}

func (c *IndexCache) removeExpired() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.built.Len() > 0 {
		if remaining := indexLifetime - time.Since(c.built.Front().Value.(*indexEntry).buildTime); remaining > 0 {
			time.AfterFunc(max(remaining, time.Second), c.removeExpired)
			return
		}
		c.removeOldest()
	}
}

func (c *IndexCache) removeOldest() {
	entry := c.built.Remove(c.built.Front()).(*indexEntry)
	delete(c.entries, entry.key)
	c.sizeBytes -= entry.sizeBytes
}
