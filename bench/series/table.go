package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/maren-ledger/maren/internal/timeline"
)

// maxListedRows bounds the lists of runtimes, transactions, pauses, nodes and warnings.
const maxListedRows = 8

func writeHeader(output io.Writer, columns ...string) {
	fmt.Fprintf(output, "\n| %s |\n|%s\n", strings.Join(columns, " | "), strings.Repeat(" --- |", len(columns)))
}

func truncateRows[T any](rows []T) []T { return rows[:min(len(rows), maxListedRows)] }

func writeSeriesTable(output io.Writer, results []*result) {
	writeHeader(output, "Run", "tx/s", "p50, ms", "Median p99, ms", "Worst p99, ms", "Worst window, ms", "Cores", "Written, MB/s", "Most stolen cores", "Ready nodes", "History")
	for _, r := range results {
		verdict := strings.Join(slices.Compact(slices.Sorted(slices.Values(r.verdicts))), ", ")
		if !r.isValid() {
			verdict += "; **invalid: a generator paused**"
		}
		var worstWindowMs float64
		if len(r.load.WorstWindows) > 0 {
			worstWindowMs = r.load.WorstWindows[0].P99.Milliseconds()
		}
		nodes := r.listNodes()
		fmt.Fprintf(output, "| %s | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f | %.1f | %d of %d | %s |\n", r.run.Name, r.load.Transactions.PerSecond,
			r.load.Transactions.P50.Milliseconds(), r.load.MedianP99.Milliseconds(), r.load.WorstP99.Milliseconds(), worstWindowMs,
			sum(r.listRates(validatorCPU))+sum(r.listRates(computeCPU)), getQuantile(r.listRates(writtenMB), 50), getQuantile(r.listRates(stolenSeconds), 100),
			len(nodes)-len(selectUnready(nodes)), len(nodes), verdict)
	}
}

// writeTable writes where the time of the run went, as Markdown.
func (r *result) writeTable(output io.Writer) {
	fmt.Fprintf(output, "\n## %s\n", r.run.Name)
	writeSeriesTable(output, []*result{r})
	r.writeSteps(output)
	r.writeClients(output)
	r.writeJoins(output)
	r.writeStages(output)
	r.writeSpreads(output)
	r.writeUsage(output)
	r.writeSlowestTransactions(output)
	r.writePauses(output)
	r.writeHealth(output)
}

func (r *result) writeSteps(output io.Writer) {
	if len(r.load.Steps) == 0 {
		return
	}
	writeHeader(output, "Step, s", "Offered, tx/s", "Goodput, tx/s", "p50, ms", "Worst p99, ms", "Worst runtime", "Normal after, s")
	for _, step := range r.load.Steps {
		var recovery string
		if step.Recovery != nil {
			recovery = fmt.Sprintf("%.0f", step.Recovery.Milliseconds()/1000)
		}
		fmt.Fprintf(output, "| %g–%g | %.0f | %.0f | %.0f | %.0f | %s | %s |\n", float64(step.StartUs)/1e6, float64(step.EndUs)/1e6,
			step.Rate, step.Goodput, step.P50.Milliseconds(), step.WorstP99.Milliseconds(), step.WorstRuntime, recovery)
	}
}

func (r *result) writeClients(output io.Writer) {
	if s := r.load.Subscribers; s.Count > 0 {
		writeHeader(output, "Subscribers", "Unfinished", "Events", "Lag p50, ms", "Lag p99, ms", "Late", "Longest catch-up, ms", "Stalled")
		fmt.Fprintf(output, "| %d | %d | %d | %.0f | %.0f | %d | %.0f | %d |\n", s.Count, s.UnfinishedCount, s.EventCount,
			s.Lag.P50.Milliseconds(), s.Lag.P99.Milliseconds(), s.CatchUp.Count, s.CatchUp.Max.Milliseconds(), s.StalledCount)
	}
	if reconnection := r.load.Reconnection; reconnection != nil {
		writeHeader(output, "All clients reconnect at, s", "Worst p99 of a second before, ms", "Highest after, ms", "Normal after, s")
		fmt.Fprintf(output, "| %d | %.0f | %.0f | %.0f |\n", reconnection.StartSeconds,
			reconnection.Baseline.Milliseconds(), reconnection.WorstP99.Milliseconds(), reconnection.Recovery.Milliseconds()/1000)
	}
}

func (r *result) writeStages(output io.Writer) {
	busiest := r.findBusiestRuntime()
	writeHeader(output, "Stage of "+busiest.Runtime+", or of a block", "Mean, ms", "p99, ms", "Maximum, ms")
	for _, stage := range slices.Concat(busiest.Stages, r.stages.Blocks) {
		fmt.Fprintf(output, "| `%s` | %.1f | %.0f | %.0f |\n", stage.Stage, stage.MeanMs, stage.P99Ms, stage.MaxMs)
	}
}

func (r *result) writeSpreads(output io.Writer) {
	writeHeader(output, "Phase, median ms", "Half", "90%", "Last", "Most often last")
	for _, phase := range listSpreads(r.timelines, r.findBusiestRuntime().Runtime) {
		summary := phase.summarize()
		fmt.Fprintf(output, "| %s | %.0f | %.0f | %.0f | %s on %s, %.0f%% |\n", phase.phase,
			summary.halfMs, summary.ninetyPercentMs, summary.lastMs, summary.lastNode, r.machinesByNode[summary.lastNode], 100*summary.lastShare)
	}
}

func (r *result) writeUsage(output io.Writer) {
	writeHeader(output, "Hosts", "Median", "90%", "Highest", "Sum", "Highest on")
	for _, name := range allCounters {
		rates := r.listRates(name)
		highest := slices.MaxFunc(r.hosts, func(a, b *machineRecord) int { return cmp.Compare(a.Usage.Rates[name], b.Usage.Rates[name]) })
		fmt.Fprintf(output, "| %s | %.2f | %.2f | %.2f | %.0f | %s |\n", name, getQuantile(rates, 50), getQuantile(rates, 90), getQuantile(rates, 100), sum(rates), highest.Machine)
	}
	writeHeader(output, "Generator", "Round trip to the first, ms", "Busy cores", "Stolen cores", "Send lag p99, ms", "Maximum, ms")
	for _, generator := range r.generators {
		fmt.Fprintf(output, "| %s | %.1f | %.2f | %.2f | %.0f | %.0f |\n", generator.Machine, generator.Clock.RoundTrip.Seconds()*1000,
			generator.Usage.Rates[busySeconds], generator.Usage.Rates[stolenSeconds], generator.SendLagP99Ms, generator.SendLagMaxMs)
	}
}

// writeSlowestTransactions explains the slowest windows of the worst runtime, and then those of the others.
func (r *result) writeSlowestTransactions(output io.Writer) {
	type row struct {
		runtime string
		timeline.Window
	}
	var worst, others []row
	for _, runtime := range r.stages.Runtimes {
		for _, window := range runtime.Windows {
			if runtime.Runtime == r.load.WorstRuntime {
				worst = append(worst, row{runtime.Runtime, window})
			} else {
				others = append(others, row{runtime.Runtime, window})
			}
		}
	}
	slices.SortFunc(others, func(a, b row) int { return cmp.Compare(b.LatencyMs, a.LatencyMs) })
	writeHeader(output, "Slowest transaction of", "Window, s", "ms", "Proposer", "Longest stage, ms", "Cause")
	for _, slow := range slices.Concat(worst, truncateRows(others)) {
		fmt.Fprintf(output, "| %s | %.0f | %.0f | %s on %s | `%s` %.0f | %s |\n", slow.runtime, slow.StartTime.Sub(r.startTime).Seconds(), slow.LatencyMs,
			slow.Proposer, r.machinesByNode[slow.Proposer], slow.Stage, slow.StagesMs[slow.Stage], strings.TrimSuffix(strings.Join(append(slices.Clone(slow.Events), slow.Detail), "; "), "; "))
	}
}

func (r *result) writePauses(output io.Writer) {
	machines := slices.DeleteFunc(slices.Concat(r.hosts, r.generators), func(record *machineRecord) bool { return len(record.Usage.Pauses) == 0 })
	if len(machines) == 0 {
		return
	}
	slices.SortStableFunc(machines, func(a, b *machineRecord) int { return cmp.Compare(len(b.Usage.Pauses), len(a.Usage.Pauses)) })
	writeHeader(output, "Machine", "Pauses of "+minReportedPause.String()+" or more", "Longest", "At")
	for _, record := range truncateRows(machines) {
		longest := slices.MaxFunc(record.Usage.Pauses, func(a, b pause) int { return cmp.Compare(a.Duration, b.Duration) })
		fmt.Fprintf(output, "| %s | %d | %s | %s |\n", record.Machine, len(record.Usage.Pauses), longest.Duration.Round(time.Millisecond), longest.Start.Round(time.Second))
	}
}

func (r *result) listNodes() (nodes []nodeHealth) {
	for _, host := range r.hosts {
		nodes = append(nodes, host.Nodes...)
	}
	return nodes
}

func selectUnready(nodes []nodeHealth) []nodeHealth {
	return slices.DeleteFunc(slices.Clone(nodes), func(node nodeHealth) bool { return node.UnreadyCause == "" })
}

func (r *result) writeHealth(output io.Writer) {
	var runningCount, panicCount int
	nodes, warningCounts := r.listNodes(), map[string]int{}
	for _, node := range nodes {
		if node.IsRunning {
			runningCount++
		}
		if node.HasPanicked {
			panicCount++
		}
		for message, count := range node.WarningCounts {
			warningCounts[message] += count
		}
	}
	fmt.Fprintf(output, "\nOf %d nodes, %d were running at the end, and %d had panicked.\n\n", len(nodes), runningCount, panicCount)
	if len(r.lostHosts) > 0 {
		fmt.Fprintf(output, "- **%d hosts gave no record**, among them %s\n", len(r.lostHosts), strings.Join(truncateRows(r.lostHosts), ", "))
	}
	for _, node := range truncateRows(selectUnready(nodes)) {
		fmt.Fprintf(output, "- %s is unready: %s\n", node.Name, node.UnreadyCause)
	}
	messages := slices.SortedFunc(maps.Keys(warningCounts), func(a, b string) int { return cmp.Or(warningCounts[b]-warningCounts[a], cmp.Compare(a, b)) })
	for _, message := range truncateRows(messages) {
		fmt.Fprintf(output, "- %d warnings: %s\n", warningCounts[message], message)
	}
}
