package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/jsonl"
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
	// IndexDirectory is shared by all submissions, which find the runs of earlier lines in it.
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

func (c Config) getStatePath() string { return cmp.Or(c.StateDirectory, c.Path+".state") }

// MayContinueRun reports whether the file's state directory may hold a run that this submission continues. The
// directory alone never shows that for StartNew.
func (c Config) MayContinueRun() bool {
	_, err := os.Stat(c.getStatePath())
	return c.Mode != StartNew && !errors.Is(err, fs.ErrNotExist)
}

// OpenError is a failure of Open.
type OpenError struct {
	Cause error
	// HasEarlierRun means that the file is not refused, and that an earlier submission may have sent its lines.
	// With StartNew, only a run that StartNew has started for this version of the file counts.
	HasEarlierRun bool
}

func (e *OpenError) Error() string { return e.Cause.Error() }

func (e *OpenError) Unwrap() error { return e.Cause }

// Run is a checked file with the state of its run.
type Run struct {
	config  Config
	file    callFile
	summary fileSummary
	states  *stateSet
	// mayForgetKeys means that a runtime of the file does not keep an idempotency_key for ever.
	mayForgetKeys bool
	// predecessors holds the latest and the first predecessor of each successor among the file's runtimes.
	predecessors map[string][]string
	// absolutePath is the absolute form of config.Path, without links to directories.
	absolutePath string
	// state holds record.
	state  *state
	record *runRecord
}

// Open checks a file and selects its run. It sends no transaction. The caller must close the Run.
// Every error is an *OpenError.
func Open(ctx context.Context, config Config) (*Run, error) {
	source, err := openCheckedSource(config.Path)
	if err != nil {
		return nil, &OpenError{Cause: err, HasEarlierRun: config.MayContinueRun()}
	}
	secret := config.Client.LightClient().Chain().DeriveAccountSecret(config.Key)
	r := &Run{config: config, file: callFile{config: config, source: source, secret: secret}, states: &stateSet{config: config}}
	r.predecessors = map[string][]string{}
	if r.summary, err = r.file.checkLines(); err != nil {
		_, isReadError := errors.AsType[*fs.PathError](err)
		isRefusal := !isReadError && !errors.Is(err, ErrFileChanged)
		hasEarlierRun := !isRefusal && (config.MayContinueRun() || config.Mode == Resume)
		return nil, &OpenError{Cause: errors.Join(err, r.Close()), HasEarlierRun: hasEarlierRun}
	}
	// The lock of the index is not held while the network is awaited.
	if err = r.checkRuntimes(ctx); err == nil {
		err = r.selectRun(ctx)
	}
	if err != nil {
		return nil, &OpenError{Cause: errors.Join(err, r.Close()), HasEarlierRun: r.hasEarlierRun(err)}
	}
	return r, nil
}

// hasEarlierRun returns OpenError.HasEarlierRun for a failure that follows checkLines.
func (r *Run) hasEarlierRun(failure error) bool {
	if errors.Is(failure, ErrAmbiguousFile) {
		return false
	}
	// A misspelled runtime is an invalid file, unless the index has its lines.
	if r.config.MayContinueRun() && !errors.Is(failure, client.ErrNoHost) {
		return true
	}
	index := fileIndex(r.config.IndexDirectory)
	entries, err := index.readEntries()
	if r.config.Mode == StartNew {
		return r.hasStartedRun(entries)
	}
	if err != nil {
		return true
	}
	overlaps, err := index.findOverlaps(entries, r.summary)
	if errors.Is(failure, client.ErrNoHost) {
		overlaps = overlaps.filterOverlaps(func(o overlap) bool { return o.Digest == r.summary.digest })
	}
	return err != nil || len(overlaps) > 0
}

// CountCalls returns the number of the file's lines that are not blank.
func (r *Run) CountCalls() int { return r.summary.countCalls() }

// Close releases the file and the state directory.
func (r *Run) Close() error {
	return errors.Join(r.states.closeStates(nil), r.file.source.file.Close())
}

func (r *Run) checkRuntimes(ctx context.Context) error {
	firstLines := r.summary.firstLines
	for _, runtime := range slices.SortedFunc(maps.Keys(firstLines), func(a, b string) int { return firstLines[a] - firstLines[b] }) {
		if err := r.checkRuntime(ctx, runtime); err != nil {
			return &jsonl.LineError{Path: r.config.Path, Number: firstLines[runtime], Cause: err}
		}
	}
	return nil
}

func (r *Run) checkRuntime(ctx context.Context, runtime string) error {
	ctx, cancel := context.WithTimeout(ctx, r.config.CallTimeout)
	defer cancel()
	info, err := r.config.Client.GetRuntimeInfo(ctx, runtime)
	if err != nil {
		return err
	}
	r.mayForgetKeys = r.mayForgetKeys || info.EngineVersion < 3
	if info.ReplacedRuntime != "" {
		r.predecessors[runtime] = slices.Compact([]string{info.ReplacedRuntime, info.KeyRuntime})
	}
	if info.EngineVersion == 1 && !r.config.IsUnordered {
		r.config.Warn(fmt.Sprintf("runtime=%s has engine_version=1, so its lines are sent one at a time; "+
			"--unordered is much faster if no line depends on another", runtime))
	}
	return nil
}
