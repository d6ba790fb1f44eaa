package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// overlay is the difference between a version and its parent. It owns one pin on each page and
// external value that it lists. After Apply, only referenceCount changes.
type overlay struct {
	// referenceCount is the number of views that list the overlay.
	referenceCount atomic.Int32
	// deletedPrefixes each removed a whole branch. A prefix inside one page becomes row changes.
	deletedPrefixes [][]byte
	// In rows and pages, a later change overrides an earlier one with the same key.
	rows  []rowChange
	pages []pageChange
}

type rowChange struct {
	write    *pb.Write
	leafHash protocol.Hash
	// wasExternal means that the row had a value record before this write.
	wasExternal bool
}

// pageChange removes a page, adds one, or replaces one by another with the same first key.
type pageChange struct {
	firstKey []byte
	// previousHash is zero if no page is removed.
	previousHash protocol.Hash
	// created is nil, and tree empty, if no page is added.
	tree    subtree
	created *page
}

// recordPage records a new page. Most replace the page whose removal was recorded last; combining
// the two changes saves a Pebble tombstone.
func (o *overlay) recordPage(tree subtree, created *page) {
	firstKey, lastIndex := created.getKey(0), len(o.pages)-1
	if lastIndex >= 0 && o.pages[lastIndex].created == nil && bytes.Equal(o.pages[lastIndex].firstKey, firstKey) {
		o.pages[lastIndex] = pageChange{firstKey: firstKey, previousHash: o.pages[lastIndex].previousHash, tree: tree, created: created}
		return
	}
	o.pages = append(o.pages, pageChange{firstKey: firstKey, tree: tree, created: created})
}

func (o *overlay) recordRemoval(tree subtree, removed *page) {
	if len(removed.rows) > 0 {
		o.pages = append(o.pages, pageChange{firstKey: removed.getKey(0), previousHash: tree.hash})
	}
}

// mergeOverlays returns overlays with the same effect that change each key once, in key order. They
// own no pins, and their previousHash is meaningless. Consecutive rounds mostly rewrite the same keys.
func mergeOverlays(overlays []*overlay) (merged []*overlay) {
	for index, changes := range overlays {
		if index == 0 || len(changes.deletedPrefixes) > 0 {
			merged = append(merged, &overlay{deletedPrefixes: changes.deletedPrefixes})
		}
		last := merged[len(merged)-1]
		last.rows, last.pages = append(last.rows, changes.rows...), append(last.pages, changes.pages...)
	}
	for _, changes := range merged {
		changes.rows = keepLatestChanges(changes.rows, func(change *rowChange) []byte { return change.write.Key },
			func(earliest, latest *rowChange) { latest.wasExternal = earliest.wasExternal })
		changes.pages = keepLatestChanges(changes.pages, func(change *pageChange) []byte { return change.firstKey },
			func(_, _ *pageChange) {})
	}
	return merged
}

// keepLatestChanges sorts changes by key. inherit copies what describes the state before them.
func keepLatestChanges[Change any](changes []Change, getKey func(*Change) []byte, inherit func(earliest, latest *Change)) []Change {
	type entry struct {
		key   []byte
		index int
	}
	order, kept := make([]entry, len(changes)), make([]Change, 0, len(changes))
	for index := range changes {
		order[index] = entry{getKey(&changes[index]), index}
	}
	slices.SortFunc(order, func(a, b entry) int { return cmp.Or(bytes.Compare(a.key, b.key), a.index-b.index) })
	for position, current := range order {
		if position > 0 && bytes.Equal(order[position-1].key, current.key) {
			inherit(&kept[len(kept)-1], &changes[current.index])
			kept = kept[:len(kept)-1]
		}
		kept = append(kept, changes[current.index])
	}
	return kept
}

func (s *Store) unpinOverlay(changes *overlay) {
	for _, change := range changes.rows {
		if isExternal(change.write.Value) {
			s.pinnedValues.unpinItem(change.leafHash)
		}
	}
	for _, change := range changes.pages {
		if change.created != nil {
			s.pinnedPages.unpinItem(change.tree.hash)
		}
	}
}
