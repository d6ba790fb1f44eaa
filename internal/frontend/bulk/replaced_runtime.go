package bulk

import (
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
)

// checkReplacedLines refuses a line without a key that this home has submitted to a predecessor of its runtime. The
// successor may have its effects, and would execute it again, because the line's derived key covers the runtime's name.
func (s *selection) checkReplacedLines(index fileIndex) error {
	if len(s.predecessors) == 0 || s.config.Mode == StartNew {
		return nil
	}
	// The user has already decided about the lines that a run in the successor has accepted.
	acceptedHashes := s.overlaps.mergeHashes()
	var renamed fileSummary
	for e, err := range s.file.readEntries() {
		if err != nil {
			return err
		}
		if e.hasKey() || e.isAmong(acceptedHashes) {
			continue
		}
		call := e.request.Call
		for _, call.Runtime = range s.predecessors[e.request.Call.Runtime] {
			request, err := idempotency.NewRequest(s.file.secret, call)
			if err != nil {
				return err
			}
			renamed.keylessHashes = append(renamed.keylessHashes, computeLineHash(request.CallHash))
		}
	}
	slices.Sort(renamed.keylessHashes)
	overlaps, err := index.findOverlaps(s.entries, renamed)
	if overlaps = overlaps.filterKeyless(); err != nil || len(overlaps) == 0 {
		return err
	}
	largest := overlaps.findLargest()
	return fmt.Errorf("%w: %d lines without an idempotency_key were submitted from %s to a runtime that has been replaced, "+
		"and its successor has the effects of those up to its backup\nkeep only the lines whose effects are lost, and run the command again with --new",
		ErrAmbiguousFile, len(largest.keylessHashes), largest.Path)
}
