package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/workload"
	"github.com/maren-ledger/maren/internal/timeline"
)

func TestStageReportShowsTheTakeoverFromAKilledProposer(t *testing.T) {
	t.Parallel()
	tracePath := writeTrace(t, 100, 8*time.Second, func(options *workload.Options) { options.RuntimeCount = 1 })
	n := startNetwork(t, "--trace", tracePath, "--epoch", "1h")
	var nodes []struct {
		DebugAddress string `json:"debug_address"`
	}
	n.runJSON(&nodes, "devnet", "nodes")
	arguments := []string{"node", "stages", "--window", "1s", "--slowest", "100"}
	for _, node := range nodes {
		arguments = append(arguments, node.DebugAddress)
	}
	runtime := n.getStatus().Runtimes[0].Name
	load := n.startLoad(tracePath)
	n.waitForRounds(runtime, 20)
	n.run("devnet", "kill", n.getRuntime(runtime).Proposer)
	load.finish()

	var report timeline.Report
	n.runJSON(&report, arguments...)
	require.Len(t, report.Blocks, 5)
	require.Len(t, report.Runtimes[0].Stages, 5)
	for _, summary := range slices.Concat(report.Blocks, report.Runtimes[0].Stages) {
		require.Positive(t, summary.MeanMs, "stage=%s", summary.Stage)
	}
	require.Positive(t, report.Runtimes[0].IncompleteRoundCount)
	var events []string
	for _, window := range report.Runtimes[0].Windows {
		events = append(events, window.Events...)
	}
	require.Subset(t, events, []string{timeline.EventTakeover, "takeover-attempted"})
}
