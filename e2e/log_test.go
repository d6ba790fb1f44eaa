package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/devnet"
)

// logOffsets maps the path of a node's log to its size before the latest command that started the node.
var logOffsets sync.Map

// recordLogOffsets must precede each command, because all starts of a node append to one file.
func (n *network) recordLogOffsets(arguments []string) {
	if len(arguments) < 2 || arguments[0] != "devnet" || !slices.Contains([]string{"up", "start", "restart"}, arguments[1]) {
		return
	}
	paths, _ := filepath.Glob(n.getNodePath("*"))
	for _, path := range paths {
		node := devnet.Node{Name: filepath.Base(path), Path: path}
		if arguments[1] != "up" && !slices.Contains(arguments, "--all") && !slices.Contains(arguments, node.Name) {
			continue
		}
		info, err := os.Stat(node.GetLogPath())
		if err != nil {
			require.ErrorIs(n.t, err, fs.ErrNotExist)
			continue
		}
		isRunning, err := node.IsRunning()
		require.NoError(n.t, err)
		if !isRunning || arguments[1] == "restart" {
			logOffsets.Store(node.GetLogPath(), int(info.Size()))
		}
	}
}

func (n *network) getLogPath(node string) string {
	return devnet.Node{Path: n.getNodePath(node)}.GetLogPath()
}

// readLog returns the lines of all starts. A wait must use hasLogged instead.
func (n *network) readLog(node string) string {
	n.t.Helper()
	log, err := os.ReadFile(n.getLogPath(node))
	require.NoError(n.t, err)
	return string(log)
}

// countLogRecords counts in all starts. A wait must use hasLogged instead.
func (n *network) countLogRecords(node, text string) int {
	n.t.Helper()
	return strings.Count(n.readLog(node), text)
}

// readCurrentLog returns the lines of the node's latest start.
func (n *network) readCurrentLog(node string) string {
	n.t.Helper()
	log := n.readLog(node)
	if offset, found := logOffsets.Load(n.getLogPath(node)); found {
		// After a restart, the last lines of the previous process follow the offset.
		_, log, _ = strings.Cut(log[offset.(int):], "node starting")
	}
	return log
}

// hasLogged ignores the node's earlier starts.
func (n *network) hasLogged(node, text string) bool {
	n.t.Helper()
	return strings.Contains(n.readCurrentLog(node), text)
}

func (n *network) waitForLogLine(node, text string) {
	n.t.Helper()
	n.waitUntil(node+" logs "+text, func() bool { return n.hasLogged(node, text) })
}

func TestWaitsSeeOnlyTheLogOfTheLatestStart(t *testing.T) {
	t.Parallel()
	const node, stopLine = "compute-0", `msg="node stopped"`
	n := startSmallNetwork(t)
	for index, command := range [][]string{{"start", node}, {"start", "--all"}, {"up", "--detach"}} {
		n.run("devnet", "stop", node)
		n.run("devnet", "start", "compute-1")
		require.True(t, n.hasLogged(node, stopLine))
		n.run(append([]string{"devnet"}, command...)...)
		require.False(t, n.hasLogged(node, stopLine))
		require.Equal(t, index+1, n.countLogRecords(node, stopLine))
	}
	n.run("devnet", "restart", node)
	require.False(t, n.hasLogged(node, stopLine))
	n.waitForLogLine(node, "msg=serving")
	n.run("devnet", "start", "--all")
	require.True(t, n.hasLogged(node, "msg=serving"), "a command that starts nothing keeps the offset")
}
