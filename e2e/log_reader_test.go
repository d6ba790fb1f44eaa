package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeIsNotKilledByTheLossOfItsLogReader(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	// The empty directory makes the node write an error.
	command := exec.CommandContext(t.Context(), binaryPath, "node", "run", t.TempDir())
	command.Stderr = writer
	require.EqualError(t, command.Run(), "exit status 1")
	require.NoError(t, writer.Close())
}
