package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

var rollbackValidators = []string{"validator-0", "validator-1", "validator-2", "validator-3"}

// snapshotNodes copies the data of nodes, and returns a function that kills them and restores that copy.
func (n *network) snapshotNodes(nodes ...string) (restoreNodes func()) {
	snapshotPath := n.t.TempDir()
	getDataPath := func(node string) string { return filepath.Join(n.getNodePath(node), "data") }
	n.runOnNodes("stop", nodes)
	for _, node := range nodes {
		require.NoError(n.t, os.CopyFS(filepath.Join(snapshotPath, node), os.DirFS(getDataPath(node))))
	}
	n.runOnNodes("start", nodes)
	return func() {
		n.runOnNodes("kill", nodes)
		for _, node := range nodes {
			require.NoError(n.t, os.RemoveAll(getDataPath(node)))
			require.NoError(n.t, os.CopyFS(getDataPath(node), os.DirFS(filepath.Join(snapshotPath, node))))
		}
	}
}

func TestRestoredValidatorsSignNothingBelowAComputeNodesBlock(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	restoreValidators := n.snapshotNodes(rollbackValidators...)
	n.putValues("key", "value", 3)
	n.run("devnet", "kill", "--all")
	restoreValidators()

	n.run("devnet", "start", "compute-0", "compute-1")
	startTime := time.Now()
	n.runOnNodes("start", rollbackValidators)
	ledger := n.openLedgerClient()
	for _, validator := range rollbackValidators {
		n.waitUntil(validator+" reports the rollback", func() bool {
			isReported := n.countLogRecords(validator, "no validator has supplied the blocks") > 0
			latest := ledger.SurveyValidators(t.Context(), protocol.PublicKey{}).Latest
			require.True(t, verify.GetBlockTime(latest).Before(startTime), "the validators have signed a second chain")
			return isReported
		})
		require.False(t, n.isValidatorReady(validator))
	}
}

func TestComputeNodesStopOnASecondChain(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+1", "--epoch", "1h")
	restoreValidators := n.snapshotNodes(rollbackValidators...)
	n.putValues("key", "value", 40)

	// All validators return to their snapshots while no compute node answers, so none can notice.
	const running, restarted = "compute-0", "compute-1"
	n.run("devnet", "stop", restarted, "compute-2", "compute-3")
	n.run("devnet", "pause", running)
	restoreValidators()
	n.runOnNodes("start", rollbackValidators)
	for _, validator := range rollbackValidators {
		n.waitUntil(validator+" extends the second chain", func() bool { return n.isValidatorReady(validator) })
	}
	startTime, ledger := time.Now(), n.openLedgerClient()
	n.waitUntil("the second chain has a new block", func() bool {
		return verify.GetBlockTime(ledger.SurveyValidators(t.Context(), protocol.PublicKey{}).Latest).After(startTime)
	})

	n.run("devnet", "resume", running)
	// The node may stop before the command sees it listen.
	n.start("devnet", "start", restarted).wait()
	for _, name := range []string{running, restarted} {
		n.waitUntil(name+" stops", func() bool {
			isRunning, err := devnet.Node{Name: name, Path: n.getNodePath(name)}.IsRunning()
			return !isRunning && err == nil
		})
		require.Positive(t, n.countLogRecords(name, "the validators' chain contradicts this node's proofs"))
	}

	t.Log("the validators halt, also after a restart without any compute node")
	countHaltedValidators := func(minRecordCount int) (count int) {
		for _, validator := range rollbackValidators {
			if n.countLogRecords(validator, "validator halted") >= minRecordCount {
				count++
			}
		}
		return count
	}
	require.GreaterOrEqual(t, countHaltedValidators(1), 3)
	n.runOnNodes("kill", rollbackValidators)
	n.runOnNodes("start", rollbackValidators)
	n.waitUntil("the validators halt again", func() bool { return countHaltedValidators(2) >= 3 })
	require.False(t, slices.ContainsFunc(rollbackValidators, n.isValidatorReady))
}
