package bulk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/maren-ledger/maren/internal/config/configfile"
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
	var status unix.Stat_t
	if unix.Stat(filepath.Join(statePath, markerFileName), &status) == nil && status.Atim.Sec == markerAccessUnixS {
		t.Skip("the file system records no access times")
	}
	require.NoError(t, os.RemoveAll(statePath))
	f.requireRefusal(Detect, "--state")
	f.requireExecutions(StartNew, 1)
}

func TestDeletionStartsARunIfTheHomeCannotLinkTheMarker(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", incrementLine)
	statePath := configfile.ResolveLinks(f.config.Path + ".state")
	homeLinkPath := fileIndex(f.config.IndexDirectory).listMarkerLinks(statePath)[0]
	require.NoError(t, os.MkdirAll(filepath.Join(homeLinkPath, "child"), 0o700))
	for range 2 {
		require.NoError(t, os.RemoveAll(statePath))
		f.requireExecutions(Detect, 1)
	}
	require.NoError(t, os.Rename(statePath, statePath+".archived"))
	f.requireRefusal(Detect, "--state")
}
