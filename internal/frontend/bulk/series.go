package bulk

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// selectSeriesOfUnchangedFile keeps the series of the file's own entry, since a repetition relates it to no other file.
func (s *selection) selectSeriesOfUnchangedFile() {
	index := slices.IndexFunc(s.entries, func(e *indexEntry) bool { return e.RunID == s.record.ID && e.matchesFile(s.summary) })
	switch {
	case index >= 0 && s.entries[index].Owner != "":
		s.seriesID = s.entries[index].SeriesID
	case len(s.summary.keylessHashes) == 0:
		s.seriesID = rand.Text()
	default:
		s.selectSeriesByLines()
	}
}

// selectSeriesByLines selects the series of the selected run that has the file's lines, or else the run's newest.
func (s *selection) selectSeriesByLines() {
	repeated := s.overlaps.filterKeyless().filterRun(s.record.ID)
	if withSeries := repeated.filterOverlaps(func(o overlap) bool { return o.Owner != "" }); len(withSeries) > 0 {
		repeated = withSeries
	}
	if len(repeated) > 0 {
		s.seriesID = repeated.findLargest().SeriesID
	} else if len(s.overlaps.filterRun(s.record.ID)) > 0 {
		// Unrelated files may share lines with an idempotency_key, so those identify no series.
		s.seriesID = rand.Text()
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
	// An entry without an Owner has the path as it was typed, in this working directory or in another.
	if err := s.selectSeriesAfter(s.findPreviousEntry(true)); err != nil {
		return err
	}
	return s.selectSeriesAfter(s.findPreviousEntry(false))
}

// selectSeriesAfter assumes that previous, which may be nil, is the file's last submission.
func (s *selection) selectSeriesAfter(previous *indexEntry) error {
	s.selectSeriesByLines()
	if previous != nil && previous.Owner != "" {
		s.seriesID = previous.SeriesID
	} else if previous != nil && len(s.overlaps.filterRun(s.record.ID)) == 0 {
		s.seriesID = rand.Text()
	}
	unrelated := s.overlaps.filterKeyless().filterRun(s.record.ID).filterOverlaps(func(o overlap) bool {
		return !s.mayBeInSeries(o.indexEntry) || s.addsLinesOf(o, previous)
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

// mayBeInSeries allows that an entry without an Owner, which records no series, has resumed any earlier one.
func (s *selection) mayBeInSeries(stored *indexEntry) bool {
	return stored.SeriesID == s.seriesID || stored.Owner == "" && slices.ContainsFunc(s.entries, func(e *indexEntry) bool {
		return e.RunID == stored.RunID && e.SeriesID == s.seriesID && e.Time.Before(stored.Time)
	})
}

// addsLinesOf reports whether the file shares a line with earlier that its last submission in that run lacks. It
// stands in for the series, and so is false if both entries record theirs.
func (s *selection) addsLinesOf(earlier overlap, previous *indexEntry) bool {
	if previous == nil || earlier.Owner != "" && previous.Owner != "" {
		return false
	}
	previousHashes := s.overlaps.filterOverlaps(func(o overlap) bool { return o.indexEntry == previous }).mergeHashes()
	return len(filterHashes(earlier.keylessHashes, previousHashes)) < len(earlier.keylessHashes)
}

// findPreviousEntry returns the selected run's newest entry that may name the file, or nil.
func (s *selection) findPreviousEntry(isFromOtherDirectory bool) *indexEntry {
	for _, e := range s.entries {
		if e.RunID == s.record.ID && e.mayNameFile(s.absolutePath, isFromOtherDirectory) {
			return e
		}
	}
	return nil
}

// mayNameFile counts the base name of an entry without an Owner, unless its path leads to another file and nothing
// else ties it to this one.
func (e *indexEntry) mayNameFile(absolutePath string, isFromOtherDirectory bool) bool {
	switch {
	case filepath.Base(e.Path) != filepath.Base(absolutePath):
		return false
	case isSameFile(e.Path, absolutePath):
		return true
	case e.Owner != "":
		return false
	}
	_, err := os.Stat(e.Path)
	return err != nil || isFromOtherDirectory && strings.HasSuffix(absolutePath, string(filepath.Separator)+filepath.Clean(e.Path)) ||
		isSameFile(e.StateDirectory, Config{Path: absolutePath}.getStatePath())
}
