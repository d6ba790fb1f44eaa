package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// snapshot is the Pebble state after one commit.
type snapshot struct {
	reader *pebble.Snapshot
	// referenceCount is the number of views that use the snapshot.
	referenceCount atomic.Int32
	// isSuperseded is set once the next commit starts to evict pages.
	isSuperseded atomic.Bool
}

// view keeps everything alive that a read of one version needs. It is immutable. A commit gives
// the versions above it new views, while operations in progress finish on the old ones.
type view struct {
	top      subtree
	snapshot *snapshot
	// overlays lead from the snapshot to the version, oldest first.
	overlays []*overlay
	// referenceCount counts the version and its operations in progress.
	referenceCount atomic.Int32
}

// newView takes over the caller's reference to top, and returns a view with one reference.
func newView(top subtree, base *snapshot, overlays []*overlay) *view {
	base.referenceCount.Add(1)
	for _, changes := range overlays {
		changes.referenceCount.Add(1)
	}
	created := &view{top: top, snapshot: base, overlays: overlays}
	created.referenceCount.Store(1)
	return created
}

// releaseView drops one reference. The last one takes time in proportion to the overlays that it
// frees, so the caller must not hold s.mutex. Pebble must still be open.
func (s *Store) releaseView(released *view) {
	if released.referenceCount.Add(-1) > 0 {
		return
	}
	s.arena.releaseSubtree(released.top)
	for _, changes := range released.overlays {
		if changes.referenceCount.Add(-1) == 0 {
			s.unpinOverlay(changes)
		}
	}
	if released.snapshot.referenceCount.Add(-1) == 0 {
		// Closing a Pebble snapshot performs no I/O and always returns nil.
		_ = released.snapshot.reader.Close()
	}
}
