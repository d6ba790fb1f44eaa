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
