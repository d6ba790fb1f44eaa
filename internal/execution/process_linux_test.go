package execution

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConfinedProcessOpensNoFileOrSocket(t *testing.T) {
	const directoryVariable = "MAREN_TEST_CONFINED_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		require.NoError(t, confineProcess())
		_, err := os.ReadDir(directory)
		require.ErrorIs(t, err, syscall.EPERM)
		_, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
		require.ErrorIs(t, err, syscall.EPERM)
		syscall.Exit(0) // A coverage build would go on to write files.
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	child.Env = []string{directoryVariable + "=" + t.TempDir()}
	output, err := child.CombinedOutput()
	require.NoError(t, err, string(output))
}
