package bulk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestPathThatLeavesALinkedDirectoryNamesTheSameFile(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("calls.jsonl", incrementLine)
	realPath, linkPath := f.config.Path, filepath.Join(t.TempDir(), "latest")
	require.NoError(t, os.Mkdir(filepath.Join(f.directory, "day1"), 0o700))
	require.NoError(t, os.Symlink(filepath.Join(f.directory, "day1"), linkPath))
	f.config.Path = linkPath + "/../calls.jsonl"
	f.requireExecutions(StartNew, 1)
	require.DirExists(t, realPath+".state")

	f.config.Path = realPath
	require.Error(t, f.submitFile(t.Context(), StartNew, func(Result) error { return nil }))
	f.requireExecutions(Detect, 0)
}

func TestRunWithItsStateBesideALinkIsNotStartedAgain(t *testing.T) {
	for name, stateName := range map[string]string{"default state directory": "", "named state directory": "calls.jsonl.state"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, mocknet.Options{})
			f.writeFile("calls.jsonl", incrementLine)
			linkPath := filepath.Join(t.TempDir(), "latest")
			require.NoError(t, os.Mkdir(filepath.Join(f.directory, "day1"), 0o700))
			require.NoError(t, os.Symlink(filepath.Join(f.directory, "day1"), linkPath))
			f.config.Path = linkPath + "/../calls.jsonl"
			// Release 50018ec selects this directory.
			f.config.StateDirectory = filepath.Clean(f.config.Path + ".state")
			f.requireExecutions(StartNew, 1)

			f.config.StateDirectory = ""
			if stateName != "" {
				f.config.StateDirectory = linkPath + "/../" + stateName
			}
			require.ErrorIs(t, f.submitFile(t.Context(), StartNew, func(Result) error { return nil }), ErrAmbiguousFile)
			f.requireExecutions(Detect, 0)
			f.requireExecutions(Resume, 0)
		})
	}
}
