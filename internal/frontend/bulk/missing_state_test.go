package bulk

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestUnchangedFileIsRefusedAfterItsStateDirectoryIsMoved(t *testing.T) {
	for name, line := range map[string]string{"keyless": incrementLine, "keyed": sharedKeyedLine} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, mocknet.Options{IsEngineVersion1: line == sharedKeyedLine})
			f.writeFile("calls.jsonl", line)
			f.requireExecutions(Detect, 1)
			require.NoError(t, os.Rename(f.config.Path+".state", f.config.Path+".archived"))
			f.requireRefusal(Detect, "--state")
			f.requireRefusal(Resume, "--state")

			f.config.StateDirectory = f.config.Path + ".archived"
			f.requireExecutions(Detect, 0)
			f.config.StateDirectory = ""
			f.requireExecutions(Detect, 0)
		})
	}
}

func TestMoveToAnotherFileSystemIsNotTakenForADeletion(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", incrementLine)
	f.requireExecutions(Detect, 1)
	statePath := f.config.Path + ".state"
	require.NoError(t, os.CopyFS(f.config.Path+".archived", os.DirFS(statePath)))
	require.NoError(t, os.RemoveAll(statePath))
	f.requireRefusal(Detect, "--state")
	f.requireExecutions(StartNew, 1)
}

func TestResumeTakesNoOtherRunWhileAStateDirectoryIsMissing(t *testing.T) {
	for _, resumedName := range []string{"february.jsonl", "corrected.jsonl"} {
		f := newFixture(t, mocknet.Options{})
		f.writeFile("january.jsonl", formatDistinctLines(0, 20))
		f.submitAll(Detect)
		f.writeFile("february.jsonl", formatDistinctLines(0, 20))
		f.interruptSubmission(StartNew)
		movedPath := filepath.Join(f.directory, "moved.state")
		require.NoError(t, os.Rename(f.config.Path+".state", movedPath))

		f.writeFile(resumedName, formatDistinctLines(0, 20)+incrementLine)
		require.ErrorContains(t, f.submitFile(t.Context(), Resume, func(Result) error { return nil }), "may have been moved")
		f.config.StateDirectory = movedPath
		for _, result := range f.submitAll(Resume)[:20] {
			require.JSONEq(t, `{"value":2}`, string(result.Result))
		}
	}
}

func TestUnchangedFileTakesNoOlderRunWhileItsNewestIsMissing(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", incrementLine)
	f.submitAll(Detect)
	f.config.StateDirectory = filepath.Join(f.directory, "second.state")
	f.submitAll(StartNew)
	require.NoError(t, os.RemoveAll(f.config.StateDirectory))
	f.config.StateDirectory = ""
	f.requireRefusal(Detect, "second.state")
}

func TestKeyedLineIsRefusedWhileItsOnlyRecordIsMissing(t *testing.T) {
	for name, changeSubmission := range map[string]func(*fixture){
		"extended":       func(f *fixture) { f.writeFile("calls.jsonl", sharedKeyedLine+sharedKeyedLine) },
		"renamed":        func(f *fixture) { f.writeFile("other.jsonl", sharedKeyedLine) },
		"mistyped state": func(f *fixture) { f.config.StateDirectory = f.config.Path + ".archive" },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
			f.writeFile("calls.jsonl", sharedKeyedLine)
			f.requireExecutions(Detect, 1)
			movedPath := f.config.Path + ".archived"
			require.NoError(t, os.Rename(f.config.Path+".state", movedPath))
			changeSubmission(f)
			for _, mode := range []Mode{Detect, Resume, Detect} {
				f.requireRefusal(mode, "may have been moved")
			}
			f.config.StateDirectory = movedPath
			f.requireExecutions(Resume, 0)
		})
	}
}

func TestNewRunGivesUpTheMissingRecordsOfItsKeys(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.writeFile("first.jsonl", sharedKeyedLine)
	f.submitAll(Detect)
	require.NoError(t, os.RemoveAll(f.config.Path+".state"))
	f.writeFile("second.jsonl", formatDistinctLines(0, 9)+sharedKeyedLine)
	f.interruptSubmission(StartNew)
	requireValues(t, f.submitAll(Detect)[9:], 2, 1)
}

func TestOnlyAPermanentKeyNeedsNoStateDirectory(t *testing.T) {
	for _, isEngineVersion2 := range []bool{true, false} {
		f := newFixture(t, mocknet.Options{IsEngineVersion2: isEngineVersion2})
		f.writeFile("first.jsonl", sharedKeyedLine)
		f.submitAll(Detect)
		require.NoError(t, os.RemoveAll(f.config.Path+".state"))
		f.writeFile("second.jsonl", sharedKeyedLine)
		mode := Detect
		if isEngineVersion2 {
			f.requireRefusal(Detect, "may have been moved")
			mode = StartNew
		}
		requireValues(t, f.submitAll(mode), 1, 1)
	}
}

func TestResumeSkipsOnlyAnOlderRunThatItsDirectoryHasDeleted(t *testing.T) {
	for _, change := range []string{"older run moved", "older run deleted", "newer run deleted"} {
		f := newFixture(t, mocknet.Options{})
		names := []string{"daily.jsonl", "other.jsonl"}
		if change == "newer run deleted" {
			slices.Reverse(names)
		}
		for _, name := range names {
			f.writeFile(name, formatDistinctLines(0, 5))
			f.submitAll(StartNew)
		}
		f.writeFile("daily.jsonl", incrementLine)
		if change == "older run moved" {
			require.NoError(t, os.Rename(f.config.Path+".state", f.config.Path+".archived"))
		}
		f.submitAll(StartNew)
		f.writeFile("copy.jsonl", formatDistinctLines(0, 5))
		if change == "older run deleted" {
			f.requireExecutions(Resume, 0)
		} else {
			f.requireRefusal(Resume, "no longer holds that run")
		}
	}
}

func TestEveryFileOfAMovedDirectoryFollowsIt(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.writeFile("daily.jsonl", sharedKeyedLine)
	f.submitAll(Detect)
	f.config.StateDirectory = filepath.Join(f.directory, "moved.state")
	require.NoError(t, os.Rename(f.config.Path+".state", f.config.StateDirectory))
	f.writeFile("daily.jsonl", formatDistinctLines(0, 1))
	f.submitAll(Detect)
	f.config.StateDirectory = ""
	f.writeFile("retry.jsonl", sharedKeyedLine)
	f.requireExecutions(Detect, 0)
}

func TestMovedDirectoryStillRefusesTheLinesOfItsOtherRun(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("daily.jsonl", formatDistinctLines(0, 20))
	f.interruptSubmission(Detect)
	f.writeFile("daily.jsonl", incrementLine)
	f.submitAll(StartNew)
	f.config.StateDirectory = filepath.Join(f.directory, "moved.state")
	require.NoError(t, os.Rename(f.config.Path+".state", f.config.StateDirectory))
	f.writeFile("daily.jsonl", incrementLine+formatDistinctLines(0, 20))
	f.requireRefusal(Resume, "in another run")
}
