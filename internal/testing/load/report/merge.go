package report

import (
	"cmp"
	"slices"
)

// MergeReports combines reports that have no runtime in common.
func MergeReports(parts []*Report) *Report {
	whole := &Report{}
	for _, part := range parts {
		whole.addReport(part)
	}
	whole.computeTotals()
	return whole
}

// getInterval extends Intervals to include index.
func (r *Report) getInterval(index int) *Interval {
	for len(r.Intervals) <= index {
		r.Intervals = append(r.Intervals, Interval{StartSeconds: float64(len(r.Intervals)) * intervalSeconds})
	}
	return &r.Intervals[index]
}

func (r *Report) addReport(part *Report) {
	r.DurationSeconds = max(r.DurationSeconds, part.DurationSeconds)
	r.Runtimes = append(r.Runtimes, part.Runtimes...)
	r.SendLag.addDistribution(part.SendLag)
	for index, added := range part.Intervals {
		interval := r.getInterval(index)
		interval.addDistribution(added.Distribution)
		interval.WorstP99 = max(interval.WorstP99, added.WorstP99)
		interval.ReceiptCount += added.ReceiptCount
	}
}

// computeTotals derives the remaining fields. It is called once, after the last addReport.
func (r *Report) computeTotals() {
	slices.SortFunc(r.Runtimes, func(a, b RuntimeReport) int { return cmp.Compare(a.Name, b.Name) })
	for index := range r.Runtimes {
		runtime := &r.Runtimes[index]
		runtime.Transactions.computeFigures(r.DurationSeconds)
		runtime.Reads.computeFigures(r.DurationSeconds)
		r.Transactions.addStatistics(runtime.Transactions)
		r.Reads.addStatistics(runtime.Reads)
		r.LongestStall = max(r.LongestStall, runtime.LongestStall)
		if index == 0 || runtime.Transactions.P99 > r.WorstP99 {
			r.WorstRuntime, r.WorstP99 = runtime.Name, runtime.Transactions.P99
		}
	}
	r.Transactions.computeFigures(r.DurationSeconds)
	r.Reads.computeFigures(r.DurationSeconds)
	r.SendLag.computePercentiles()
	// A plot needs one interval even if there is no transaction.
	for index := range max(1, len(r.Intervals)) {
		r.getInterval(index).computePercentiles()
	}
}

func (s *Statistics) addStatistics(other Statistics) {
	s.FinalizedCount += other.FinalizedCount
	s.ErrorCount += other.ErrorCount
	s.addDistribution(other.Distribution)
}

func (s *Statistics) computeFigures(durationSeconds float64) {
	s.computePercentiles()
	if durationSeconds > 0 {
		s.PerSecond = float64(s.FinalizedCount) / durationSeconds
	}
}
