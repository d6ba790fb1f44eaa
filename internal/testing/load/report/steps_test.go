package report_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/history"
	"github.com/maren-ledger/maren/internal/testing/load/report"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

// buildOverloadReport schedules 10 transactions a second in each of two runtimes. They take 1 ms, except
// that those of pharmacy take 5 s from second 10 until slowEndUs, and once more in second 23.
func buildOverloadReport(t *testing.T, shard trace.Shard, slowEndUs int64) *report.Report {
	collector := report.NewCollector(&trace.Header{Runtimes: trace.ListRuntimes(2), Steps: []trace.Step{
		{EndUs: 10e6, Rate: 20}, {StartUs: 10e6, EndUs: 20e6, Rate: 60}, {StartUs: 20e6, EndUs: 30e6, Rate: 20},
	}}, shard)
	for atUs := int64(0); atUs < 30e6; atUs += 100_000 {
		for runtimeIndex := range uint32(2) {
			record := &history.Record{ScheduledUs: atUs, SentUs: atUs, FinishedUs: atUs + 1000, Outcome: history.Finalized}
			if runtimeIndex == 1 && (atUs >= 10e6 && atUs < slowEndUs || atUs == 23e6) {
				record.FinishedUs = atUs + 5e6
			}
			collector.AddRecord(trace.Metadata{Phase: trace.PhaseTimed, AtUs: atUs, RuntimeIndex: runtimeIndex}, record)
		}
	}
	figures, err := collector.BuildReport()
	require.NoError(t, err)
	return figures
}

func TestStepsHaveGoodputLatencyAndRecovery(t *testing.T) {
	require.Contains(t, buildOverloadReport(t, trace.Shard{}, 22e6).String(), `
step from 0 to 10 s at 20 tx/s: goodput 20 tx/s, p50 1.0 ms, worst p99 1.0 ms (claims)
step from 10 to 20 s at 60 tx/s: goodput 15 tx/s, p50 1.0 ms, worst p99 5000.0 ms (pharmacy)
step from 20 to 30 s at 20 tx/s: goodput 25 tx/s, p50 1.0 ms, worst p99 5000.0 ms (pharmacy), normal after 4 s
`)
	require.Equal(t, new(report.Infinite), buildOverloadReport(t, trace.Shard{}, 28e6).Steps[2].Recovery)
}

func TestStepsOfMergedSummariesEqualThoseOfTheWholeReport(t *testing.T) {
	var paths []string
	for index := range 2 {
		shard := trace.Shard{Index: index, Count: 2}
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(index)))
		require.NoError(t, report.WriteSummary(paths[index], report.Summary{Shard: shard, Report: buildOverloadReport(t, shard, 22e6)}))
	}
	summaries, err := report.ReadSummaries(paths)
	require.NoError(t, err)
	parts := []*report.Report{summaries[1].Report, summaries[0].Report}
	merged, err := report.MergeReports(parts)
	require.NoError(t, err)
	require.Equal(t, buildOverloadReport(t, trace.Shard{}, 22e6).Steps, merged.Steps)

	parts[1].Steps = parts[1].Steps[:2]
	_, err = report.MergeReports(parts)
	require.ErrorContains(t, err, "different steps")
}
