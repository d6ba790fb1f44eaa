package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/internal/testing/load/workload"
)

// referenceRuntime is a runtime with 7+5 members among 25 hosts. No election falls into a test.
type referenceRuntime struct {
	*network
	client.RuntimeStatus
	tracePath string
}

func startReferenceRuntime(t *testing.T) referenceRuntime {
	tracePath := writeTrace(t, 20, 5*time.Second, func(options *workload.Options) { options.RuntimeCount = 1 })
	n := startNetwork(t, "--trace", tracePath, "--compute-nodes", "25", "--committee", "7+5", "--epoch", "24h")
	runtime := n.getStatus().Runtimes[0]
	require.Len(t, runtime.Reserve, 13)
	return referenceRuntime{network: n, RuntimeStatus: runtime, tracePath: tracePath}
}

func (r referenceRuntime) setFault(kind fault.Kind, nodes []string) {
	for _, node := range nodes {
		r.run("devnet", "fault", node, string(kind))
	}
	time.Sleep(fault.ReloadInterval)
}

// openCaller returns a function that makes one call and waits for its outcome.
func (r referenceRuntime) openCaller() (makeCall func()) {
	networkClient, opened := r.openClient(client.Options{})
	return func() {
		// An application error is a finalized outcome too.
		call := client.Call{Runtime: r.Name, Method: "unknown", Args: []byte("{}")}
		_, err := networkClient.ExecuteCall(r.t.Context(), opened.GetDefaultAccountKey(), call)
		require.NoError(r.t, err)
	}
}

// countExecutingNodes makes a few calls, and returns how many hosts have executed a round meanwhile.
func (r referenceRuntime) countExecutingNodes(makeCall func()) (nodeCount int) {
	series := fmt.Sprintf(`maren_runtime_stage_duration_seconds_count{runtime=%q,stage="execute"}`, r.Name)
	countsBefore := map[string]string{}
	for _, node := range r.Nodes {
		countsBefore[node] = r.readMetricLine(node, series)
	}
	for range 3 {
		makeCall()
	}
	for _, node := range r.Nodes {
		if r.readMetricLine(node, series) != countsBefore[node] {
			nodeCount++
		}
	}
	return nodeCount
}

func (r referenceRuntime) requireConvicted(expected []string) {
	r.waitUntil("every wrong voter is convicted", func() bool { return len(r.getStatus().Convicted) >= len(expected) })
	require.ElementsMatch(r.t, expected, r.getStatus().Convicted)
}

func TestRuntimeOutlastsTenHostsAndThenExecutesOnThePrimariesAgain(t *testing.T) {
	t.Parallel()
	r := startReferenceRuntime(t)
	load := r.startLoad(r.tracePath)
	r.waitForRounds(r.Name, 30)
	killed := slices.Concat(r.Primary, r.Backup[:3])
	r.run(append([]string{"devnet", "kill"}, killed...)...)
	load.finish()
	// On a slow machine, the load can end before the nodes do.
	makeCall := r.openCaller()
	makeCall()
	require.Contains(t, r.Backup[3:], r.getRuntime(r.Name).Proposer)

	r.run(append([]string{"devnet", "start"}, killed...)...)
	r.run(append([]string{"devnet", "ready"}, killed...)...)
	r.waitUntil("only the primaries and the proposer execute a round", func() bool {
		nodeCount, proposer := r.countExecutingNodes(makeCall), r.getRuntime(r.Name).Proposer
		// A backup's vote replaces no primary's under the margin quorum. It keeps the role unless it withdraws.
		if slices.Contains(r.Primary, proposer) {
			return nodeCount == len(r.Primary)
		}
		return nodeCount == len(r.Primary)+1
	})
}

func TestReserveSeatsConvictSixWrongVoters(t *testing.T) {
	t.Parallel()
	r := startReferenceRuntime(t)
	wrongVoters := r.Primary[1:]
	r.setFault(fault.WrongRoot, wrongVoters)
	r.startLoad(r.tracePath).finish(wrongVoters...)
	r.requireConvicted(wrongVoters)
}

// Fourteen seats are one short of a quorum, and so are the six members among them. The eleven others are
// no quorum either, so the runtime waits.
func TestFourteenColludersFinalizeNothing(t *testing.T) {
	t.Parallel()
	r := startReferenceRuntime(t)
	colluders := slices.Concat(r.Primary[1:], r.Reserve[:8])
	r.setFault(fault.WrongRoot, colluders)
	r.startLoad(r.tracePath)
	for _, node := range colluders {
		r.waitUntil(node+" has voted for a wrong root", func() bool {
			kind, err := fault.TakeDeviation(r.getNodePath(node))
			require.NoError(t, err)
			return kind == fault.WrongRoot
		})
	}
	firstHeight := r.getStatus().Height
	r.waitUntil("the validators have had their commitments", func() bool { return r.getStatus().Height >= firstHeight+3 })
	stalledRound := r.getRuntime(r.Name).Round

	// An honest host halts if a finalized round contradicts its execution.
	for _, node := range slices.Concat(r.Primary[:1], r.Backup) {
		r.waitUntil(node+" has applied the last round", func() bool {
			return r.readMetricLine(node, fmt.Sprintf("maren_runtime_applied_round{runtime=%q}", r.Name)) == fmt.Sprint(stalledRound)
		})
		require.Equal(t, "0", r.readMetricLine(node, fmt.Sprintf("maren_runtime_halted{runtime=%q}", r.Name)))
	}
	require.Empty(t, r.getStatus().Convicted)

	// Four colluders that turn honest complete the quorum, whose round is the evidence.
	r.setFault(fault.None, r.Reserve[:4])
	r.waitUntil("a round is finalized", func() bool { return r.getRuntime(r.Name).Round > stalledRound })
	r.waitUntil("a colluder is convicted", func() bool { return len(r.getStatus().Convicted) > 0 })
	require.Subset(t, colluders, r.getStatus().Convicted)
}
