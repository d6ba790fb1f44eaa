package report

import (
	"github.com/maren-ledger/maren/internal/testing/load/history"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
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
	shard    trace.Shard
	// transactions and reads are indexed like runtimes.
	transactions, reads [][]sample
	sendLag             Distribution
	durationUs          int64
}

// NewCollector returns an empty Collector.
func NewCollector(header *trace.Header, shard trace.Shard) *Collector {
	count := len(header.Runtimes)
	return &Collector{runtimes: header.Runtimes, shard: shard, transactions: make([][]sample, count), reads: make([][]sample, count)}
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
	c.sendLag.addLatency(Latency(record.SentUs - record.ScheduledUs))
	c.durationUs = max(c.durationUs, added.scheduledUs)
	if added.finalized {
		c.durationUs = max(c.durationUs, added.finishedUs)
	}
}

// BuildReport summarizes the records so far.
func (c *Collector) BuildReport() *Report {
	whole := &Report{DurationSeconds: float64(c.durationUs) / 1e6}
	whole.SendLag.addDistribution(c.sendLag)
	for index, runtime := range c.runtimes {
		if c.shard.HasRuntime(index) {
			whole.addReport(summarizeRuntime(runtime.Name, c.transactions[index], c.reads[index]))
		}
	}
	whole.computeTotals()
	return whole
}

func summarizeRuntime(name string, transactions, reads []sample) *Report {
	part := &Report{Runtimes: []RuntimeReport{{
		Name: name, Transactions: countSamples(transactions), Reads: countSamples(reads), LongestStall: findLongestStall(transactions),
	}}}
	const intervalUs = intervalSeconds * 1e6
	for _, transaction := range transactions {
		part.getInterval(int(transaction.scheduledUs / intervalUs)).addLatency(transaction.getLatency())
		if transaction.finalized {
			part.getInterval(int(transaction.finishedUs/intervalUs)).ReceiptCount++
		}
	}
	for index := range part.Intervals {
		interval := &part.Intervals[index]
		interval.computePercentiles()
		interval.WorstP99 = interval.P99
	}
	return part
}

func countSamples(samples []sample) (statistics Statistics) {
	for _, s := range samples {
		statistics.addLatency(s.getLatency())
		if s.finalized {
			statistics.FinalizedCount++
		}
		if s.failed {
			statistics.ErrorCount++
		}
	}
	return statistics
}
