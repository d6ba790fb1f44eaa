package bulk

import (
	"fmt"
	"slices"
	"time"
)

// unfinishedRunRetention is how long after its last submission an unfinished run outlasts StartNew.
const unfinishedRunRetention = 30 * 24 * time.Hour

// startNewRun starts one run for each version of a file, so that repeating a command repeats no line.
func (s *selection) startNewRun() error {
	s.state, s.isStartedNew = s.ownState, true
	if runID := s.findStartedRun(); runID != "" {
		if s.record = s.state.findRun(runID); s.record == nil {
			return s.refuseDeletedResults()
		}
		if !slices.ContainsFunc(s.record.Unfinished, func(file unfinishedFile) bool { return file.Path != "" && file.Digest == s.summary.digest }) {
			return fmt.Errorf("%w: --new has already started a run for this version of %s\n"+
				"run the command without --new to get the results of that run, or delete %s to execute the file once more",
				ErrAmbiguousFile, s.config.Path, s.state.path)
		}
		s.config.Warn(fmt.Sprintf("continuing the unfinished run that --new has started for this version of %s", s.config.Path))
		s.selectSeriesOfUnchangedFile()
		return s.checkNewestCopy()
	}
	retained := s.listRetainedRuns()
	if err := s.replaceRuns(retained); err != nil || len(retained) > 0 {
		return err
	}
	// The new ID is durable first, so that no crash leaves an old run without its records.
	s.record.Unfinished = []unfinishedFile{}
	if err := s.state.writeRuns(); err != nil {
		return err
	}
	return s.state.executor.DeleteDerivedKeys()
}

func (s *selection) refuseDeletedResults() error {
	return fmt.Errorf("%w: --new has already started a run for this version of %s, and a later --new has deleted its results\n"+
		"to execute the file once more, delete %s and run the command with --new", ErrAmbiguousFile, s.config.Path, s.ownState.path)
}

// findStartedRun returns the ID of the run that StartNew has started for this version of the file, or "".
func (s *selection) findStartedRun() string {
	for _, started := range s.ownState.startedRuns {
		if started.matchesFile(s.summary) {
			return started.RunID
		}
	}
	// A crash may have followed the write of the index.
	if last := s.lastEntry; last != nil && last.IsStartedNew && last.matchesFile(s.summary) && s.ownState.findRun(last.RunID) != nil {
		return last.RunID
	}
	return ""
}

// hasStartedRun reports whether StartNew has accepted this version of the file into its state directory.
func (r *Run) hasStartedRun(entries []*indexEntry) bool {
	own := &state{path: r.config.getStatePath()}
	return slices.ContainsFunc(entries, func(e *indexEntry) bool {
		return e.IsStartedNew && e.matchesFile(r.summary) && own.hasPath(e.StateDirectory)
	})
}

// listRetainedRuns returns the runs that must stay resumable.
func (s *selection) listRetainedRuns() (retained []*runRecord) {
	for _, record := range s.state.runs {
		newest := s.findNewestEntry(record.ID)
		if len(record.Unfinished) == 0 || newest == nil || time.Since(newest.Time) > unfinishedRunRetention {
			continue
		}
		retained = append(retained, record)
		s.config.Warn(fmt.Sprintf("the run of %s from %s may be unfinished; to finish it, submit that content under another name with --resume before %s",
			newest.Path, newest.Time.Format(time.RFC3339), newest.Time.Add(unfinishedRunRetention).Format(time.DateOnly)))
	}
	return retained
}
