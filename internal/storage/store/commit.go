package store

import (
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/protocol"
)

// Commit makes v the newest committed version, together with its uncommitted ancestors. v must be
// that version or descend from it. The commit is atomic but not durable; see GetDurableNumber. It
// may run concurrently with Apply and reads. The caller keeps its reference to v.
func (s *Store) Commit(v *Version) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	source, err := v.openLoader(0)
	if err != nil {
		return err
	}
	defer source.close()

	// Only commits replace s.latest and its view, so commitMutex suffices to read them.
	previous := s.latest
	if v == previous {
		return nil
	}
	if source.view.snapshot != previous.view.snapshot {
		return fmt.Errorf("commit: version_number=%d does not descend from committed_number=%d", v.number, previous.number)
	}
	overlays := source.view.overlays
	if err := s.writeBatch(overlays, metadata{number: v.number, root: v.root, chainID: s.chainID}); err != nil {
		return fmt.Errorf("commit: version_number=%d: %w", v.number, err)
	}
	previous.view.snapshot.isSuperseded.Store(true)
	s.cacheChanges(overlays)
	for _, replaced := range s.rebaseVersions(v, &snapshot{reader: s.database.NewSnapshot()}) {
		s.releaseView(replaced)
	}
	previous.Release()
	return nil
}

func (s *Store) writeBatch(overlays []*overlay, committed metadata) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	sizeBytes := 0
	for _, changes := range overlays {
		sizeBytes += changes.estimateBatchBytes()
	}
	writer := batchWriter{batch: s.database.NewBatchWithSize(sizeBytes)}
	for _, changes := range mergeOverlays(overlays) {
		writer.writeOverlay(changes)
	}
	writer.setRecord(metadataSpace, nil, appendMetadataRecord(nil, committed))
	return writer.commit()
}

// cacheChanges keeps committed pages and values in memory after their pins are gone. It evicts the pages
// that they replace, because the old copies of one hot page would otherwise fill the cache.
func (s *Store) cacheChanges(overlays []*overlay) {
	for _, changes := range overlays {
		for _, change := range changes.rows {
			if isExternal(change.write.Value) {
				s.recentValues.addValue(change.leafHash, change.write.Value)
			}
		}
		for _, change := range changes.pages {
			if change.previousHash != (protocol.Hash{}) {
				s.pageCache.removePage(change.previousHash)
			}
			if change.created != nil {
				s.pageCache.addPage(change.tree.hash, change.created)
			}
		}
	}
}

// rebaseVersions moves committed and its descendants to base, and returns their previous views.
// Its ancestors and the other forks keep their older snapshots and overlays.
func (s *Store) rebaseVersions(committed *Version, base *snapshot) (replaced []*view) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	depth := len(committed.view.overlays)
	newest := committed.view.overlays[depth-1]
	for v := range s.versions {
		if overlays := v.view.overlays; len(overlays) >= depth && overlays[depth-1] == newest {
			replaced = append(replaced, v.view)
			// A subslice would keep the committed overlays reachable.
			v.view = newView(s.arena.retainSubtree(v.view.top), base, slices.Concat(overlays[depth:]))
		}
	}
	committed.referenceCount++
	s.latest = committed
	return replaced
}
