package pebblestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// loader resolves the pages and values of one view, from memory or else from the view's
// snapshot. It serves one goroutine for one operation, and opens iterators only on demand.
type loader struct {
	store *Store
	view  *view
	// cacheAllowance is the number of further pages that this loader may add to the page cache.
	cacheAllowance int
	// loadTime is the total duration of its page loads.
	loadTime time.Duration

	leafIterator   *pebble.Iterator
	valueIterator  *pebble.Iterator
	valueReadCount int
	keyBuffer      []byte
	values         slab[byte]
}

// scratchPages recycles the pages in which rows are assembled before they are cloned.
var scratchPages = sync.Pool{New: func() any { return new(page) }}

func acquireScratchPage() *page {
	scratch := scratchPages.Get().(*page)
	scratch.clearRows()
	return scratch
}

func (l *loader) closeIterators() {
	for _, iterator := range [...]*pebble.Iterator{l.leafIterator, l.valueIterator} {
		if iterator != nil {
			// Close only repeats the error that the failed read has already returned.
			_ = iterator.Close()
		}
	}
}

// getPage returns the rows of tree, which is empty or a page, and occupies position.
func (l *loader) getPage(tree subtree, position slot) (*page, error) {
	if cached := l.store.arena.pages.getPage(tree); cached != nil {
		return cached, nil
	}
	startTime := time.Now()
	loaded, err := l.loadPage(tree, position)
	l.loadTime += time.Since(startTime)
	if err != nil {
		return nil, fmt.Errorf("load page: hash=%s row_count=%d: %w", tree.hash, tree.rowCount, err)
	}
	if l.cacheAllowance > 0 {
		l.cacheAllowance--
		l.store.arena.pages.cacheLoadedPage(tree.id, loaded)
	}
	return loaded, nil
}

// loadPage reads a page that is not in memory. Apply replaces every page whose rows or slot change, so
// the snapshot has exactly this page's rows in this slot.
func (l *loader) loadPage(tree subtree, position slot) (*page, error) {
	l.keyBuffer = position.appendStart(append(l.keyBuffer[:0], leafSpace))
	iterator, err := l.seekRecord(&l.leafIterator, l.keyBuffer)
	if err != nil {
		return nil, err
	}
	scratch := acquireScratchPage()
	defer scratchPages.Put(scratch)
	for index := range tree.rowCount {
		// Stepping past the last row could traverse any number of tombstones.
		if index > 0 && !iterator.Next() {
			return nil, cmp.Or(iterator.Error(), errMissingRecord)
		}
		record, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		if err := decodeLeafRecord(l.store.hasher, scratch, iterator.Key()[1:], record); err != nil {
			return nil, err
		}
	}
	if hash := scratch.computeHash(l.store.hasher); hash != tree.hash {
		return nil, fmt.Errorf("%w: leaf records have hash=%s", store.ErrCorrupt, hash)
	}
	return l.store.arena.pages.cloneRows(scratch, 0, len(scratch.rows), emptyPage), nil
}

var errMissingRecord = fmt.Errorf("%w: record is missing", store.ErrCorrupt)

// seekRecord positions *iterator, which it opens on first use, at or above recordKey.
func (l *loader) seekRecord(iterator **pebble.Iterator, recordKey []byte) (*pebble.Iterator, error) {
	if *iterator == nil {
		opened, err := l.view.snapshot.reader.NewIter(newSpaceOptions(recordKey[0]))
		if err != nil {
			return nil, err
		}
		*iterator = opened
	}
	if !(*iterator).SeekGE(recordKey) {
		return nil, cmp.Or((*iterator).Error(), errMissingRecord)
	}
	return *iterator, nil
}

// getValue returns the value of a row of source.
func (l *loader) getValue(source *page, index int) ([]byte, error) {
	if cached, found := source.getValue(index); found {
		return cached, nil
	}
	l.keyBuffer = appendRecordKey(l.keyBuffer[:0], valueSpace, source.getKey(index))
	// A point lookup stops at the first level that has the key, so it is cheaper for one value.
	// An iterator positions every level, and then reaches each following value in one step.
	loadValue := l.seekValue
	if l.valueReadCount++; l.valueReadCount == 1 {
		loadValue = l.lookUpValue
	}
	value, err := loadValue(l.keyBuffer)
	if err != nil {
		return nil, fmt.Errorf("load value: leaf_hash=%s: %w", source.rows[index].leafHash, err)
	}
	return value, nil
}

func (l *loader) lookUpValue(recordKey []byte) ([]byte, error) {
	value, closer, err := l.view.snapshot.reader.Get(recordKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, errMissingRecord
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

func (l *loader) seekValue(recordKey []byte) ([]byte, error) {
	// In a scan, the next record is nearly always the right one, and a step costs less than a seek.
	if iterator := l.valueIterator; iterator == nil || iterator.NextWithLimit(append(recordKey, 0)) != pebble.IterValid || !bytes.Equal(iterator.Key(), recordKey) {
		if _, err := l.seekRecord(&l.valueIterator, recordKey); err != nil {
			return nil, err
		}
		if !bytes.Equal(l.valueIterator.Key(), recordKey) {
			return nil, errMissingRecord
		}
	}
	value, err := l.valueIterator.ValueAndErr()
	return append(l.values.allocate(len(value))[:0], value...), err
}

// slab serves many small allocations from a few large ones, each twice the size of the last up to
// maxSlabLength. One referenced element keeps its whole block alive.
type slab[T any] struct{ block []T }

const maxSlabLength = 32 << 10

func (s *slab[T]) allocate(count int) []T {
	if cap(s.block)-len(s.block) < count {
		s.block = make([]T, 0, max(count, min(2*cap(s.block), maxSlabLength)))
	}
	s.block = s.block[:len(s.block)+count]
	return slices.Clip(s.block[len(s.block)-count:])
}
