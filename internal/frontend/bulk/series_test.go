package bulk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestRepeatedFileKeepsItsSeries(t *testing.T) {
	const keyedLine = `{"method":"increment","args":{"key":"east","delta":1},"idempotency_key":"k"}` + "\n"
	for _, hasOwner := range []bool{true, false} {
		f := newFixture(t, mocknet.Options{})
		f.config.StateDirectory = filepath.Join(f.directory, "shared.state")
		f.writeFile("east.jsonl", keyedLine)
		eastPath := f.config.Path
		f.submitAll(Detect)
		if !hasOwner {
			f.removeNewestOwner()
		}
		f.writeFile("west.jsonl", incrementLine)
		f.submitAll(Detect)
		f.config.Path = eastPath
		f.requireExecutions(Detect, 0)
		f.writeFile("east.jsonl", keyedLine+incrementLine)
		f.requireRefusal(Resume, "submitted independently")
		f.writeFile("east.jsonl", keyedLine+formatDistinctLines(0, 1))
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
