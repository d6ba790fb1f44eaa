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

// pageChange removes a page, adds one, or replaces one by another with the same slot start.
type pageChange struct {
	slotStart []byte
	// previousHash is zero if no page is removed.
	previousHash protocol.Hash
	// created is nil, and tree empty, if no page is added.
	tree    subtree
	created *page
}

// recordPage records a new page. Most replace the page whose removal was recorded last; combining
// the two changes saves a Pebble tombstone.
func (o *overlay) recordPage(position slot, tree subtree, created *page) {
	var buffer [inlineSeparatorBytes]byte
	slotStart := position.appendStart(buffer[:0])
	lastIndex := len(o.pages) - 1
	if lastIndex >= 0 && o.pages[lastIndex].created == nil && bytes.Equal(o.pages[lastIndex].slotStart, slotStart) {
		o.pages[lastIndex].tree, o.pages[lastIndex].created = tree, created
		return
	}
	o.pages = append(o.pages, pageChange{slotStart: bytes.Clone(slotStart), tree: tree, created: created})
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
