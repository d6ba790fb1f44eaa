package configfile

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

// A file that has a name during the write stays when the writer is killed.
func TestOpenBugInterruptedOutputHasAName(t *testing.T) {
	directory := t.TempDir()
	var violation error
	require.NoError(t, WriteStream(filepath.Join(directory, "export.jsonl"), SecretMode, func(output io.Writer) error {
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
	knownbug.ExpectFailure(t, "K25", "holds incomplete output", violation)
}
