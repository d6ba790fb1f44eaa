package bulk

import (
	"errors"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
)

// importKeyRecords copies the records of the file's lines with an idempotency_key from the other directories that
// have accepted those lines. A runtime may have forgotten the keys or pruned their outcomes. Every submission does
// this, because either directory may have sent a line last.
func (s *selection) importKeyRecords() error {
	shared := s.overlaps.filterOverlaps(func(o overlap) bool { return len(o.keyedHashes) > 0 && !s.state.hasPath(o.StateDirectory) })
	if len(shared) == 0 {
		return nil
	}
	missingHashes, err := s.importFromState(nil, s.summary.keyedHashes)
	if err != nil {
		return err
	}
	for _, o := range shared {
		// The index shows only equal lines, but the other directory may hold another call under a missing key.
		if len(missingHashes) == 0 || o.AreKeysPermanent && len(filterHashes(o.keyedHashes, missingHashes)) == 0 {
			continue
		}
		other, err := s.states.loadState(o.StateDirectory)
		switch {
		case errors.Is(err, idempotency.ErrDirectoryInUse) && o.AreKeysPermanent:
			// The runtime executes each key once.
			continue
		case err == nil && other.executor != nil:
			missingHashes, err = s.importFromState(other, missingHashes)
		}
		if err != nil {
			return fmt.Errorf("%s shares a line with an idempotency_key with %s, whose records are needed: %w", s.config.Path, o.Path, err)
		}
	}
	return nil
}

// importFromState returns those of the hashes whose keys still have no outcome. With a nil source it copies nothing.
func (s *selection) importFromState(source *state, hashes []uint64) (missingHashes []uint64, err error) {
	for e, err := range s.file.readEntries() {
		if err != nil {
			return nil, err
		}
		hash := computeLineHash(e.request.CallHash)
		if !e.hasKey() || countOccurrences(hashes, hash) == 0 {
			continue
		}
		if source != nil {
			if err := s.state.executor.ImportRecord(source.executor, e.request); err != nil {
				return nil, err
			}
		}
		stored, err := s.state.executor.InspectRecord(e.request)
		if err != nil {
			return nil, err
		}
		if stored.State != idempotency.Finished {
			missingHashes = append(missingHashes, hash)
		}
	}
	slices.Sort(missingHashes)
	return missingHashes, nil
}
