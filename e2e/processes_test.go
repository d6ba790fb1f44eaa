package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
)

// listProcesses asks the operating system for the processes whose arguments contain path,
// other than those that the test started itself.
func listProcesses(t *testing.T, path string) []string {
	t.Helper()
	output, err := exec.Command("ps", "-A", "-ww", "-o", "ppid=", "-o", "args=").Output()
	require.NoError(t, err)
	return slices.DeleteFunc(strings.Split(string(output), "\n"), func(line string) bool {
		return !strings.Contains(line, path) || strings.Fields(line)[0] == strconv.Itoa(os.Getpid())
	})
}

func TestNoProcessOutlivesDevnetUp(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	startUntil := func(nodeCount int) *process {
		up := n.start("devnet", "up")
		n.waitUntil("nodes run", func() bool { return len(listProcesses(t, n.getNodePath(""))) >= nodeCount })
		return up
	}

	t.Log("Ctrl-C during the start")
	up := startUntil(1)
	require.NoError(t, up.Process.Signal(syscall.SIGINT))
	up.wait()
	require.Empty(t, listProcesses(t, n.homePath))

	t.Log("Ctrl-C with a paused node")
	up = startUntil(10)
	n.waitUntil("the first round", func() bool { return n.getRuntime("kv").Round > 0 })
	n.run("devnet", "pause", "compute-0")
	require.NoError(t, up.Process.Signal(syscall.SIGINT))
	up.wait()
	require.Empty(t, listProcesses(t, n.homePath))

	t.Log("SIGKILL of the command")
	up = startUntil(10)
	require.NoError(t, up.Process.Kill())
	up.wait()
	n.waitUntil("every process has exited", func() bool { return len(listProcesses(t, n.homePath)) == 0 })

	t.Log("a port that is in use")
	config, err := nodedir.ReadConfig(n.getNodePath("compute-3"))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", config.ListenAddress)
	require.NoError(t, err)
	output := n.runFailing(1, "devnet", "up", "--detach")
	require.NoError(t, listener.Close())
	require.Contains(t, output, "node=compute-3 is not running")
	require.Contains(t, output, "address already in use")
	require.Empty(t, listProcesses(t, n.homePath))
}

func TestDemoLeavesNothingBehind(t *testing.T) {
	n, temporaryPath := newNetwork(t), filepath.Join(t.TempDir(), "tmp")
	require.NoError(t, os.Mkdir(temporaryPath, 0o700))
	t.Setenv("TMPDIR", temporaryPath)
	require.Contains(t, n.run("demo"), `"payer_balance":58000`)
	require.Empty(t, listProcesses(t, temporaryPath))
	entries, err := os.ReadDir(temporaryPath)
	require.NoError(t, err)
	require.Empty(t, entries)
}
