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
	missingHashes, err := s.listUnfinishedKeys(s.state, s.summary.keyedHashes)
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

// importFromState returns those of the hashes whose keys still have no outcome.
func (s *selection) importFromState(source *state, hashes []uint64) (missingHashes []uint64, err error) {
	err = s.visitKeyedLines(hashes, func(request idempotency.Request) error {
		return s.state.executor.ImportRecord(source.executor, request)
	})
	if err != nil {
		return nil, err
	}
	return s.listUnfinishedKeys(s.state, hashes)
}

// listUnfinishedKeys returns those of the hashes whose keys have no outcome in the directory.
func (s *selection) listUnfinishedKeys(directory *state, hashes []uint64) (unfinishedHashes []uint64, err error) {
	if directory.executor == nil {
		return hashes, nil
	}
	err = s.visitKeyedLines(hashes, func(request idempotency.Request) error {
		stored, err := directory.executor.InspectRecord(request)
		if stored.State != idempotency.Finished {
			unfinishedHashes = append(unfinishedHashes, computeLineHash(request.CallHash))
		}
		return err
	})
	slices.Sort(unfinishedHashes)
	return unfinishedHashes, err
}

func (s *selection) visitKeyedLines(hashes []uint64, visit func(idempotency.Request) error) error {
	for e, err := range s.file.readEntries() {
		if err == nil && e.hasKey() && countOccurrences(hashes, computeLineHash(e.request.CallHash)) > 0 {
			err = visit(e.request)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
