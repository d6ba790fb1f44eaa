package bulk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

const eastKeyedLine = `{"method":"increment","args":{"key":"east","delta":1},"idempotency_key":"k"}` + "\n"

func TestRepeatedFileKeepsItsSeries(t *testing.T) {
	for _, hasOwner := range []bool{true, false} {
		f := newFixture(t, mocknet.Options{})
		f.config.StateDirectory = filepath.Join(f.directory, "shared.state")
		f.writeFile("east.jsonl", eastKeyedLine)
		eastPath := f.config.Path
		f.submitAll(Detect)
		if !hasOwner {
			f.removeNewestOwner()
		}
		f.writeFile("west.jsonl", incrementLine)
		f.submitAll(Detect)
		f.config.Path = eastPath
		f.requireExecutions(Detect, 0)
		f.writeFile("east.jsonl", eastKeyedLine+incrementLine)
		f.requireRefusal(Resume, "submitted independently")
		f.writeFile("east.jsonl", eastKeyedLine+formatDistinctLines(0, 1))
		f.requireExecutions(Resume, 1)
	}
}

func TestEntryWithoutAnOwnerIsFoundFromAnyWorkingDirectory(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.recordWithoutOwner("daily.jsonl", 0, 3, 3)
	f.recordWithoutOwner("daily.jsonl", 3, 3, 3)
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("daily.jsonl", nil, 0o600))
	f.writeFile("daily.jsonl", formatDistinctLines(2, 6))
	f.requireRefusal(Resume, "submitted independently")
}

func TestFileTakesNoOutcomeOfAnEntryThatMayNameAnotherFile(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	t.Chdir(f.directory)
	require.NoError(t, os.Mkdir("east", 0o700))
	f.config.StateDirectory = filepath.Join(f.directory, "shared.state")
	for index, name := range []string{"east/daily.jsonl", "daily.jsonl"} {
		f.writeFile(name, formatDistinctLines(index, index+1))
		f.submitAll(Detect)
		f.removeNewestOwner()
	}
	f.writeFile("east/daily.jsonl", formatDistinctLines(1, 3))
	f.requireRefusal(Resume, "submitted independently")
}

func TestRenamedKeyedFileJoinsNoUnrelatedSeries(t *testing.T) {
	for _, hasOwner := range []bool{true, false} {
		f := newFixture(t, mocknet.Options{})
		f.config.StateDirectory = filepath.Join(f.directory, "shared.state")
		f.writeFile("east.jsonl", eastKeyedLine)
		f.submitAll(Detect)
		if !hasOwner {
			f.removeNewestOwner()
		}
		f.writeFile("west.jsonl", incrementLine)
		f.submitAll(Detect)
		f.writeFile("renamed.jsonl", eastKeyedLine+formatDistinctLines(0, 1))
		f.requireExecutions(Resume, 1)
		f.writeFile("renamed.jsonl", eastKeyedLine+formatDistinctLines(0, 1)+incrementLine)
		f.requireRefusal(Resume, "submitted independently")
	}
}

func TestSharedKeyedLineRelatesNoFiles(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.config.StateDirectory = filepath.Join(f.directory, "shared.state")
	f.writeFile("east.jsonl", eastKeyedLine)
	f.submitAll(Detect)
	f.writeFile("west.jsonl", eastKeyedLine+incrementLine)
	f.submitAll(Detect)
	f.writeFile("renamed.jsonl", eastKeyedLine)
	f.requireExecutions(Resume, 0)
	f.writeFile("renamed.jsonl", eastKeyedLine+incrementLine)
	f.requireRefusal(Resume, "submitted independently")
}

func TestOpenBugCorrectedCopyOfAKeyedFileCannotReplaceIt(t *testing.T) {
	replaceFile := func(firstLine string) error {
		f := newFixture(t, mocknet.Options{})
		f.config.StateDirectory = filepath.Join(f.directory, "job.state")
		f.writeFile("job.jsonl", firstLine)
		f.submitAll(Detect)
		f.writeFile("corrected.jsonl", firstLine+incrementLine)
		f.requireExecutions(Resume, 1)
		f.writeFile("job.jsonl", firstLine+incrementLine)
		err := f.submitFile(t.Context(), Resume, func(Result) error { return nil })
		f.writeFile("corrected.jsonl", firstLine+incrementLine)
		f.requireExecutions(Resume, 0)
		return err
	}
	require.NoError(t, replaceFile(formatDistinctLines(0, 1)))
	knownbug.ExpectFailure(t, "verify-final-1", "submitted independently", replaceFile(eastKeyedLine))
}
