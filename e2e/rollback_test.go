package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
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
			isReported := n.hasLogged(validator, "no validator has supplied the blocks")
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
	countHaltedValidators := func() (count int) {
		for _, validator := range rollbackValidators {
			if n.hasLogged(validator, "validator halted") {
				count++
			}
		}
		return count
	}
	require.GreaterOrEqual(t, countHaltedValidators(), 3)
	n.runOnNodes("kill", rollbackValidators)
	n.runOnNodes("start", rollbackValidators)
	n.waitUntil("the validators halt again", func() bool { return countHaltedValidators() >= 3 })
	require.False(t, slices.ContainsFunc(rollbackValidators, n.isValidatorReady))
}

// startSecondChain restores validators and starts them while all other nodes are down.
func (n *network) startSecondChain(validators []string, restoreValidators func()) {
	n.run("devnet", "kill", "--all")
	restoreValidators()
	n.runOnNodes("start", validators)
	startTime, ledger := time.Now(), n.openLedgerClient()
	n.waitUntil("the second chain has a new block", func() bool {
		return verify.GetBlockTime(ledger.SurveyValidators(n.t.Context(), protocol.PublicKey{}).Latest).After(startTime)
	})
}

func (n *network) waitUntilValidatorsHalt(validators []string) {
	for _, validator := range validators {
		n.waitForLogLine(validator, "validator halted")
		require.False(n.t, n.isValidatorReady(validator))
	}
}

func TestIntactValidatorKeepsItsBlocksAndHaltsASecondChain(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	restored, intact := rollbackValidators[:3], rollbackValidators[3]
	restoreValidators := n.snapshotNodes(restored...)
	n.putValues("key", "value", 3)
	ledger := n.openLedgerClient()
	fetchHeight := func() uint64 {
		return ledger.SurveyValidators(t.Context(), protocol.PublicKey{}).Latest.GetHeader().GetHeight()
	}
	confirmedHeight := fetchHeight()
	n.waitUntil(intact+" has the confirmed rounds", func() bool {
		height, err := strconv.ParseUint(n.readMetricLine(intact, "maren_ledger_height"), 10, 64)
		return err == nil && height >= confirmedHeight
	})
	n.run("devnet", "stop", intact)
	firstChainHeight := fetchHeight()
	n.startSecondChain(restored, restoreValidators)
	n.waitUntil("the second chain is longer", func() bool { return fetchHeight() > firstChainHeight+1 })

	// A pending request makes the validator attempt a sync before it runs any other check.
	require.NoError(t, os.WriteFile(filepath.Join(n.getNodePath(intact), "data", "sync-requested"), nil, 0o600))
	n.run("devnet", "start", intact)
	n.waitUntilValidatorsHalt(rollbackValidators)
	require.Zero(t, n.countLogRecords(intact, "checkpoint sync started"))
}

func TestReportOfAnUnregisteredNodeHaltsASecondChain(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	restoreValidators := n.snapshotNodes(rollbackValidators...)
	n.putValues("key", "value", 3)
	ledger := n.openLedgerClient()
	evidence := ledger.LightClient().BuildBlockEvidence(ledger.SurveyValidators(t.Context(), protocol.PublicKey{}).Latest)
	n.startSecondChain(rollbackValidators, restoreValidators)

	t.Log("a forged block halts nothing, and its verification has a budget")
	connection, err := transport.Dial(ledger.GetRegistry().Nodes[rollbackValidators[0]].Registration, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	forged := proto.CloneOf(evidence)
	forged.Block.Header.Height += 1000
	_, err = ledgerclient.SendReport(t.Context(), connection, forged)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	forged.ConsensusKeys = make([][]byte, 8*protocol.MaxValidators)
	for range 10 {
		if _, err = ledgerclient.SendReport(t.Context(), connection, forged); status.Code(err) != codes.InvalidArgument {
			break
		}
	}
	require.ErrorContains(t, err, "max_report_keys_per_second")
	require.Zero(t, n.countLogRecords(rollbackValidators[0], "validator halted"))

	t.Log("the lost block halts the validators whose budget is intact")
	ledger.ReportBlockOnce(t.Context(), evidence, ledger.ListChangeBlocks)
	n.waitUntilValidatorsHalt(rollbackValidators[1:])
}

func TestValidatorsThatHaveAllSyncedHaltAtALostBlock(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	ledger := n.openLedgerClient()
	fetchEvidence := func() *pb.BlockEvidence {
		var latest *pb.SignedBlock
		n.waitUntil("a validator answers the survey", func() bool {
			latest = ledger.SurveyValidators(t.Context(), protocol.PublicKey{}).Latest
			return latest != nil
		})
		return ledger.LightClient().BuildBlockEvidence(latest)
	}
	common, nodes := fetchEvidence(), append([]string{"compute-0", "compute-1"}, rollbackValidators...)
	for _, validator := range rollbackValidators {
		// An empty validator then replays no block before its sync.
		n.changeSetting(validator, "retained_blocks", "32")
	}
	restoreNodes := n.snapshotNodes(nodes...)
	n.putValues("lost", "value", 3)
	lost := fetchEvidence()
	n.startSecondChain(nodes, restoreNodes)
	for _, name := range []string{"rounds-v1", "headers-v1"} {
		require.NoError(t, os.RemoveAll(filepath.Join(n.homePath, name)))
	}
	n.putValues("second", "value", 30)
	n.waitUntil("the second chain is longer", func() bool { return n.getStatus().Height > lost.Block.Header.Height+10 })
	n.syncValidators()

	require.Empty(t, ledger.ReportBlockOnce(t.Context(), common, ledger.ListChangeBlocks))
	for _, validator := range rollbackValidators {
		require.Positive(t, n.countLogRecords(validator, "checkpoint sync started"))
		require.Zero(t, n.countLogRecords(validator, "validator halted"))
	}
	// A report can time out on a loaded machine, and a node then repeats it too.
	n.waitUntil("the report halts a validator", func() bool {
		ledger.ReportBlockOnce(t.Context(), lost, ledger.ListChangeBlocks)
		return slices.ContainsFunc(rollbackValidators, func(name string) bool { return n.hasLogged(name, "validator halted") })
	})
	n.waitUntilValidatorsHalt(rollbackValidators)

	t.Log("a validator without a signed conflicting block refuses to be the source of a sync")
	connection, err := transport.Dial(ledger.GetRegistry().Nodes[rollbackValidators[0]].Registration, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	_, err = ledgerclient.SendReport(t.Context(), connection, lost)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
}
