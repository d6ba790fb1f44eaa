package e2e

import (
	"slices"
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
	load := n.startLoad(tracePath, "--permanent-key-share", "0.5", "--repeated-key-share", "0.1")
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

// An idle runtime has no stall timer, so only a handover can start a takeover. That must make no round before
// the next transaction, or the backup of an idle runtime would be outdated.
func TestProposerHandsOverBeforeItShutsDown(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--epoch", "1h")
	initial := n.getRuntime("kv")
	n.waitUntil("the rounds of the start have ended", func() bool {
		previous := initial
		time.Sleep(time.Second)
		initial = n.getRuntime("kv")
		return initial.Round == previous.Round
	})
	members := slices.DeleteFunc(slices.Concat(initial.Primary, initial.Backup), func(node string) bool { return node == initial.Proposer })
	readAttemptCount := func(node string) string {
		return n.readMetricLine(node, `maren_runtime_round_events_total{event="takeover-attempted",runtime="kv"}`)
	}
	attemptCounts := map[string]string{}
	for _, node := range members {
		attemptCounts[node] = readAttemptCount(node)
	}
	n.run("devnet", "stop", initial.Proposer)
	for _, node := range members {
		n.waitUntil(node+" has its turn", func() bool { return readAttemptCount(node) != attemptCounts[node] })
		attemptCounts[node] = readAttemptCount(node)
	}
	require.Equal(t, initial.Round, n.getRuntime("kv").Round)
	n.run("tx", "kv", "put", `{"key":"k","value":1}`)
	var successor string
	n.waitUntil("another member proposes", func() bool {
		successor = n.getRuntime("kv").Proposer
		return successor != initial.Proposer
	})
	// A takeover that a stall timer had started would count as a further attempt.
	require.Contains(t, members, successor)
	require.Equal(t, attemptCounts[successor], readAttemptCount(successor), "successor=%s", successor)
}
