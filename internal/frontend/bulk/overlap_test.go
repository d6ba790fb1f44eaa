package bulk

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestOverlappingFilesExecuteTheirSharedLinesOnce(t *testing.T) {
	for name, content := range map[string]string{
		"later export":       formatDistinctLines(380, 600),
		"earlier export":     formatDistinctLines(0, 203),
		"inclusive boundary": formatDistinctLines(399, 600),
		"one interior line":  formatDistinctLines(0, 100) + formatDistinctLines(297, 298) + formatDistinctLines(400, 500),
		"scattered lines": formatDistinctLines(0, 50) + formatDistinctLines(222, 223) + formatDistinctLines(50, 100) +
			formatDistinctLines(333, 334) + formatDistinctLines(400, 500),
		"interior sequence": formatDistinctLines(0, 100) + formatDistinctLines(297, 312) + formatDistinctLines(400, 500),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, mocknet.Options{})
			initialCount := f.CountExecutions("kv")
			f.writeFile("first.jsonl", formatDistinctLines(200, 400))
			f.submitAll(Detect)
			f.writeFile("second.jsonl", content)
			f.requireRefusal(Detect, "first.jsonl")
			f.submitAll(Resume)
			require.Equal(t, initialCount+400, f.CountExecutions("kv"))
		})
	}
}

func TestCommonHeaderAndTrailerNeedAChoice(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("a.jsonl", formatDistinctLines(0, 3)+formatDistinctLines(10, 40)+formatDistinctLines(3, 5))
	f.submitAll(Detect)
	f.writeFile("b.jsonl", formatDistinctLines(0, 3)+formatDistinctLines(40, 70)+formatDistinctLines(3, 5))
	f.requireRefusal(Detect, "shared_line_count=5")
	require.False(t, f.submitAll(StartNew)[0].Replayed)

	// The lines that the new run has accepted do not tie its corrected file to the other run.
	f.writeFile("b.jsonl", formatDistinctLines(0, 3)+formatDistinctLines(40, 71)+formatDistinctLines(3, 5))
	f.requireExecutions(Resume, 1)
}

func (f *fixture) requireExecutions(mode Mode, expectedCount int) {
	f.t.Helper()
	initialCount := f.CountExecutions("kv")
	f.submitAll(mode)
	require.EqualValues(f.t, expectedCount, f.CountExecutions("kv")-initialCount)
}

// interruptSubmission ends a submission at its first result. At most 4 lines are then signed.
func (f *fixture) interruptSubmission(mode Mode) {
	f.t.Helper()
	f.config.Concurrency = 1
	require.ErrorIs(f.t, f.submitFile(f.t.Context(), mode, func(Result) error { return os.ErrClosed }), os.ErrClosed)
}

// requireSingleExecutions checks the results of lines from formatDistinctLines.
func requireSingleExecutions(t *testing.T, results []Result, expectedCount int) {
	t.Helper()
	require.Len(t, results, expectedCount)
	for _, result := range results {
		require.JSONEq(t, `{"value":1}`, string(result.Result), "line=%d", result.Line)
	}
}

func TestCorrectedFileStaysInItsOwnRun(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	standingOrder := formatDistinctLines(0, 5)
	f.writeFile("monday.jsonl", standingOrder)
	f.submitAll(Detect)
	f.writeFile("tuesday.jsonl", incrementLine+strings.ReplaceAll(standingOrder, "increment", "incremnet"))
	f.submitAll(Detect)
	f.writeFile("tuesday.jsonl", incrementLine+standingOrder)
	f.requireRefusal(Resume, "monday.jsonl")

	f.config.StateDirectory = f.config.Path + ".state"
	results := f.submitAll(Resume)
	requireValues(t, results[:1], 1, 1)
	for _, result := range results[1:] {
		require.JSONEq(t, `{"value":2}`, string(result.Result))
	}
}

func TestNamedStateDirectoryIsNeverReplaced(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("first.jsonl", formatDistinctLines(0, 5))
	f.submitAll(Detect)
	f.writeFile("second.jsonl", formatDistinctLines(5, 10))
	f.submitAll(Detect)
	f.config.StateDirectory = f.config.Path + ".state"
	f.writeFile("copy.jsonl", formatDistinctLines(0, 5))
	f.requireRefusal(Resume, "first.jsonl")
	f.config.StateDirectory += ".missing"
	f.requireRefusal(Resume, "no run to resume")
}

func TestJobThatWaitedForTheNetworkSeesTheOtherJobsCopy(t *testing.T) {
	// The warning about engine version 1 marks the end of the wait for the network.
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.writeFile("first.jsonl", formatDistinctLines(0, 3))
	delayed := f.config
	delayed.Warn = func(string) {
		f.writeFile("second.jsonl", formatDistinctLines(0, 3))
		f.submitAll(Detect)
	}
	_, err := Open(t.Context(), delayed)
	require.ErrorIs(t, err, ErrAmbiguousFile)
}

func TestSelectionWaitsForTheLockOfTheIndex(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	lock, err := fileIndex(f.config.IndexDirectory).acquireLock(t.Context())
	require.NoError(t, err)
	f.writeFile("calls.jsonl", incrementLine)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := f.config
	config.Warn = func(string) { cancel() }
	_, err = Open(ctx, config)
	require.ErrorContains(t, err, "another submission holds it")
	require.NoError(t, lock.Close())
	f.requireExecutions(Detect, 1)
}

func TestFileThatJoinedAnotherRunStaysInIt(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("partial.jsonl", formatDistinctLines(0, 5))
	f.submitAll(Detect)
	f.writeFile("daily.jsonl", formatDistinctLines(0, 40))
	f.requireExecutions(Resume, 35)
	f.writeFile("daily.jsonl", formatDistinctLines(100, 120)+formatDistinctLines(12, 13)+formatDistinctLines(120, 140))
	f.requireRefusal(Detect, "line=21")
	f.requireExecutions(Resume, 40)
	f.requireExecutions(Detect, 0)
}

func TestNewRunLeavesAnUnfinishedRunResumable(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	var warnings []string
	f.config.Warn = func(message string) { warnings = append(warnings, message) }
	f.writeFile("daily.jsonl", formatDistinctLines(0, 20))
	f.interruptSubmission(StartNew)
	f.writeFile("daily.jsonl", formatDistinctLines(20, 40))
	f.interruptSubmission(StartNew)
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "unfinished")

	f.writeFile("monday.jsonl", formatDistinctLines(0, 20))
	requireSingleExecutions(t, f.submitAll(Resume), 20)
	f.config.Path = filepath.Join(f.directory, "daily.jsonl")
	requireSingleExecutions(t, f.submitAll(StartNew), 20)

	// Both runs are finished now, so the next one deletes them.
	f.writeFile("daily.jsonl", incrementLine)
	f.submitAll(StartNew)
	f.writeFile("monday.jsonl", formatDistinctLines(0, 20))
	f.requireRefusal(Resume, "no longer holds")
}

func TestCopiedStateDirectoryIsRefusedButAMovedOneIsNot(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.writeFile("calls.jsonl", formatDistinctLines(0, 10))
	f.interruptSubmission(Detect)
	originalState, copiedState := f.config.Path+".state", filepath.Join(f.directory, "copy.jsonl.state")
	require.NoError(t, os.CopyFS(copiedState, os.DirFS(originalState)))
	f.submitAll(Detect)
	f.writeFile("copy.jsonl", formatDistinctLines(0, 10))
	f.requireRefusal(Resume, "is a copy of")

	require.NoError(t, os.RemoveAll(copiedState))
	require.NoError(t, os.Rename(originalState, copiedState))
	requireSingleExecutions(t, f.submitAll(Resume), 10)
}

func TestKeyedLineIsRecognizedWithoutTheRuntime(t *testing.T) {
	const keyedLine = `{"method":"increment","args":{"key":"counter","delta":1},"idempotency_key":"k"}` + "\n"
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.writeFile("first.jsonl", formatDistinctLines(0, 3)+keyedLine+formatDistinctLines(3, 6))
	f.submitAll(Detect)
	f.writeFile("second.jsonl", formatDistinctLines(6, 9)+keyedLine+formatDistinctLines(9, 12))
	f.requireExecutions(Detect, 6)
}

func TestSignedLineWithoutATransactionIsNotTakenForUnsent(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", incrementLine)
	f.submitUntilRequests(1, false)
	f.FinalizeRound("kv")
	f.ClockOffset.Store(int64(8 * time.Minute))
	f.FirstRound.Store(f.FinalizeRound("kv").Number)
	f.replaceClient(client.Options{})

	// One pass finds the rounds pruned, and drops the transaction without learning whether it has executed.
	run, err := Open(t.Context(), f.config)
	require.NoError(t, err)
	require.ErrorIs(t, run.runPass(t.Context(), 1, func(Result) error { return nil }), client.ErrAttemptExpired)
	require.NoError(t, run.Close())

	f.config.IndexDirectory += ".other"
	f.writeFile("calls.jsonl", incrementLine+formatDistinctLines(0, 1))
	f.requireRefusal(Detect, "line=1")
}
