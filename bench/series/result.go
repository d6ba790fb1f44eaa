package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/testing/load/checker"
	"github.com/maren-ledger/maren/internal/testing/load/report"
	"github.com/maren-ledger/maren/internal/timeline"
)

const (
	// A generator that sends later than this has paused, which makes the run invalid.
	maxSendLagP99Ms = 50
	maxSendLagMs    = 500

	windowDuration = 10 * time.Second
	windowCount    = 5
)

// result combines the records of a run.
type result struct {
	run               *run
	startTime         time.Time
	hosts, generators []*machineRecord
	lostHosts         []string
	// verdicts has one entry for each shard.
	verdicts  []string
	load      *report.Report
	timelines []*timeline.Snapshot
	stages    *timeline.Report
	// machinesByNode names the host of each node.
	machinesByNode map[string]string
}

func buildResult(r *run, startTime time.Time, hosts, generators []*machineRecord, summaryPaths []string) (*result, error) {
	built := &result{run: r, startTime: startTime, hosts: hosts, generators: generators, machinesByNode: map[string]string{}}
	summaries, err := report.ReadSummaries(summaryPaths)
	if err != nil {
		return nil, err
	}
	var parts []*report.Report
	for _, summary := range summaries {
		parts = append(parts, summary.Report)
		built.verdicts = append(built.verdicts, summary.Verdict)
	}
	if built.load, err = report.MergeReports(parts); err != nil {
		return nil, err
	}
	merged := timeline.NewMerged()
	for _, host := range hosts {
		for _, snapshot := range host.Timelines {
			// The rounds of the audit are no part of the run.
			trimTimeline(snapshot, timeline.NewTimestamp(startTime), timeline.NewTimestamp(startTime.Add(time.Duration(built.load.DurationSeconds*float64(time.Second)))))
			built.timelines, built.machinesByNode[snapshot.Node] = append(built.timelines, snapshot), host.Machine
			if err := merged.AddSnapshot(snapshot); err != nil {
				return nil, err
			}
		}
		host.Timelines, host.Files = nil, nil
	}
	built.stages, err = merged.BuildReport(timeline.ReportOptions{WindowDuration: windowDuration, WindowCount: windowCount})
	return built, err
}

func trimTimeline(snapshot *timeline.Snapshot, start, end timeline.Timestamp) {
	snapshot.Blocks = slices.DeleteFunc(snapshot.Blocks, func(block timeline.Block) bool { return block.CommittedAt < start || block.CommittedAt > end })
	for name, runtime := range snapshot.Runtimes {
		runtime.Rounds = slices.DeleteFunc(runtime.Rounds, func(round timeline.Round) bool { return round.FinalizedAt < start || round.FinalizedAt > end })
		snapshot.Runtimes[name] = runtime
	}
}

func (r *result) isCorrect() bool {
	return !slices.ContainsFunc(r.verdicts, func(verdict string) bool { return verdict != string(checker.Correct) })
}

func (r *result) isValid() bool {
	return !slices.ContainsFunc(r.generators, func(generator *machineRecord) bool {
		return generator.SendLagP99Ms > maxSendLagP99Ms || generator.SendLagMaxMs > maxSendLagMs
	})
}

// listRates returns a counter's rate on each host, in ascending order.
func (r *result) listRates(name counter) (rates []float64) {
	for _, host := range r.hosts {
		if host.Join == nil {
			rates = append(rates, host.Usage.Rates[name])
		}
	}
	slices.Sort(rates)
	return rates
}

func (r *result) findBusiestRuntime() timeline.RuntimeReport {
	return slices.MaxFunc(r.stages.Runtimes, func(a, b timeline.RuntimeReport) int { return cmp.Compare(a.TransactionCount, b.TransactionCount) })
}

// getQuantile returns the value of nearest rank in sorted, which is not empty.
func getQuantile[T any](sorted []T, percent int) T {
	return sorted[max(0, (len(sorted)*percent+99)/100-1)]
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}
