package execution

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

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

func TestCompilingGuestExitsWithItsNode(t *testing.T) {
	const directoryVariable = "MAREN_TEST_CACHE_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		code, err := io.ReadAll(os.Stdin)
		require.NoError(t, err)
		startModule(t, code, 2, directory)
		return
	}
	code, err := buildHostileModule(t)
	require.NoError(t, err)
	// The compilation blocks while it reads this cache entry.
	directory := t.TempDir()
	entryPath := filepath.Join(directory, "version", strings.Repeat("0", 64))
	require.NoError(t, os.Mkdir(filepath.Dir(entryPath), 0o700))
	require.NoError(t, syscall.Mkfifo(entryPath, 0o600))

	node := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	node.Env, node.Stdin = []string{directoryVariable + "=" + directory, "TMPDIR=" + t.TempDir()}, bytes.NewReader(code)
	stderr, err := node.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, node.Start())
	var entry *os.File
	require.Eventually(t, func() bool {
		entry, _ = os.OpenFile(entryPath, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails without a reader.
		return entry != nil
	}, 2*time.Minute, 10*time.Millisecond)
	defer func() { require.NoError(t, entry.Close()) }()

	require.NoError(t, node.Process.Kill())
	require.NoError(t, stderr.(*os.File).SetReadDeadline(time.Now().Add(30*time.Second)))
	_, err = io.ReadAll(stderr)
	require.NoError(t, err, "the guest still holds the node's stderr")
	require.ErrorContains(t, node.Wait(), "killed")
}
