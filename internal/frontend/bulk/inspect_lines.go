package bulk

import (
	"cmp"
	"fmt"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
)

// lineInspection compares a file with the selected run. Its line numbers are 0 if there is no such line, and
// count only lines without an idempotency_key.
type lineInspection struct {
	// firstKnownLine belongs to the run, or has a record of format version 1.
	firstKnownLine int
	// firstVersion1Line has only a record of format version 1.
	firstVersion1Line int
	// hasRepeatedVersion1 means that the run has signed a finished line of format version 1 again, and so does not
	// continue those records.
	hasRepeatedVersion1 bool
	// foreignLine is the first line that is not known, and equals a line of another run. It may be nil.
	foreignLine *entry
}

// wasSigned includes an Unsigned call, because an earlier transaction of it may have executed.
func wasSigned(stored idempotency.RecordSummary) bool {
	return stored.State != idempotency.Unsigned || stored.CreationUnixMs != 0
}

// inspectLines also reads the records, because the index lacks those of other homes and of the oldest files.
func (s *selection) inspectLines(otherRuns overlapList) (lines lineInspection, err error) {
	executor := s.state.executor
	if executor == nil {
		return lines, nil
	}
	runID := ""
	if s.record != nil {
		runID = s.record.ID
	}
	acceptedHashes, foreignHashes := s.overlaps.filterRun(runID).mergeHashes(), otherRuns.mergeHashes()
	err = s.visitVersion1Keys(func(e entry, oldKey string) error {
		if e.hasKey() {
			return nil
		}
		stored, err := executor.InspectRecord(e.buildRequest(runID))
		if err != nil {
			return err
		}
		old, err := executor.InspectRecord(e.request.WithRecordKey(oldKey))
		if err != nil {
			return err
		}
		if old.State == idempotency.Finished && wasSigned(stored) && stored.CreationUnixMs != old.CreationUnixMs {
			lines.hasRepeatedVersion1 = true
		}
		switch {
		case wasSigned(stored) || e.isAmong(acceptedHashes):
		case wasSigned(old):
			lines.firstVersion1Line = cmp.Or(lines.firstVersion1Line, e.line)
		default:
			if lines.foreignLine == nil && countOccurrences(foreignHashes, computeLineHash(e.request.CallHash)) > 0 {
				lines.foreignLine = &e
			}
			return nil
		}
		lines.firstKnownLine = cmp.Or(lines.firstKnownLine, e.line)
		return s.checkEqualLines(e, acceptedHashes)
	})
	return lines, err
}

// checkEqualLines refuses a file that has only some of the run's equal lines, if the run has also sent only
// some. Equal lines are numbered from the start of a file, so unsent ones would count as executed.
func (s *selection) checkEqualLines(e entry, acceptedHashes []uint64) error {
	hash := computeLineHash(e.request.CallHash)
	ownCount, acceptedCount := countOccurrences(s.summary.keylessHashes, hash), countOccurrences(acceptedHashes, hash)
	if e.occurrence > 0 || ownCount >= acceptedCount {
		return nil
	}
	hasSigned, hasUnsigned := false, false
	for occurrence := range uint32(acceptedCount) {
		e.occurrence = occurrence
		stored, err := s.state.executor.InspectRecord(e.buildRequest(s.record.ID))
		if err != nil {
			return err
		}
		hasSigned = hasSigned || wasSigned(stored)
		hasUnsigned = hasUnsigned || stored.State == idempotency.Unsigned
	}
	if !hasSigned || !hasUnsigned {
		return nil
	}
	return fmt.Errorf("%w: from line=%d on, %s has %d of %d equal lines of the run in %s, which has only partly sent them\n"+
		"submit a file with all of them, with --resume", ErrAmbiguousFile, e.line, s.config.Path, ownCount, acceptedCount, s.state.path)
}
