package report

import (
	"slices"

	"github.com/maren-ledger/maren/internal/load/history"
	"github.com/maren-ledger/maren/internal/load/trace"
)

// sample is a timed request. Its times count from the start of the timed phase.
type sample struct {
	scheduledUs, finishedUs int64
	finalized, failed       bool
}

func (s sample) getLatency() Latency {
	if !s.finalized {
		return Infinite
	}
	return Latency(s.finishedUs - s.scheduledUs)
}

// Collector accumulates 32 bytes for each timed request. It is not safe for concurrent use.
type Collector struct {
	runtimes []trace.Runtime
	// transactions and reads are indexed like runtimes.
	transactions, reads [][]sample
	sendLags            []Latency
	durationUs          int64
}

// NewCollector returns an empty Collector.
func NewCollector(header *trace.Header) *Collector {
	count := len(header.Runtimes)
	return &Collector{runtimes: header.Runtimes, transactions: make([][]sample, count), reads: make([][]sample, count)}
}

// AddRecord counts the record of a timed request and ignores any other.
func (c *Collector) AddRecord(request *trace.Request, record *history.Record) {
	if request.Phase != trace.PhaseTimed {
		return
	}
	added := sample{
		scheduledUs: request.AtUs, finishedUs: request.AtUs + max(0, record.FinishedUs-record.ScheduledUs),
		finalized: record.Outcome == history.Finalized, failed: record.Error != "",
	}
	samples := c.transactions
	if request.Read != nil {
		samples = c.reads
	}
	samples[request.RuntimeIndex] = append(samples[request.RuntimeIndex], added)
	c.sendLags = append(c.sendLags, Latency(record.SentUs-record.ScheduledUs))
	c.durationUs = max(c.durationUs, added.scheduledUs)
	if added.finalized {
		c.durationUs = max(c.durationUs, added.finishedUs)
	}
}

// BuildReport summarizes the records so far.
func (c *Collector) BuildReport() *Report {
	report := &Report{
		DurationSeconds: float64(c.durationUs) / 1e6,
		Transactions:    c.computeStatistics(c.transactions...),
		Reads:           c.computeStatistics(c.reads...),
		SendLag:         computeDistribution(c.sendLags),
	}
	for index, runtime := range c.runtimes {
		next := RuntimeReport{
			Name:         runtime.Name,
			Transactions: c.computeStatistics(c.transactions[index]),
			Reads:        c.computeStatistics(c.reads[index]),
			LongestStall: findLongestStall(c.transactions[index]),
		}
		report.Runtimes = append(report.Runtimes, next)
		report.LongestStall = max(report.LongestStall, next.LongestStall)
		if index == 0 || next.Transactions.P99 > report.WorstP99 {
			report.WorstRuntime, report.WorstP99 = next.Name, next.Transactions.P99
		}
	}
	report.IntervalSeconds, report.Intervals = c.buildIntervals()
	return report
}

func (c *Collector) computeStatistics(runtimes ...[]sample) Statistics {
	var statistics Statistics
	var latencies []Latency
	for _, samples := range runtimes {
		latencies = slices.Grow(latencies, len(samples))
		for _, s := range samples {
			latencies = append(latencies, s.getLatency())
			if s.finalized {
				statistics.FinalizedCount++
			}
			if s.failed {
				statistics.ErrorCount++
			}
		}
	}
	statistics.Count, statistics.Distribution = len(latencies), computeDistribution(latencies)
	statistics.PerSecond = float64(statistics.FinalizedCount) * 1e6 / float64(max(1, c.durationUs))
	return statistics
}
