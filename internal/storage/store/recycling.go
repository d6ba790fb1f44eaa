package store

import (
	"bytes"
	"slices"
	"sync"
)

// Most unstored pages are replaced by a later version before any flush. Their memory returns to a pool as soon
// as no view can reach them, which saves the garbage collector's work and finds the memory in the processor's cache.
// Anything that is not provably unreachable is left to the garbage collector.
const (
	// A pool holds pages whose capacities are the same multiples of these steps.
	entryCapacityStep, dataCapacityStep = 4, 512
)

// pagePools holds handles with their pages. Those for inner pages have the data class 0.
var pagePools [maxPageEntries/entryCapacityStep + 1][maxLeafBytes/dataCapacityStep + 2]sync.Pool

// acquirePage returns a handle whose page is empty, but has the capacity for entryCount entries and a data class.
func acquirePage(entryCount, dataClass int) *handle {
	entryClass := (entryCount + entryCapacityStep - 1) / entryCapacityStep
	if linked, found := pagePools[entryClass][dataClass].Get().(*handle); found {
		return linked
	}
	capacity := entryClass * entryCapacityStep
	var created *page
	if dataClass == 0 {
		created = &page{hashes: make([]entryHashes, 0, capacity), handles: make([]*handle, 0, capacity)}
	} else {
		created = allocatePage(capacity, dataClass*dataCapacityStep, capacity)
	}
	linked := newHandle(created)
	linked.pool = &pagePools[entryClass][dataClass]
	return linked
}

// acquireRowPage returns a handle to a hashed copy of the rows [start, end) of draft.
func acquireRowPage(draft *page, start, end int) *handle {
	linked := acquirePage(end-start, len(draft.getData(start, end))/dataCapacityStep+1)
	created := linked.unstored.Load()
	draft.copyEntries(start, end, created)
	created.hashes, created.hasPooledData = append(created.hashes, draft.hashes[start:end]...), true
	return linked
}

// acquireInnerPage returns a handle to a copy of source that shares its entries, and has room for a handle for each.
func acquireInnerPage(source *page) *handle {
	linked := acquirePage(len(source.entries), 0)
	created := linked.unstored.Load()
	hashes, handles := created.hashes[:len(source.entries)], created.handles[:len(source.entries)]
	copy(hashes, source.hashes)
	copy(handles, source.handles)
	*created = *source
	created.hashes, created.handles = hashes, handles
	return linked
}

type replacedPage struct {
	linked *handle
	// sequence is that of the derivation that made the page.
	sequence uint64
}

// recyclableList holds pages that a derivation has replaced. No view reaches those that were made after lastSequence.
type recyclableList struct {
	replaced     []replacedPage
	lastSequence uint64
}

// listRecyclable takes a view that has just lost its last reference. It requires s.mutex.
func (s *Store) listRecyclable(dropped *view) {
	if len(dropped.replaced) == 0 {
		return
	}
	// The descendants of a derivation lack the pages that it has replaced, and any view lacks those made after it.
	list := recyclableList{replaced: dropped.replaced}
	for other := range s.views {
		if other.origin.sequence > list.lastSequence && !other.origin.descendsFrom(dropped.origin) {
			list.lastSequence = other.origin.sequence
		}
	}
	s.recyclable = list
}

// unlockAndRecycle releases s.mutex after at most one call of dropView.
func (s *Store) unlockAndRecycle() {
	list := s.recyclable
	s.recyclable = recyclableList{}
	s.mutex.Unlock()
	list.recyclePages()
}

func (l recyclableList) recyclePages() {
	// Another fork may have replaced the other pages too, and recycled them by now.
	unreachable := slices.DeleteFunc(l.replaced, func(replaced replacedPage) bool { return replaced.sequence <= l.lastSequence })
	for index, replaced := range unreachable {
		const lookahead = 8
		if index+2*lookahead < len(unreachable) {
			unreachable[index+2*lookahead].linked.prefetch()
			unreachable[index+lookahead].linked.unstored.Load().prefetchHeader()
		}
		// The cache shares the memory of a page that a flush has written.
		p := replaced.linked.unstored.Load()
		if p == nil {
			continue
		}
		if invariantsEnabled {
			p.poisonMemory()
		}
		clear(p.handles)
		if p.hasPooledData {
			*p = page{entries: p.entries[:0], data: p.data[:0], hashes: p.hashes[:0]}
		} else {
			*p = page{hashes: p.hashes[:0], handles: p.handles[:0]}
		}
		if replaced.linked.estimatedBytes.Load() > 0 {
			replaced.linked.estimatedBytes.Store(0)
		}
		replaced.linked.pool.Put(replaced.linked)
	}
}

// exportBytes returns a part of the page's data that the caller may keep.
func (p *page) exportBytes(part []byte) []byte {
	if p.hasPooledData {
		return slices.Clip(bytes.Clone(part))
	}
	return part
}
