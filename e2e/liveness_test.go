package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/internal/testing/load/workload"
)

// measureReplacement gives the proposer a fault, and makes calls until the ledger shows another proposer.
func measureReplacement(t *testing.T, faultKind string) time.Duration {
	n := startNetwork(t, "--epoch", "1h")
	networkClient, opened := n.openClient(client.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	faulty := n.getRuntime("kv").Proposer
	n.run("devnet", "fault", faulty, faultKind)
	// Until the node has read its fault, slow rounds could make it withdraw.
	time.Sleep(fault.ReloadInterval)
	startTime := time.Now()
	n.waitUntil("another seat is the proposer", func() bool {
		call := client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{"key":"k","delta":1}`)}
		_, err := networkClient.ExecuteCall(ctx, opened.GetDefaultAccountKey(), call)
		require.NoError(t, err)
		return n.getRuntime("kv").Proposer != faulty
	})
	t.Logf("elapsed=%v", time.Since(startTime))
	return time.Since(startTime)
}

// The lower bounds show which rule has acted. They hold on a machine of any speed.

func TestProposerOfEmptyRoundsIsReplaced(t *testing.T) {
	t.Parallel()
	require.Greater(t, measureReplacement(t, "empty-rounds"), 3*time.Second)
}

func TestProposerOnASlowLinkIsReplacedButNotAtOnce(t *testing.T) {
	t.Parallel()
	require.Greater(t, measureReplacement(t, "slow-link"), 10*time.Second)
}

func TestReserveSeatsContinueARuntimeWhosePrimariesAreAllKilled(t *testing.T) {
	t.Parallel()
	tracePath := writeTrace(t, 100, 8*time.Second, func(options *workload.Options) { options.RuntimeCount = 1 })
	n := startNetwork(t, "--trace", tracePath, "--compute-nodes", "8", "--epoch", "1h")
	runtime := n.getStatus().Runtimes[0]
	require.Len(t, runtime.Reserve, 3)
	load := n.startLoad(tracePath)
	n.waitForRounds(runtime.Name, 30)
	n.run(append([]string{"devnet", "kill"}, runtime.Primary...)...)
	load.finish()
	require.Contains(t, runtime.Backup, n.getRuntime(runtime.Name).Proposer)
}
