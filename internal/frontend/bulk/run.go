package bulk

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/protocol"
)

// Mode says how a file relates to earlier submissions.
type Mode int

const (
	// Detect resumes the run of an unchanged file, and refuses any other file that repeats submitted lines.
	Detect Mode = iota
	// Resume continues the earlier run: the lines that it has executed do not execute again.
	Resume
	// StartNew starts a run in which every line without an idempotency_key executes.
	StartNew
)

// Config describes a submission.
type Config struct {
	Client *client.Client
	Key    *protocol.PrivateKey
	Path   string
	// Runtime applies to the lines that name none.
	Runtime string
	// StateDirectory defaults to Path with the suffix ".state".
	StateDirectory string
	// IndexDirectory is shared by all submissions, which find the runs of renamed files in it.
	IndexDirectory string
	Mode           Mode
	// IsUnordered lets lines execute in any order.
	IsUnordered bool
	// Concurrency bounds the calls that await their outcome.
	Concurrency int
	CallTimeout time.Duration
	// Warn receives messages for the user.
	Warn func(message string)
}

// Run is a checked file with the state of its run.
type Run struct {
	config  Config
	file    callFile
	summary fileSummary
	// repeatedFiles are the submitted files whose lines this one repeats.
	repeatedFiles []*indexEntry
	// executor is nil until stateDirectory is opened.
	executor       *idempotency.Executor
	stateDirectory string
	record         runRecord
}

// runRecord is the metadata of a state directory. It is zero if there is none.
type runRecord struct {
	ID string `json:"id"`
	// The other fields describe the file that was submitted last.
	Digest  digest      `json:"digest"`
	Version fileVersion `json:"version"`
	// IsStartedNew means that this version of the file was submitted with StartNew.
	IsStartedNew bool `json:"is_started_new"`
}

// Open checks a file and selects its run. It sends no transaction. The caller must close the Run.
func Open(ctx context.Context, config Config) (*Run, error) {
	secret := config.Client.LightClient().Chain().DeriveAccountSecret(config.Key)
	r := &Run{config: config, file: callFile{path: config.Path, runtime: config.Runtime, secret: secret}}
	index := fileIndex(config.IndexDirectory)
	fingerprints, err := index.listFingerprints()
	if err != nil {
		return nil, err
	}
	overlaps := newOverlapFinder(fingerprints)
	r.summary, err = r.file.checkLines(overlaps, func(runtime string) error { return r.checkRuntime(ctx, runtime) })
	if err != nil {
		return nil, err
	}
	r.repeatedFiles, err = index.findRepeatedFiles(overlaps, r.summary)
	if err != nil {
		return nil, err
	}
	if err := r.selectRun(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	if r.summary.callCount == 0 {
		return r, nil
	}
	stored := indexEntry{Path: config.Path, StateDirectory: r.stateDirectory, RunID: r.record.ID, Time: time.Now()}
	if err := index.writeEntry(r.summary, stored); err != nil {
		config.Warn(fmt.Sprintf("a renamed copy of this file will not be recognized: %v", err))
	}
	return r, nil
}

// CountCalls returns the number of the file's lines that are not blank.
func (r *Run) CountCalls() int { return r.summary.callCount }

// Close releases the state directory.
func (r *Run) Close() error {
	executor := r.executor
	if executor == nil {
		return nil
	}
	r.executor = nil
	return executor.Close()
}

func (r *Run) checkRuntime(ctx context.Context, runtime string) error {
	ctx, cancel := context.WithTimeout(ctx, r.config.CallTimeout)
	defer cancel()
	info, err := r.config.Client.GetRuntimeInfo(ctx, runtime)
	if err != nil {
		return err
	}
	if info.EngineVersion == 1 && !r.config.IsUnordered {
		r.config.Warn(fmt.Sprintf("runtime=%s has engine_version=1, so its lines are sent one at a time; "+
			"--unordered is much faster if no line depends on another", runtime))
	}
	return nil
}

// selectState makes path the state directory, and opens it if it exists.
func (r *Run) selectState(path string) (err error) {
	if err := r.Close(); err != nil {
		return err
	}
	r.record = runRecord{}
	if r.stateDirectory, err = filepath.Abs(path); err != nil {
		return err
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := r.openState(); err != nil {
		return err
	}
	encoded, err := r.executor.ReadMetadata()
	if err != nil || encoded == nil {
		return err
	}
	return json.Unmarshal(encoded, &r.record)
}

func (r *Run) openState() (err error) {
	if r.executor != nil {
		return nil
	}
	r.executor, err = idempotency.Open(r.stateDirectory, r.config.Client, r.config.Key)
	return err
}

func (r *Run) isFileUnchanged() bool {
	return r.record.Digest == r.summary.digest && r.record.Version == r.summary.version
}

// continueRun makes the file the last one of the state directory's run, which it starts if there is none.
func (r *Run) continueRun() error {
	return r.writeRecord(runRecord{ID: cmp.Or(r.record.ID, rand.Text())})
}

func (r *Run) writeRecord(record runRecord) error {
	if err := r.openState(); err != nil {
		return err
	}
	record.Digest = r.summary.digest
	record.Version = r.summary.version
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	r.record = record
	return r.executor.WriteMetadata(encoded)
}
