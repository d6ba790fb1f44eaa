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

// mergeShards passes the records of two runtimes through a summary each.
func mergeShards(t *testing.T, addRecords func(collector *report.Collector, runtimeIndex int)) *report.Report {
	var paths []string
	for index := range 2 {
		shard := trace.Shard{Index: index, Count: 2}
		collector := report.NewCollector(&trace.Header{Runtimes: trace.ListRuntimes(2)}, shard)
		addRecords(collector, index)
		figures, err := collector.BuildReport()
		require.NoError(t, err)
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(index)))
		require.NoError(t, report.WriteSummary(paths[index], report.Summary{Shard: shard, Report: figures}))
	}
	summaries, err := report.ReadSummaries(paths)
	require.NoError(t, err)
	merged, err := report.MergeReports([]*report.Report{summaries[0].Report, summaries[1].Report})
	require.NoError(t, err)
	return merged
}

func TestLagOfSubscribersMergesAcrossShards(t *testing.T) {
	for ending, expected := range map[history.Ending]string{
		history.Complete:   "0 unfinished) got 100 events, lag p50 10.0 ms, p99 700.0 ms, max 700.0 ms; 1 late ones caught up after p50 40.0 ms",
		history.Unfinished: "1 unfinished) got 100 events, lag p50 10.0 ms, p99 inf ms, max inf ms; 1 late ones caught up after p50 inf ms",
	} {
		streams := []*history.StreamRange{
			{Runtime: "claims", Events: history.EventDigest{Count: 98}, Lags: []history.LagCount{{10, 98}}},
			{Runtime: "claims", Ending: history.Stalled},
			{Runtime: "pharmacy", Events: history.EventDigest{Count: 2}, Lags: []history.LagCount{{700, 2}}, Ending: ending, IsLate: true, CatchUpMs: 40},
		}
		merged := mergeShards(t, func(collector *report.Collector, _ int) {
			for _, stream := range streams {
				collector.AddRecord(trace.Metadata{}, &history.Record{Stream: stream})
			}
		})
		require.Contains(t, merged.String(), "subscribers: 2 (1 stalled, "+expected)
	}
}

func TestReconnectionIsNormalOnceEveryRuntimeIs(t *testing.T) {
	// The seconds in which only receipts arrive must not count as normal.
	for slowEndUs, expected := range map[int64]string{14e6: "normal after 4 s", 20e6: "not normal within the run"} {
		merged := mergeShards(t, func(collector *report.Collector, runtimeIndex int) {
			for atUs := int64(0); atUs < 20e6; atUs += 100_000 {
				record := &history.Record{ScheduledUs: atUs, SentUs: atUs, FinishedUs: atUs + 1000, Outcome: history.Finalized, IsReconnected: atUs >= 10e6}
				if runtimeIndex == 1 && record.IsReconnected && atUs < slowEndUs {
					record.FinishedUs = atUs + 5e6
				}
				collector.AddRecord(trace.Metadata{Phase: trace.PhaseTimed, AtUs: atUs, RuntimeIndex: uint32(runtimeIndex)}, record)
			}
		})
		require.Contains(t, merged.String(), "reconnection at 10 s: a second's worst p99 1.0 ms before, at most 5000.0 ms after, "+expected)
	}
}
