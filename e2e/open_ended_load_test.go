package e2e

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/load/runner"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

// openEndedLoad sends a long trace until the test ends it, so it covers the test's faults on a machine of any speed.
type openEndedLoad struct {
	*network
	options runner.Options
	isOver  atomic.Bool
	// skippedCount is the number of timed requests that were not sent. It and err are valid after run.Wait.
	skippedCount int
	err          error
	run          sync.WaitGroup
}

func (n *network) startOpenEndedLoad(tracePath string) *openEndedLoad {
	l := &openEndedLoad{network: n, options: runner.DefaultOptions()}
	l.options.TracePath, l.options.HistoryPath = tracePath, filepath.Join(n.t.TempDir(), "history.jsonl")
	l.options.PermanentKeyShare, l.options.RepeatedKeyShare = 0.5, 0.1
	l.options.Phases = []trace.Phase{trace.PhaseSetup, trace.PhaseTimed}
	l.options.IsLoadOver = func() bool {
		isOver := l.isOver.Load()
		if isOver {
			l.skippedCount++
		}
		return isOver
	}
	logger := slog.New(slog.NewTextHandler(n.t.Output(), nil))
	target, opened := n.openClient(client.Options{TransactionLifetime: l.options.GetTransactionLifetime()})
	l.run.Go(func() { _, l.err = runner.RunTrace(n.t.Context(), target, opened.Keyring, l.options, logger) })
	n.t.Cleanup(l.run.Wait)
	return l
}

// finish ends the load and audits the state. It requires a correct history in which every request is finalized.
func (l *openEndedLoad) finish() {
	l.isOver.Store(true)
	l.run.Wait()
	require.NoError(l.t, l.err)
	require.Positive(l.t, l.skippedCount, "the trace has ended before the test")

	content, err := os.ReadFile(l.options.TracePath)
	require.NoError(l.t, err)
	lines := slices.Collect(bytes.Lines(content))
	auditIndex := slices.IndexFunc(lines, func(line []byte) bool { return bytes.HasPrefix(line, []byte(`{"audit":1`)) })
	sentTrace := bytes.Join(slices.Delete(lines, auditIndex-l.skippedCount, auditIndex), nil)
	require.NoError(l.t, os.WriteFile(l.options.TracePath, sentTrace, 0o600))

	audit := l.startLoad(l.options.TracePath, "--phase", "audit")
	audit.earlierHistoryPaths = []string{l.options.HistoryPath}
	audit.finish()
}
