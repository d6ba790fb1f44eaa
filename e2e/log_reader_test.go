package e2e

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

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

// startWithFullLogPipe runs a command whose standard error accepts nothing until the returned end is read.
func (n *network) startWithFullLogPipe(arguments ...string) (*exec.Cmd, *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = reader.Close() })
	// Only the deadline ends a write that exceeds the pipe's capacity.
	for writtenBytes, isFull := 0, false; !isFull; {
		require.NoError(n.t, writer.SetWriteDeadline(time.Now().Add(pollInterval)))
		count, err := writer.Write(make([]byte, 1<<20))
		require.ErrorIs(n.t, err, os.ErrDeadlineExceeded)
		writtenBytes += count
		isFull = count == 0 && writtenBytes > 0
	}
	ctx, cancel := context.WithTimeout(n.t.Context(), waitTimeout)
	n.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Stderr = writer
	require.NoError(n.t, command.Start())
	require.NoError(n.t, writer.Close())
	return command, reader
}

func TestNodesWorkAndStopWhileTheirLogPipesAreFull(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	n.run("devnet", "stop", "validator-0", "validator-1", "compute-0")
	// Without validator-1, every block needs the vote of validator-0.
	validator, _ := n.startWithFullLogPipe("node", "run", n.getNodePath("validator-0"))
	host, hostLog := n.startWithFullLogPipe("node", "run", n.getNodePath("compute-0"))
	n.waitUntil("both nodes are ready", func() bool { return n.isValidatorReady("validator-0") && n.isValidatorReady("compute-0") })
	n.putValues("key", "value", 3)

	require.NoError(t, validator.Process.Signal(syscall.SIGTERM))
	require.NoError(t, validator.Wait())

	// A reader that returns gets the queued lines, and the last ones too.
	lines := bufio.NewReader(hostLog)
	firstLine, err := lines.ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, firstLine, `msg="node starting"`)
	require.NoError(t, host.Process.Signal(syscall.SIGTERM))
	rest, _ := lines.ReadString(0) // It reads to the end.
	require.Contains(t, rest, `msg="node stopped"`)
	require.NoError(t, host.Wait())
}

func TestFailingNodeExitsWhileItsLogPipeIsFull(t *testing.T) {
	t.Parallel()
	command, _ := newNetwork(t).startWithFullLogPipe("node", "run", t.TempDir())
	require.EqualError(t, command.Wait(), "exit status 1")
}
