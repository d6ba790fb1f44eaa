package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"
)

// ErrAmbiguousFile reports a file that may either repeat an earlier submission or be a new one.
var ErrAmbiguousFile = errors.New("nothing was sent")

const (
	resumeAdvice = "\n  --resume  continues the earlier run: lines that it has executed do not execute again"
	newRunAdvice = "\n  --new     starts a new run: every line executes, also one that equals an earlier line"
)

func refuseAmbiguousFile(reason string) error {
	return fmt.Errorf("%w: %s\nrun the command again with one of these flags:%s%s", ErrAmbiguousFile, reason, resumeAdvice, newRunAdvice)
}

// selection sets the state and the record of a Run. It exists while the index is locked.
type selection struct {
	*Run
	entries  []*indexEntry
	overlaps overlapList
	// ownState is the directory of Config.StateDirectory, or its default.
	ownState *state
	// lastEntry is the last submission of the file's path by this account, or nil.
	lastEntry *indexEntry
	// isStartedNew is the submittedVersion.IsStartedNew of this submission.
	isStartedNew bool
	// seriesID is the indexEntry.SeriesID of this submission.
	seriesID string
}

// selectRun selects the file's run, and durably adds the file to it.
func (r *Run) selectRun(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.config.CallTimeout)
	defer cancel()
	index := fileIndex(r.config.IndexDirectory)
	lock, err := index.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	s := &selection{Run: r}
	if err = s.readIndex(index); err == nil {
		err = s.checkReplacedLines(index)
	}
	if err == nil {
		err = s.selectRecord()
	}
	if err == nil {
		err = s.recordSubmission(index)
	}
	if err == nil {
		err = s.importKeyRecords()
	}
	if err != nil {
		r.state = nil
	}
	// The next holder of the lock may need the other directories.
	return errors.Join(err, r.states.closeStates(r.state))
}

func (s *selection) formatOwner() string {
	return fmt.Sprintf("chain_id=%s account=%s", s.config.Client.LightClient().Chain().ID(), s.config.Key.Public())
}

func (s *selection) readIndex(index fileIndex) (err error) {
	// A link to a file has a state directory of its own, so only the directory is resolved.
	directory, name := filepath.Split(s.config.Path)
	if directory, err = resolvePath(directory); err != nil {
		return err
	}
	s.absolutePath = filepath.Join(directory, name)
	statePath, err := resolvePath(s.config.getStatePath())
	if err != nil {
		return err
	}
	if s.ownState, err = s.states.loadState(statePath); err != nil {
		return err
	}
	if s.entries, err = index.readEntries(); err != nil {
		return err
	}
	if err := s.selectLexicalState(); err != nil {
		return err
	}
	owner := s.formatOwner()
	if found := slices.IndexFunc(s.entries, func(e *indexEntry) bool { return e.Path == s.absolutePath && e.Owner == owner }); found >= 0 {
		s.lastEntry = s.entries[found]
	}
	s.overlaps, err = index.findOverlaps(s.entries, s.summary)
	return err
}

// selectLexicalState replaces ownState with the directory that release 50018ec selects for the same command, if
// only that one holds this version of the file. That release removes a ".." together with the link before it.
func (s *selection) selectLexicalState() error {
	path, err := filepath.Abs(s.config.getStatePath())
	if err != nil || s.ownState.hasPath(path) || s.ownState.hasFile(s.summary) {
		return err
	}
	// The directory of an unrelated file stays closed, because it may be in use or belong to another account.
	lexical := &state{path: path}
	if !slices.ContainsFunc(s.entries, func(e *indexEntry) bool {
		mayBeSameFile := e.Owner == "" && e.Path == s.config.Path || e.Owner == s.formatOwner() && e.matchesFile(s.summary)
		return mayBeSameFile && lexical.hasPath(e.StateDirectory)
	}) {
		return nil
	}
	if lexical, err = s.states.loadState(path); err == nil && lexical.hasFile(s.summary) {
		s.ownState = lexical
	}
	return err
}

func (s *selection) selectRecord() error {
	if s.config.Mode == StartNew {
		return s.startNewRun()
	}
	if err := s.checkMissingKeyRecords(); err != nil {
		return err
	}
	isUnchanged, err := s.selectRunOfUnchangedFile()
	switch {
	case err != nil:
	case isUnchanged:
		s.selectSeriesOfUnchangedFile()
	case s.config.Mode == Resume:
		err = s.resumeChangedFile()
	default:
		s.seriesID = rand.Text()
		err = s.acceptChangedFile()
	}
	if err != nil {
		return err
	}
	return s.checkNewestCopy()
}

// locateRun returns a nil record unless a directory that this submission may use holds the run. It refuses
// the file if the run's directory is missing, because another run would give its own outcomes to the repeated lines.
func (s *selection) locateRun(runID string) (*state, *runRecord, error) {
	newest := s.findNewestEntry(runID)
	if record := s.ownState.findRun(runID); record != nil || newest == nil || s.config.StateDirectory != "" {
		return s.ownState, record, nil
	}
	other, err := s.states.loadState(newest.StateDirectory)
	if err != nil {
		return nil, nil, err
	}
	if other.findRun(runID) == nil && !slices.Contains(other.deletedRunIDs, runID) && len(s.overlaps.filterKeyless()) > 0 {
		return nil, nil, s.refuseMissingDirectory(newest)
	}
	return other, other.findRun(runID), nil
}

// findNewestEntry returns nil if the index has no entry of the run.
func (s *selection) findNewestEntry(runID string) *indexEntry {
	if index := slices.IndexFunc(s.entries, func(e *indexEntry) bool { return e.RunID == runID }); index >= 0 {
		return s.entries[index]
	}
	return nil
}

// selectRunOfUnchangedFile reports whether the file has not been written since a run that still exists accepted it.
func (s *selection) selectRunOfUnchangedFile() (isSelected bool, err error) {
	if last := s.lastEntry; last != nil && last.matchesFile(s.summary) {
		if s.state, s.record, err = s.locateRun(last.RunID); err != nil {
			return false, err
		}
		if s.record != nil {
			s.isStartedNew = last.IsStartedNew
			return true, nil
		}
	}
	for _, record := range s.ownState.runs {
		if !record.matchesFile(s.summary) {
			continue
		}
		// An older run of this version lacks what the deleted one has sent.
		if slices.Contains(s.ownState.deletedRunIDs, s.findStartedRun()) && len(s.summary.keylessHashes) > 0 {
			return false, s.refuseDeletedResults()
		}
		s.state, s.record, s.isStartedNew = s.ownState, record, record.IsStartedNew
		return true, nil
	}
	return false, s.checkMissingState()
}

// selectNewestRun leaves the record nil if the directory has no run.
func (s *selection) selectNewestRun(selected *state) {
	s.state, s.record = selected, nil
	if len(selected.runs) > 0 {
		s.record = selected.runs[0]
	}
}

// acceptChangedFile accepts a file without a flag if it repeats no line without an idempotency_key.
func (s *selection) acceptChangedFile() error {
	repeated := s.overlaps.filterKeyless()
	if len(repeated) > 0 {
		description, err := s.describeOverlap(repeated.findLargest())
		if err != nil {
			return err
		}
		return refuseAmbiguousFile(description)
	}
	s.selectNewestRun(s.ownState)
	lines, err := s.inspectLines(nil)
	if err != nil {
		return err
	}
	if s.record != nil && lines.firstKnownLine > 0 {
		return refuseAmbiguousFile(fmt.Sprintf("%s is not the file that was last submitted with %s, and line=%d equals a line of that run",
			s.config.Path, s.state.path, lines.firstKnownLine))
	}
	return s.ensureRecord()
}

// ensureRecord starts the first run of the selected directory if it has none.
func (s *selection) ensureRecord() error {
	if s.record != nil {
		return nil
	}
	if s.state.executor != nil {
		return s.convertVersion1()
	}
	return s.replaceRuns(nil)
}

// replaceRuns selects a new run in the selected directory, which then also holds the retained ones.
func (s *selection) replaceRuns(retained []*runRecord) error {
	if s.state.executor == nil {
		if err := s.states.openState(s.state); err != nil {
			return err
		}
		if len(s.state.runs) > 0 {
			return fmt.Errorf("another process has created state_directory=%s meanwhile", s.state.path)
		}
	}
	for _, record := range s.state.runs {
		if !slices.Contains(retained, record) {
			s.state.deletedRunIDs = appendBounded(s.state.deletedRunIDs, record.ID, maxIndexedFiles)
		}
	}
	s.record = &runRecord{ID: rand.Text()}
	s.state.runs = append([]*runRecord{s.record}, retained...)
	return nil
}

// checkNewestCopy refuses a copy of a state directory, which lacks what the run has sent from the other copy.
func (s *selection) checkNewestCopy() error {
	newest := s.findNewestEntry(s.record.ID)
	if newest == nil {
		return nil
	}
	other, err := s.states.loadState(newest.StateDirectory)
	if err != nil || other == s.state || other.findRun(s.record.ID) == nil {
		return err
	}
	return fmt.Errorf("%w: %s is a copy of %s, from which the run was last submitted\nrun the command again with --resume --state %s",
		ErrAmbiguousFile, s.state.path, other.path, other.path)
}

// describeOverlap names the first of the shared lines.
func (s *selection) describeOverlap(shared overlap) (string, error) {
	for e, err := range s.file.readEntries() {
		if err != nil {
			return "", err
		}
		if e.isAmong(shared.keylessHashes) {
			return s.describeRepeatedLine(e.line, shared), nil
		}
	}
	return "", ErrFileChanged
}

func (s *selection) describeRepeatedLine(line int, shared overlap) string {
	return fmt.Sprintf("line=%d of %s equals a line of %s, which was submitted at %s with state_directory=%s (shared_line_count=%d)",
		line, s.config.Path, shared.Path, shared.Time.Format(time.RFC3339), shared.StateDirectory, countDistinctHashes(shared.keylessHashes))
}

// recordSubmission writes in an order that is safe to interrupt: the index names only runs that exist, and a file
// counts as unchanged, and so skips the comparison, only once the index protects its lines.
func (s *selection) recordSubmission(index fileIndex) error {
	record := s.record
	if file := (unfinishedFile{Path: s.absolutePath, Digest: s.summary.digest}); !slices.Contains(record.Unfinished, file) {
		record.Unfinished = appendBounded(record.Unfinished, file, maxUnfinishedFiles)
	}
	if err := s.state.writeRuns(); err != nil || s.CountCalls() == 0 {
		return err
	}
	added := &indexEntry{
		Path: s.absolutePath, StateDirectory: s.state.path, RunID: record.ID, Time: time.Now().Round(0), Owner: s.formatOwner(),
		submittedVersion: submittedVersion{Digest: s.summary.digest, Version: s.summary.version, IsStartedNew: s.isStartedNew},
		SeriesID:         s.seriesID, AreKeysPermanent: !s.mayForgetKeys,
	}
	if err := index.writeEntry(added, computeUnion(s.summary.keylessHashes, s.summary.keyedHashes), s.entries); err != nil {
		return err
	}
	record.submittedVersion = added.submittedVersion
	s.state.addStartedRun(record)
	return s.state.writeRuns()
}
