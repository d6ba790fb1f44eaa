package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
)

// maxUnfinishedFiles bounds runRecord.Unfinished.
const maxUnfinishedFiles = 1000

// submittedVersion describes a file at one submission.
type submittedVersion struct {
	Digest  digest      `json:"digest"`
	Version fileVersion `json:"version"`
	// IsStartedNew means that this version of the file was submitted with StartNew.
	IsStartedNew bool `json:"is_started_new"`
}

func (v submittedVersion) matchesFile(file fileSummary) bool {
	return v.Digest == file.digest && v.Version == file.version
}

type unfinishedFile struct {
	// Path is empty if the file may also be finished.
	Path   string `json:"path"`
	Digest digest `json:"digest"`
}

type runRecord struct {
	ID string `json:"id"`
	// submittedVersion describes the file that was submitted last.
	submittedVersion
	// Unfinished is absent from a record whose writer did not track it, and is never null otherwise.
	Unfinished []unfinishedFile `json:"unfinished"`
}

// startedRun is a run that StartNew has started for one version of a file.
type startedRun struct {
	RunID string `json:"run_id"`
	submittedVersion
}

// stateMetadata is the stored form of state.runs, state.startedRuns and state.deletedRunIDs.
type stateMetadata struct {
	runRecord
	Retained      []*runRecord `json:"retained,omitempty"`
	StartedRuns   []startedRun `json:"started_runs,omitempty"`
	DeletedRunIDs []string     `json:"deleted_run_ids,omitempty"`
}

// state is a state directory.
type state struct {
	path string
	// executor is nil if the directory does not exist.
	executor *idempotency.Executor
	// loadErr keeps a second load from taking a directory that could not be opened for a missing one.
	loadErr error
	// runs starts with the newest run. The others were unfinished when StartNew replaced them. A directory of
	// format version 1 has none.
	runs []*runRecord
	// startedRuns outlasts the runs, and ends with the newest.
	startedRuns []startedRun
	// deletedRunIDs tells this directory from another that had its path. It ends with the newest.
	deletedRunIDs []string
}

// addStartedRun does nothing unless the run's last file was submitted with StartNew.
func (s *state) addStartedRun(record *runRecord) {
	if added := (startedRun{record.ID, record.submittedVersion}); added.IsStartedNew && !slices.Contains(s.startedRuns, added) {
		s.startedRuns = appendBounded(s.startedRuns, added, maxIndexedFiles)
	}
}

// appendBounded drops the first elements of a list that would exceed maxLength.
func appendBounded[T any](list []T, added T, maxLength int) []T {
	return append(list[max(0, len(list)+1-maxLength):], added)
}

// resolvePath returns the absolute form of path, without links in the part that exists.
func resolvePath(path string) (string, error) {
	absolute, err := configfile.GetAbsolutePath(path)
	return configfile.ResolveLinks(absolute), err
}

// findRun returns nil if the directory does not hold the run.
func (s *state) findRun(runID string) *runRecord {
	if index := slices.IndexFunc(s.runs, func(run *runRecord) bool { return run.ID == runID }); index >= 0 {
		return s.runs[index]
	}
	return nil
}

// hasFile reports whether the directory records a submission of this version of the file.
func (s *state) hasFile(file fileSummary) bool {
	return slices.ContainsFunc(s.runs, func(run *runRecord) bool { return run.matchesFile(file) }) ||
		slices.ContainsFunc(s.startedRuns, func(run startedRun) bool { return run.matchesFile(file) })
}

func (s *state) hasPath(path string) bool { return isSameFile(s.path, path) }

func isSameFile(firstPath, secondPath string) bool {
	if firstPath == secondPath {
		return true
	}
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

func (s *state) readRuns() error {
	encoded, err := s.executor.ReadMetadata()
	if err != nil || encoded == nil {
		return err
	}
	var metadata stateMetadata
	if err := json.Unmarshal(encoded, &metadata); err != nil {
		return fmt.Errorf("state_directory=%s: %w", s.path, err)
	}
	if metadata.Unfinished == nil {
		metadata.Unfinished = []unfinishedFile{{Digest: metadata.Digest}}
	}
	s.runs = append([]*runRecord{&metadata.runRecord}, metadata.Retained...)
	// Release 50018ec stores the version only in the run.
	s.startedRuns, s.deletedRunIDs = metadata.StartedRuns, metadata.DeletedRunIDs
	s.addStartedRun(s.runs[0])
	return nil
}

func (s *state) writeRuns() error {
	encoded, err := json.Marshal(stateMetadata{runRecord: *s.runs[0], Retained: s.runs[1:], StartedRuns: s.startedRuns, DeletedRunIDs: s.deletedRunIDs})
	if err != nil {
		return err
	}
	return s.executor.WriteMetadata(encoded)
}

// stateSet holds the state directories that a submission has opened, each once.
type stateSet struct {
	config Config
	states []*state
}

// loadState opens the directory at an absolute path, if it exists.
func (s *stateSet) loadState(path string) (*state, error) {
	if index := slices.IndexFunc(s.states, func(loaded *state) bool { return loaded.hasPath(path) }); index >= 0 {
		return s.states[index], s.states[index].loadErr
	}
	loaded := &state{path: path}
	s.states = append(s.states, loaded)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		loaded.loadErr = s.openState(loaded)
	}
	return loaded, loaded.loadErr
}

// openState creates the directory if it does not exist.
func (s *stateSet) openState(loaded *state) (err error) {
	if loaded.executor != nil {
		return nil
	}
	if loaded.executor, err = idempotency.Open(loaded.path, s.config.Client, s.config.Key); err != nil {
		return err
	}
	return loaded.readRuns()
}

// closeStates releases every directory but retained, which may be nil.
func (s *stateSet) closeStates(retained *state) (err error) {
	for _, loaded := range s.states {
		if loaded != retained && loaded.executor != nil {
			err = errors.Join(err, loaded.executor.Close())
			loaded.executor = nil
		}
	}
	return err
}
