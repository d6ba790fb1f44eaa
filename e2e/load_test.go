package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitteesRotateUnderLoadWithoutLosingATransaction(t *testing.T) {
	t.Parallel()
	tracePath := writeTrace(t, 200, 12*time.Second)
	n := startNetwork(t, "--trace", tracePath, "--epoch", "1s")
	firstEpoch := n.getStatus().Epoch
	n.startLoad(tracePath).finish()
	require.Greater(t, n.getStatus().Epoch, firstEpoch)
}

// The checker replays every receipt from before the crash against the answers from after it.
func TestReceiptsStayTrueAfterEveryNodeIsKilledUnderLoad(t *testing.T) {
	t.Parallel()
	tracePath := writeTrace(t, 200, 10*time.Second)
	n := startNetwork(t, "--trace", tracePath, "--epoch", "3s")
	load := n.startLoad(tracePath)
	n.waitForRounds("claims", 20)
	n.run("devnet", "kill", "--all")
	require.Empty(t, listProcesses(t, n.getNodePath("")))
	n.run("devnet", "up", "--detach")
	load.finish()
	n.waitForEpochs(1)
}

func TestRollingRestartUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	tracePath := writeTrace(t, 200, 20*time.Second)
	n := startNetwork(t, "--trace", tracePath, "--epoch", "5s")
	load := n.startLoad(tracePath)
	n.waitForRounds("claims", 10)
	n.run("devnet", "restart", "--all")
	load.finish()
}

// An idle runtime has no stall timer, so only a handover can change its proposer.
func TestProposerHandsOverBeforeItShutsDown(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--epoch", "1h")
	proposer := n.getRuntime("kv").Proposer
	n.run("devnet", "stop", proposer)
	n.waitUntil("another member proposes", func() bool { return n.getRuntime("kv").Proposer != proposer })
}
