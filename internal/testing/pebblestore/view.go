package pebblestore

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// snapshot is the Pebble state after one commit.
type snapshot struct {
	reader *pebble.Snapshot
	// sequence is that of the committed version.
	sequence uint64
	// referenceCount is the number of views that use the snapshot.
	referenceCount atomic.Int32
}

// view keeps everything alive that a read of one version needs. It is immutable. A commit gives
// the versions above it new views, while operations in progress finish on the old ones.
type view struct {
	top      subtree
	snapshot *snapshot
	// referenceCount counts the version and its operations in progress.
	referenceCount atomic.Int32
}

// newView takes over the caller's reference to top, and returns a view with one reference.
func newView(top subtree, base *snapshot) *view {
	base.referenceCount.Add(1)
	created := &view{top: top, snapshot: base}
	created.referenceCount.Store(1)
	return created
}

// releaseView drops one reference. The last one takes time in proportion to the pages that it
// frees, so the caller must not hold s.mutex. Pebble must still be open.
func (s *Store) releaseView(released *view) {
	if released.referenceCount.Add(-1) > 0 {
		return
	}
	s.arena.releaseSubtree(released.top)
	if released.snapshot.referenceCount.Add(-1) > 0 {
		return
	}
	// Closing a Pebble snapshot performs no I/O and always returns nil.
	_ = released.snapshot.reader.Close()
	for _, unpinned := range s.snapshots.removeSnapshot(released.snapshot) {
		s.arena.pages.releasePages(unpinned.pages)
	}
}

// pinnedPages are pages of one commit. The snapshots in [firstSequence, endSequence) lack their records,
// and a view of one of those may share them.
type pinnedPages struct {
	pages                      []committedPage
	firstSequence, endSequence uint64
}

// snapshotTracker decides when committed pages may be evicted. It is safe for concurrent use.
type snapshotTracker struct {
	mutex         sync.Mutex
	openSequences []uint64
	pinned        []pinnedPages
}

func (t *snapshotTracker) openSnapshot(database *pebble.DB, sequence uint64) *snapshot {
	opened := &snapshot{reader: database.NewSnapshot(), sequence: sequence}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.openSequences = append(t.openSequences, sequence)
	return opened
}

// pinPages takes the pages of the commit at endSequence, and requires the previous commit's snapshot to be open.
// It groups them by the snapshot from which they were derived, since no view of an older one can share them.
func (t *snapshotTracker) pinPages(pages []committedPage, endSequence uint64) {
	groups := map[uint64][]committedPage{}
	for _, committed := range pages {
		groups[committed.rows.baseSequence] = append(groups[committed.rows.baseSequence], committed)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for firstSequence, group := range groups {
		t.pinned = append(t.pinned, pinnedPages{pages: group, firstSequence: firstSequence, endSequence: endSequence})
	}
}

// removeSnapshot returns the pages that no other snapshot pins.
func (t *snapshotTracker) removeSnapshot(closed *snapshot) (unpinned []pinnedPages) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.openSequences = slices.DeleteFunc(t.openSequences, func(sequence uint64) bool { return sequence == closed.sequence })
	var remaining []pinnedPages
	for _, pinned := range t.pinned {
		index, _ := slices.BinarySearch(t.openSequences, pinned.firstSequence)
		if index < len(t.openSequences) && t.openSequences[index] < pinned.endSequence {
			remaining = append(remaining, pinned)
		} else {
			unpinned = append(unpinned, pinned)
		}
	}
	t.pinned = remaining
	return unpinned
}
