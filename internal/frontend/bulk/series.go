package bulk

import (
	"fmt"
	"path/filepath"
	"slices"
)

// inheritSeries gives each entry without an Owner, which records no series, that of its run's previous entry.
func inheritSeries(newestFirst []*indexEntry) {
	seriesByRun := map[string]string{}
	for _, stored := range slices.Backward(newestFirst) {
		if stored.Owner == "" {
			stored.SeriesID = seriesByRun[stored.RunID]
		}
		seriesByRun[stored.RunID] = stored.SeriesID
	}
}

// selectSeriesByLines selects the series of the selected run that has the file's lines, or else the run's newest.
func (s *selection) selectSeriesByLines() {
	if repeated := s.overlaps.filterKeyless().filterRun(s.record.ID); len(repeated) > 0 {
		s.seriesID = repeated.findLargest().SeriesID
	} else if newest := s.findNewestEntry(s.record.ID); newest != nil {
		s.seriesID = newest.SeriesID
	}
}

// selectResumedSeries refuses a file that adds lines of an unrelated file of its run. It would get their outcomes,
// although its lines may be new calls.
func (s *selection) selectResumedSeries() error {
	if s.record == nil {
		return nil
	}
	s.selectSeriesByLines()
	if last := s.lastEntry; last != nil && last.RunID == s.record.ID {
		s.seriesID = last.SeriesID
	}
	unrelated := s.overlaps.filterKeyless().filterRun(s.record.ID).filterOverlaps(func(o overlap) bool {
		return o.SeriesID != s.seriesID || s.addsLinesOf(o)
	})
	if len(unrelated) == 0 {
		return nil
	}
	description, err := s.describeOverlap(unrelated.findLargest())
	if err != nil {
		return err
	}
	return fmt.Errorf("%w: %s, but the file that --resume would continue was submitted independently of that one\n"+
		"remove the shared lines, and submit them as a file with another name and one of these flags:%s%s",
		ErrAmbiguousFile, description, resumeAdvice, newRunAdvice)
}

// addsLinesOf reports whether the file shares a line with earlier that its last submission in that run lacks. It
// stands in for the series, and so is false if both entries record theirs.
func (s *selection) addsLinesOf(earlier overlap) bool {
	index := slices.IndexFunc(s.entries, func(e *indexEntry) bool {
		return e.RunID == earlier.RunID && filepath.Base(e.Path) == filepath.Base(s.absolutePath)
	})
	if index < 0 || earlier.Owner != "" && s.entries[index].Owner != "" {
		return false
	}
	previousHashes := s.overlaps.filterOverlaps(func(o overlap) bool { return o.indexEntry == s.entries[index] }).mergeHashes()
	return len(filterHashes(earlier.keylessHashes, previousHashes)) < len(earlier.keylessHashes)
}
