package configfile

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

// checkOutputIsUnnamed reports output that has a name during the write, and so stays when the writer is killed.
func checkOutputIsUnnamed(t *testing.T, writeStream func(string, os.FileMode, func(io.Writer) error) error) (violation error) {
	directory := t.TempDir()
	require.NoError(t, writeStream(filepath.Join(directory, "export.jsonl"), SecretMode, func(output io.Writer) error {
		_, err := io.WriteString(output, "rows")
		require.NoError(t, err)
		entries, err := os.ReadDir(directory)
		for _, entry := range entries {
			if content, _ := os.ReadFile(filepath.Join(directory, entry.Name())); len(content) > 0 {
				violation = fmt.Errorf("file=%s holds incomplete output", entry.Name())
			}
		}
		return err
	}))
	requireOnlyFile(t, filepath.Join(directory, "export.jsonl"), "rows")
	return violation
}

func TestInterruptedOutputHasNoName(t *testing.T) {
	probe := createUnnamedFile(t.TempDir(), SecretMode)
	if probe == nil {
		t.Skip("the file system lacks O_TMPFILE")
	}
	require.NoError(t, probe.Close())
	require.NoError(t, checkOutputIsUnnamed(t, WriteStream))
}

// WriteStream does this on a system without O_TMPFILE.
func TestOpenBugInterruptedOutputHasAName(t *testing.T) {
	violation := checkOutputIsUnnamed(t, func(path string, mode os.FileMode, produce func(io.Writer) error) error {
		return replaceFile(path, mode, syscall.LOCK_EX|syscall.LOCK_NB, produce)
	})
	knownbug.ExpectFailure(t, "K25", "holds incomplete output", violation)
}
