package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/checker"
	"github.com/maren-ledger/maren/internal/testing/load/report"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/testing/load/workload"
)

// writeTrace writes a trace over the four default runtimes, for "devnet up --trace" and startLoad.
// Each of adjustments may change the generator's options.
func writeTrace(t *testing.T, rate float64, duration time.Duration, adjustments ...func(*workload.Options)) (path string) {
	t.Helper()
	options := workload.DefaultOptions()
	options.Rate, options.Duration = rate, duration
	for _, adjust := range adjustments {
		adjust(&options)
	}
	var trace bytes.Buffer
	require.NoError(t, workload.GenerateTrace(&trace, options))
	path = filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, os.WriteFile(path, trace.Bytes(), 0o600))
	return path
}

// loadRun is a "maren load" in the background.
type loadRun struct {
	t                      *testing.T
	process                *process
	tracePath, historyPath string
	// earlierHistoryPaths holds the phases that this run omits.
	earlierHistoryPaths []string
}

// startLoad returns at once; waitForRounds shows that the load has begun.
func (n *network) startLoad(tracePath string, flags ...string) *loadRun {
	n.t.Helper()
	historyPath := filepath.Join(n.t.TempDir(), "history.jsonl")
	started := n.start(append([]string{"load", "--trace", tracePath, "--history", historyPath, "--permanent-key-share", "0.5"}, flags...)...)
	return &loadRun{t: n.t, process: started, tracePath: tracePath, historyPath: historyPath}
}

// finish waits for the run, and requires a correct history in which every request is finalized.
func (l *loadRun) finish(faultyNodes ...string) *report.Report {
	l.t.Helper()
	require.Zero(l.t, l.process.wait(), "maren load\n%s%s", &l.process.stdout, &l.process.stderr)
	historyPaths := append([]string{l.historyPath}, l.earlierHistoryPaths...)
	result, err := checker.CheckHistory(l.tracePath, historyPaths, checker.Options{FaultyNodes: faultyNodes})
	require.NoError(l.t, err)
	require.Equal(l.t, checker.Correct, result.Verdict, "%s", result)
	require.Equal(l.t, result.RequestCount, result.ReplayedCount, "%s\n%s", result, &l.process.stderr)
	summary, err := report.SummarizeHistory(l.tracePath, historyPaths, trace.Shard{})
	require.NoError(l.t, err)
	l.t.Logf("\n%s", summary)
	return summary
}
