package store

import (
	"bytes"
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
