package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func (n *network) requireEqualFiles(expectedName, actualName string) {
	n.t.Helper()
	expected, err := os.ReadFile(filepath.Join(n.workingDirectory, expectedName))
	require.NoError(n.t, err)
	require.NotEmpty(n.t, expected)
	actual, err := os.ReadFile(filepath.Join(n.workingDirectory, actualName))
	require.NoError(n.t, err)
	require.Equal(n.t, string(expected), string(actual))
}

func TestBackupRestoresTheModuleAndExportsOffline(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "1", "--committee", "1+0", "--engine", "wasm", "--epoch", "1h")
	nodePath := n.getNodePath("compute-0")
	n.putValues("key", "value", 3)
	n.run("export", "kv", "--output", "online.jsonl")
	n.writeLatestBackup("compute-0", "kv.backup")

	n.run("devnet", "wipe", "compute-0")
	require.NoError(t, os.RemoveAll(filepath.Join(nodePath, "modules")))
	require.Contains(t, n.run("runtime", "restore", "kv.backup", "--node-directory", nodePath), "module_count=1")
	n.run("devnet", "start", "compute-0")
	n.putValues("later", "value", 1)

	n.run("devnet", "down")
	require.Contains(t, n.run("runtime", "backup", "kv", "--offline", "--node-directory", nodePath, "--output", "stopped.backup"), "module_count=1")
	n.run("runtime", "export-backup", "kv.backup", "--genesis", n.getGenesisPath(), "--output", "offline.jsonl", "--modules", "modules")
	n.requireEqualFiles("online.jsonl", "offline.jsonl")
	modules, err := os.ReadDir(filepath.Join(n.workingDirectory, "modules"))
	require.NoError(t, err)
	require.Len(t, modules, 1)
	require.Contains(t, n.runFailing(1, "runtime", "export-backup", "kv.backup", "--output", "./kv.backup"), "other than the backup")
}
