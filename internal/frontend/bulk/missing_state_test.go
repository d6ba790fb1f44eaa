package bulk

import (
	"os"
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
