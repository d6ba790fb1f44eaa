package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
)

func TestNodeUpdateKeepsTheAddressesOfAPendingRotation(t *testing.T) {
	t.Parallel()
	m := createCooperative(t, time.Hour).members[0]
	const name, address, consensusAddress = "north-validator", "127.0.0.2:11000", "127.0.0.2:11001"
	m.updateNode(name, "--rotate", "consensus", "--address", address, "--consensus-address", consensusAddress)
	request := m.run("node", "update", m.getNodePath(name), "--rotate", "beacon")
	require.Contains(t, request, address)
	require.Contains(t, request, consensusAddress)
}

func TestRotationReusesNoStagedKey(t *testing.T) {
	t.Parallel()
	m := createCooperative(t, time.Hour).members[0]
	nodePath := m.getNodePath("north-validator")
	m.run("node", "update", nodePath, "--rotate", "node")
	require.Contains(t, m.runFailing(1, "node", "update", nodePath, "--rotate", "beacon,node"), "node.key.next is left from an earlier rotation")
	require.Equal(t, []string{"node"}, nodedir.ListStagedKeys(nodePath))
}

func TestNodeInitRefusesAnAddressThatNobodyCanDial(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for _, address := range []string{"0.0.0.0:11000", "[::]:11000", "127.0.0.1:0", "0:11000", "00.0.0.0:11000", "255.255.255.255:11000", "224.0.0.1:11000"} {
		output := n.runFailing(1, "node", "init", "node", "--name", "compute", "--operator", "north", "--chain-id", "test", "--address", address)
		require.Contains(t, output, "cannot be dialed")
	}
}

func TestCommandsLeaveNoFileThatTheNodesUserCannotRead(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	nodePath := n.getNodePath("compute")
	n.run("node", "init", nodePath, "--name", "compute", "--operator", "north", "--chain-id", "test", "--address", "127.0.0.1:11000")
	// Only root can give a file away, and any other user can link to one of root's.
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(nodePath, 1, 1))
	} else {
		require.NoError(t, os.Symlink("/", nodedir.GetLockPath(nodePath)))
	}
	require.Contains(t, n.runFailing(1, "node", "update", nodePath, "--rotate", "node"), "sudo -u")
	require.Empty(t, nodedir.ListStagedKeys(nodePath))
	require.Contains(t, n.runFailing(1, "runtime", "restore", os.DevNull, "--node-directory", nodePath), "sudo -u")
}
