package bulk

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

const rewrittenLine = `{ "runtime": "kv", "args": {"delta": 1, "key": "\u0063ounter"}, "method": "increment" }` + "\r\n"

func (f *fixture) requireRefusal(mode Mode, expectedText string) {
	f.t.Helper()
	initialCount := f.CountExecutions("kv")
	err := f.submitFile(f.t.Context(), mode, func(Result) error { return nil })
	require.ErrorIs(f.t, err, ErrAmbiguousFile)
	require.ErrorContains(f.t, err, expectedText)
	require.Equal(f.t, initialCount, f.CountExecutions("kv"))
}

func TestResumedFileExecutesOnlyItsNewLines(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", incrementLine+incrementLine)
	f.requireRefusal(Resume, "no run to resume")
	f.submitAll(Detect)
	f.writeFile("calls.jsonl", "\ufeff"+`{"method":"missing","args":{}}`+"\r\n\r\n"+strings.Repeat(rewrittenLine, 3))
	f.requireRefusal(Detect, "line=3")
	results := f.submitAll(Resume)
	require.Equal(t, "unknown_method", results[0].Error)
	requireValues(t, results[1:], 1, 3)
	require.Equal(t, []bool{true, true, false}, []bool{results[1].Replayed, results[2].Replayed, results[3].Replayed})
	require.Equal(t, 5, results[3].Line)
}

func TestRenamedFileIsRecognized(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, f *fixture) {
		f.writeFile("first.jsonl", incrementLine+incrementLine)
		f.submitAll(Detect)
		firstState := f.config.Path + ".state"
		f.writeFile("renamed.jsonl", rewrittenLine+rewrittenLine)
		f.requireRefusal(Detect, "first.jsonl")
		requireValues(t, f.submitAll(Resume), 1, 2)

		f.writeFile("extended.jsonl", strings.Repeat(incrementLine, 3))
		f.requireRefusal(Detect, "--resume")
		requireValues(t, f.submitAll(Resume), 1, 3)

		require.NoError(t, os.RemoveAll(firstState))
		f.requireRefusal(Resume, "no longer holds")
		requireValues(t, f.submitAll(StartNew), 4, 3)
	})
}

func formatDistinctLines(startIndex, endIndex int) string {
	var content strings.Builder
	for index := startIndex; index < endIndex; index++ {
		fmt.Fprintf(&content, `{"method":"increment","args":{"key":"k%d","delta":1}}`+"\n", index)
	}
	return content.String()
}

func TestCorrectedCopyAndOneSharedLineAreRecognized(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	content := formatDistinctLines(0, 100)
	f.writeFile("calls.jsonl", `{"method":"incremnet","args":{}}`+"\n"+content)
	f.submitAll(Detect)
	f.writeFile("corrected.jsonl", incrementLine+content)
	f.requireRefusal(Detect, "calls.jsonl")
	for _, result := range f.submitAll(Resume) {
		require.JSONEq(t, `{"value":1}`, string(result.Result))
	}
	f.writeFile("other.jsonl", incrementLine+formatDistinctLines(100, 102))
	f.requireRefusal(Detect, "corrected.jsonl")
	requireValues(t, f.submitAll(StartNew)[:1], 2, 1)
}

func TestPartOfASubmittedFileIsRecognized(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", formatDistinctLines(0, 200))
	f.submitAll(Detect)
	for name, content := range map[string]string{"one.jsonl": formatDistinctLines(7, 8), "rest.jsonl": formatDistinctLines(180, 201)} {
		f.writeFile(name, content)
		f.requireRefusal(Detect, "calls.jsonl")
		for _, result := range f.submitAll(Resume) {
			require.JSONEq(t, `{"value":1}`, string(result.Result))
		}
	}
}

func TestRemainderOfEqualLinesIsNotTakenForTheExecutedOnes(t *testing.T) {
	for _, name := range []string{"calls.jsonl", "rest.jsonl"} {
		f := newFixture(t, mocknet.Options{})
		f.config.Concurrency = 1
		f.writeFile("calls.jsonl", strings.Repeat(incrementLine, 10))
		require.ErrorIs(t, f.submitFile(t.Context(), Detect, func(Result) error { return os.ErrClosed }), os.ErrClosed)
		f.writeFile(name, strings.Repeat(incrementLine, 9))
		err := f.submitFile(t.Context(), Resume, func(Result) error { return nil })
		require.ErrorIs(t, err, ErrAmbiguousFile)
		require.ErrorContains(t, err, "9 of 10 equal lines")
		f.writeFile("calls.jsonl", strings.Repeat(incrementLine, 10))
		requireValues(t, f.submitAll(Resume), 1, 10)
		f.writeFile(name, strings.Repeat(incrementLine, 9))
		requireValues(t, f.submitAll(Resume), 1, 9)
	}
}

func TestConcatenationOfTwoRunsIsNotResumedAsOneOfThem(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("first.jsonl", formatDistinctLines(0, 5))
	f.submitAll(Detect)
	f.writeFile("second.jsonl", formatDistinctLines(5, 10))
	f.submitAll(Detect)
	secondState := f.config.Path + ".state"
	f.writeFile("both.jsonl", formatDistinctLines(0, 10))
	f.requireRefusal(Resume, "first.jsonl")
	f.config.StateDirectory = secondState
	for index, result := range f.submitAll(Resume) {
		require.Equal(t, index >= 5, result.Replayed)
	}
}

func TestIndexDeletesItsOldestFilesAboveItsSizeLimit(t *testing.T) {
	index := fileIndex(t.TempDir())
	require.NoError(t, os.Mkdir(filepath.Join(string(index), hashesDirectoryName), 0o700))
	for position, name := range []string{"c", "a", "b"} {
		encoded, err := json.Marshal(indexEntry{Time: time.Unix(int64(position+1), 0)})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(string(index), name), encoded, 0o600))
		hashesPath := index.getHashesPath(&indexEntry{name: name})
		require.NoError(t, os.WriteFile(hashesPath, nil, 0o600))
		require.NoError(t, os.Truncate(hashesPath, maxIndexBytes/2))
	}
	entries, err := index.readEntries()
	require.NoError(t, err)
	require.NoError(t, index.deleteOldEntries(entries))
	for _, directory := range []string{string(index), filepath.Join(string(index), hashesDirectoryName)} {
		remaining, err := filepath.Glob(filepath.Join(directory, "?"))
		require.NoError(t, err)
		require.Equal(t, []string{filepath.Join(directory, "a"), filepath.Join(directory, "b")}, remaining)
	}
}

func TestReplacedFileLosesNoLine(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("daily.jsonl", incrementLine)
	requireValues(t, f.submitAll(Detect), 1, 1)
	require.True(t, f.submitAll(Detect)[0].Replayed)

	f.writeFile("daily.jsonl", incrementLine)
	f.requireRefusal(Detect, "--new")
	requireValues(t, f.submitAll(StartNew), 2, 1)
	f.requireRefusal(StartNew, "without --new")
	requireValues(t, f.submitAll(Detect), 2, 1)

	require.NoError(t, os.RemoveAll(f.config.Path+".state"))
	f.requireRefusal(Detect, "--new")
	requireValues(t, f.submitAll(StartNew), 3, 1)

	// Neither a file without a repeated line, nor one whose lines have keys, needs a choice.
	f.writeFile("daily.jsonl", `{"method":"increment","args":{"key":"counter","delta":2}}`)
	requireValues(t, f.submitAll(Detect), 5, 1)
	for _, name := range []string{"daily.jsonl", "daily.jsonl", "renamed.jsonl"} {
		f.writeFile(name, `{"method":"increment","args":{"key":"counter","delta":1},"idempotency_key":"k"}`)
		requireValues(t, f.submitAll(Detect), 6, 1)
	}
}

func TestStateOfFormatVersion1RepeatsNoLine(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.writeFile("calls.jsonl", incrementLine)
	executor, err := idempotency.Open(f.config.Path+".state", f.config.Client, f.AdminKey)
	require.NoError(t, err)
	request := idempotency.Request{Call: client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{"key":"counter","delta":1}`)}}
	request.CallHash = request.HashCallVersion1()
	_, err = executor.ExecuteOnce(t.Context(), request.WithRecordKey(fmt.Sprintf("\x00%s0", request.CallHash[:])))
	require.NoError(t, err)
	require.NoError(t, executor.Close())

	f.writeFile("calls.jsonl", rewrittenLine)
	f.requireRefusal(Detect, "format_version=1")
	f.requireRefusal(Resume, "format_version=1")
	f.writeFile("calls.jsonl", incrementLine+incrementLine)
	f.requireRefusal(Detect, "may have been replaced")
	requireValues(t, f.submitAll(Resume), 1, 2)
	f.writeFile("calls.jsonl", rewrittenLine+rewrittenLine)
	requireValues(t, f.submitAll(Resume), 1, 2)
}

func TestCorrectedFileDoesNotTakeTheOutcomesOfTheFileThatItReplaced(t *testing.T) {
	for _, correctedName := range []string{"daily.jsonl", "corrected.jsonl"} {
		f := newFixture(t, mocknet.Options{})
		standingOrder := formatDistinctLines(0, 5)
		f.writeFile("daily.jsonl", standingOrder)
		f.submitAll(Detect)
		f.writeFile("daily.jsonl", incrementLine+strings.ReplaceAll(standingOrder, "increment", "incremnet"))
		f.submitAll(Detect)
		f.writeFile(correctedName, incrementLine+standingOrder)
		f.requireRefusal(Resume, "submitted independently")
		f.writeFile("monday.jsonl", standingOrder)
		f.requireExecutions(Resume, 0)
		f.writeFile("tuesday.jsonl", standingOrder)
		f.requireExecutions(StartNew, 5)
	}
}

func TestRepeatedScriptStartsNoRunUntilItsDirectoryIsDeleted(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", incrementLine)
	runtimes := []string{"kv", "claims"}
	for range 2 {
		for _, f.config.Runtime = range runtimes {
			require.False(t, f.submitAll(StartNew)[0].Replayed)
		}
		for _, f.config.Runtime = range runtimes {
			f.requireRefusal(StartNew, "--new has already started a run")
		}
		require.NoError(t, os.RemoveAll(f.config.Path+".state"))
	}
}

func TestMovedStateDirectoryIsNotTakenForADeletedOne(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", formatDistinctLines(0, 2))
	f.submitAll(Detect)
	require.NoError(t, os.Rename(f.config.Path+".state", f.config.Path+".archived"))
	f.writeFile("calls.jsonl", formatDistinctLines(1, 3))
	f.requireRefusal(Detect, "line=1")

	// An unmounted volume leaves an empty mount point, and the file unchanged.
	volume := filepath.Join(f.directory, "volume")
	f.config.StateDirectory = filepath.Join(volume, "state")
	f.writeFile("other.jsonl", incrementLine)
	f.submitAll(Detect)
	require.NoError(t, os.Rename(volume, volume+".unmounted"))
	require.NoError(t, os.Mkdir(volume, 0o700))
	f.requireRefusal(Detect, "may have been moved")
}
