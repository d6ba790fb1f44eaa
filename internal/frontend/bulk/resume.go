package bulk

import (
	"fmt"
	"slices"
)

// resumeChangedFile adds the file to the one run that it can continue, and refuses it if there is none.
func (s *selection) resumeChangedFile() error {
	repeated := s.overlaps.filterKeyless()
	if err := s.selectResumedRun(repeated); err != nil {
		return err
	}
	if err := s.selectResumedSeries(); err != nil {
		return err
	}
	others := repeated.filterOverlaps(func(o overlap) bool { return s.record == nil || o.RunID != s.record.ID })
	// Naming a directory settles the choice between its run and those of other directories, if its run has a
	// line of the file.
	neighbors := others.filterOverlaps(func(o overlap) bool {
		return s.config.StateDirectory == "" || s.state.hasPath(o.StateDirectory) || s.state.findRun(o.RunID) != nil
	})
	lines, err := s.inspectLines(neighbors)
	switch {
	case err != nil:
		return err
	case lines.foreignLine != nil:
		hash := computeLineHash(lines.foreignLine.request.CallHash)
		index := slices.IndexFunc(neighbors, func(o overlap) bool { return countOccurrences(o.keylessHashes, hash) > 0 })
		return s.refuseOtherRun(s.describeRepeatedLine(lines.foreignLine.line, neighbors[index]))
	case lines.firstKnownLine == 0 && len(others) > 0:
		description, err := s.describeOverlap(others.findLargest())
		if err != nil {
			return err
		}
		return s.refuseOtherRun(description)
	case s.record != nil && lines.firstVersion1Line > 0 && lines.hasRepeatedVersion1:
		return s.refuseOtherRun(fmt.Sprintf("line=%d of %s equals a line that %s records with format_version=1",
			lines.firstVersion1Line, s.config.Path, s.state.path))
	case s.record != nil && lines.firstVersion1Line > 0:
		return s.convertRecords()
	}
	if s.state.executor == nil && len(s.summary.keylessHashes) > 0 {
		return s.refuseMissingState()
	}
	return s.ensureRecord()
}

func (s *selection) refuseMissingState() error {
	return fmt.Errorf("%w: there is no run to resume, because %s does not exist\n"+
		"name the earlier run's directory with --state, or omit --resume", ErrAmbiguousFile, s.state.path)
}

func (s *selection) refuseOtherRun(reason string) error {
	return fmt.Errorf("%w: --resume would continue the run in %s, but %s, in another run\n"+
		"remove the lines of the other run, and submit them as a file of their own with --resume or --new; "+
		"or, if the runs have different directories, name the one to continue with --state",
		ErrAmbiguousFile, s.state.path, reason)
}

// selectResumedRun selects the run to which the file's path or state directory belongs. Only a file with
// neither is assigned by its lines.
func (s *selection) selectResumedRun(repeated overlapList) (err error) {
	if s.lastEntry != nil {
		if s.state, s.record, err = s.locateRun(s.lastEntry.RunID); err != nil || s.record != nil {
			return err
		}
	}
	s.selectNewestRun(s.ownState)
	switch {
	case s.config.StateDirectory != "" && s.state.executor == nil && len(s.summary.keylessHashes) > 0:
		return s.refuseMissingState()
	case s.config.StateDirectory != "":
		repeated = repeated.filterOverlaps(func(o overlap) bool {
			return s.ownState.findRun(o.RunID) != nil || slices.Contains(s.ownState.deletedRunIDs, o.RunID)
		})
	case s.state.executor != nil:
		return nil
	}
	if len(repeated) == 0 {
		return nil
	}
	return s.selectCoveringRun(repeated)
}

// selectCoveringRun selects the only existing run that has all of the repeated lines, unless a newer one had them.
func (s *selection) selectCoveringRun(repeated overlapList) error {
	runIDs := repeated.listCoveringRuns()
	if len(runIDs) == 0 {
		largest := repeated.findLargest()
		runHashes := repeated.filterRun(largest.RunID).mergeHashes()
		index := slices.IndexFunc(repeated, func(o overlap) bool {
			return len(filterHashes(o.keylessHashes, runHashes)) < len(o.keylessHashes)
		})
		return s.refuseTwoRuns(largest, repeated[index])
	}
	s.record = nil
	for _, runID := range runIDs {
		located, record, err := s.locateRun(runID)
		switch {
		case err != nil:
			return err
		case record == nil && s.record == nil:
			return s.refuseDeletedRun(repeated.filterRun(runID)[0])
		case record == nil:
			continue
		case s.record != nil:
			return s.refuseTwoRuns(repeated.filterRun(s.record.ID)[0], repeated.filterRun(runID)[0])
		}
		s.state, s.record = located, record
	}
	return nil
}

func (s *selection) refuseDeletedRun(earlier overlap) error {
	description, err := s.describeOverlap(earlier)
	if err != nil {
		return err
	}
	return fmt.Errorf("%w: %s, but that directory no longer holds that run\n"+
		"if the directory has moved, name it with --state; otherwise only this remains:%s", ErrAmbiguousFile, description, newRunAdvice)
}

func (s *selection) refuseTwoRuns(first, second overlap) error {
	return fmt.Errorf("%w: %s repeats lines of two runs, that of %s in %s and that of %s in %s\n"+
		"name the directory of the run to continue with --state; lines that only the other run has sent then execute again",
		ErrAmbiguousFile, s.config.Path, first.Path, first.StateDirectory, second.Path, second.StateDirectory)
}
