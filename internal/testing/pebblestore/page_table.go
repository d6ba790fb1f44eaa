package pebblestore

import (
	"bytes"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	chunkPageCount = 1024
	// Row arrays have a multiple of rowClassStep rows, so that a freed one fits the next page.
	rowClassStep = 4
	// maxEvictionSkips bounds the work of one eviction when most pages are in use.
	maxEvictionSkips = 64
)

// pageEntry exists for each page of a referenced version, whether its rows are in memory or not.
type pageEntry struct {
	// rows is nil if they must be loaded. Only the holder of the table's mutex changes it.
	rows           atomic.Pointer[page]
	referenceCount atomic.Int32
	// cachePosition is one more than the entry's index in cachedIDs, or 0 if it may not be evicted.
	cachePosition int32
}

// pageChunk has chunkPageCount elements.
type pageChunk []pageEntry

// pageTable maps page IDs to rows, and is also the page cache. A read takes no lock.
//
// A new page is uncommitted. A commit writes it, and releasePages makes it evictable once every view
// that can reach it could load it again.
type pageTable struct {
	maxCachedBytes int
	// chunks only grows.
	chunks atomic.Pointer[[]pageChunk]
	// freeRows holds the row arrays of freed pages, by capacity divided by rowClassStep, each as a pointer to its
	// first row. The garbage collector frees those that stay unused.
	freeRows [defaultMaxPageRows/rowClassStep + 1]sync.Pool

	mutex   sync.Mutex
	freeIDs []nodeID
	// The CLOCK algorithm evicts from cachedIDs at clockHand.
	cachedIDs   []nodeID
	clockHand   int
	cachedBytes int
}

func newPageTable(maxCachedBytes int) *pageTable {
	t := &pageTable{maxCachedBytes: maxCachedBytes}
	t.chunks.Store(new([]pageChunk))
	return t
}

func (t *pageTable) getEntry(id nodeID) *pageEntry {
	return &(*t.chunks.Load())[id/chunkPageCount][id%chunkPageCount]
}

// getPage returns the rows of tree, which is empty or a page, or nil if they are not in memory.
func (t *pageTable) getPage(tree subtree) *page {
	if tree.isEmpty() {
		return emptyPage
	}
	rows := t.getEntry(tree.id).rows.Load()
	if rows != nil && !rows.wasUsed.Load() {
		rows.wasUsed.Store(true)
	}
	return rows
}

// cloneRows returns a page that holds the rows [start, end) of source. It shares the data of previous if that
// is equal, as it is after a write that only replaces external values.
func (t *pageTable) cloneRows(source *page, start, end int, previous *page) *page {
	clone := &page{rows: t.allocateRows(end - start)}
	clone.appendRowsWithoutData(source, start, end)
	clone.data = previous.data
	if data := source.getData(start, end); !bytes.Equal(data, previous.data) {
		clone.data = bytes.Clone(data)
	}
	clone.sizeBytes = clone.computeSizeBytes()
	return clone
}

// allocateRows returns an empty slice with a capacity of at least rowCount.
func (t *pageTable) allocateRows(rowCount int) []pageRow {
	class := (rowCount + rowClassStep - 1) / rowClassStep
	if class < len(t.freeRows) {
		if first, found := t.freeRows[class].Get().(*pageRow); found {
			return unsafe.Slice(first, class*rowClassStep)[:0]
		}
	}
	return make([]pageRow, 0, class*rowClassStep)
}

// addPage returns a reference to a new page. It is uncommitted, or only on the disk if rows is nil.
func (t *pageTable) addPage(rows *page) nodeID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.freeIDs) == 0 {
		chunks := append(*t.chunks.Load(), make(pageChunk, chunkPageCount))
		t.chunks.Store(&chunks)
		t.freeIDs = appendLastIDs(t.freeIDs, len(chunks)*chunkPageCount, chunkPageCount)
	}
	id := t.freeIDs[len(t.freeIDs)-1]
	t.freeIDs = t.freeIDs[:len(t.freeIDs)-1]
	t.getEntry(id).referenceCount.Store(1)
	t.getEntry(id).rows.Store(rows)
	return id
}

// dropReference reuses the row array of a page that no view can reach any more. Readers may keep its keys
// and values, so those are left to the garbage collector.
func (t *pageTable) dropReference(id nodeID) {
	entry := t.getEntry(id)
	if entry.referenceCount.Add(-1) > 0 {
		return
	}
	t.mutex.Lock()
	t.freeIDs = append(t.freeIDs, id)
	freed := t.removeRows(entry)
	t.mutex.Unlock()
	if freed == nil {
		return
	}
	if class := cap(freed.rows) / rowClassStep; class < len(t.freeRows) {
		t.freeRows[class].Put(unsafe.SliceData(freed.rows))
	}
}

// removeRows requires the mutex.
func (t *pageTable) removeRows(entry *pageEntry) *page {
	removed := entry.rows.Swap(nil)
	if entry.cachePosition > 0 {
		lastID := t.cachedIDs[len(t.cachedIDs)-1]
		t.cachedIDs[entry.cachePosition-1] = lastID
		t.getEntry(lastID).cachePosition = entry.cachePosition
		t.cachedIDs = t.cachedIDs[:len(t.cachedIDs)-1]
		entry.cachePosition = 0
		t.cachedBytes -= removed.sizeBytes
	}
	return removed
}

// cacheLoadedPage requires a reference to the page.
func (t *pageTable) cacheLoadedPage(id nodeID, loaded *page) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.getEntry(id).rows.CompareAndSwap(nil, loaded) {
		t.addToCache(id, loaded)
	}
}

// committedPage holds no reference, so id may belong to another page by the time that it is used.
type committedPage struct {
	id   nodeID
	rows *page
}

// releasePages makes committed pages evictable.
func (t *pageTable) releasePages(pages []committedPage) {
	for _, committed := range pages {
		t.mutex.Lock()
		if t.getEntry(committed.id).rows.Load() == committed.rows {
			committed.rows.wasUsed.Store(false)
			t.addToCache(committed.id, committed.rows)
		}
		t.mutex.Unlock()
	}
}

// addToCache requires the mutex. A page that exceeds the whole cache is evicted at once, and displaces no other.
func (t *pageTable) addToCache(id nodeID, added *page) {
	if added.sizeBytes > t.maxCachedBytes {
		t.removeRows(t.getEntry(id))
		return
	}
	t.cachedIDs = append(t.cachedIDs, id)
	t.getEntry(id).cachePosition = int32(len(t.cachedIDs))
	t.cachedBytes += added.sizeBytes
	for skipCount := 0; t.cachedBytes > t.maxCachedBytes; {
		// The hand skips the last entry, which takes the index of the evicted one. No page exceeds the cache, so there is another.
		t.clockHand = (t.clockHand + 1) % (len(t.cachedIDs) - 1)
		entry := t.getEntry(t.cachedIDs[t.clockHand])
		wasUsed := entry.rows.Load().wasUsed.Swap(false)
		if wasUsed && skipCount < maxEvictionSkips {
			skipCount++
		} else {
			t.removeRows(entry)
		}
	}
}
