package bulk

import (
	"errors"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
)

// refuseMissingDirectory does not take the directory for deleted, because a moved one looks the same.
func (s *selection) refuseMissingDirectory(earlier *indexEntry) error {
	return fmt.Errorf("%w: %s has lines that were submitted as %s with state_directory=%s, which no longer holds that run and may have been moved\n"+
		"name the directory of the run to continue with --state; if it has been deleted, only this remains:%s",
		ErrAmbiguousFile, s.config.Path, earlier.Path, earlier.StateDirectory, newRunAdvice)
}

// checkMissingState refuses an unchanged file whose state directory is gone, unless the runtime itself prevents a
// second execution.
func (s *selection) checkMissingState() error {
	index := slices.IndexFunc(s.overlaps, func(o overlap) bool {
		return o.matchesFile(s.summary) && s.ownState.hasPath(o.StateDirectory) && (len(o.keylessHashes) > 0 || !o.AreKeysPermanent)
	})
	if index < 0 || len(s.ownState.runs) > 0 {
		return nil
	}
	return s.refuseMissingDirectory(s.overlaps[index].indexEntry)
}

// mayHaveForgottenKeys reports whether only a record may prevent a second execution of the shared lines with an
// idempotency_key.
func (o overlap) mayHaveForgottenKeys() bool {
	return len(o.keyedHashes) > 0 && !o.AreKeysPermanent
}

// checkMissingKeyRecords refuses a file with such a line if its only record may be in a missing directory. It
// creates no directory.
func (s *selection) checkMissingKeyRecords() error {
	if !slices.ContainsFunc(s.overlaps, overlap.mayHaveForgottenKeys) {
		return nil
	}
	hashes, err := s.listUnfinishedKeys(s.ownState, s.summary.keyedHashes)
	if err != nil {
		return err
	}
	var missing overlapList
	unacceptedHashes := hashes
	for _, o := range s.overlaps {
		if len(filterHashes(o.keyedHashes, hashes)) == 0 {
			continue
		}
		other, err := s.states.loadState(o.StateDirectory)
		if errors.Is(err, idempotency.ErrDirectoryInUse) {
			// importKeyRecords decides whether to wait for it.
			continue
		} else if err != nil {
			return err
		}
		if hashes, err = s.listUnfinishedKeys(other, hashes); err != nil {
			return err
		}
		if other.findRun(o.RunID) != nil || s.ownState.findRun(o.RunID) != nil {
			// This submission has passed the check for the older ones, or given up their records with StartNew.
			unacceptedHashes = slices.DeleteFunc(slices.Clone(unacceptedHashes), func(hash uint64) bool {
				return countOccurrences(o.keyedHashes, hash) > 0
			})
		} else if o.mayHaveForgottenKeys() {
			o.keyedHashes = filterHashes(o.keyedHashes, unacceptedHashes)
			missing = append(missing, o)
		}
	}
	for _, o := range missing {
		if len(filterHashes(o.keyedHashes, hashes)) > 0 {
			return s.refuseMissingDirectory(o.indexEntry)
		}
	}
	return nil
}
