package report

import "math"

const (
	minIntervalSeconds = 0.5
	maxIntervalCount   = 400
)

// Interval summarizes the transactions that were scheduled in one part of the timed phase.
type Interval struct {
	StartSeconds float64 `json:"start_s"`
	Count        int     `json:"count"`
	Distribution
	// WorstP99 is the highest p99 of any runtime in the interval.
	WorstP99 Latency `json:"worst_p99_ms"`
	// ReceiptCount counts the receipts that arrived in the interval, whenever they were scheduled.
	ReceiptCount int `json:"receipt_count"`
}

// roundUpStep returns the least of 1, 2 and 5 times a power of ten that is at least step.
func roundUpStep(step float64) float64 {
	power := math.Pow10(int(math.Floor(math.Log10(step))))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= step {
			return factor * power
		}
	}
	return 10 * power
}

func (c *Collector) buildIntervals() (widthSeconds float64, intervals []Interval) {
	widthSeconds = roundUpStep(max(minIntervalSeconds, float64(c.durationUs)/1e6/maxIntervalCount))
	widthUs := int64(widthSeconds * 1e6)
	intervals = make([]Interval, c.durationUs/widthUs+1)
	latencies := make([][]Latency, len(intervals))
	for _, transactions := range c.transactions {
		for _, transaction := range transactions {
			index := transaction.scheduledUs / widthUs
			latencies[index] = append(latencies[index], transaction.getLatency())
			if transaction.finalized {
				intervals[transaction.finishedUs/widthUs].ReceiptCount++
			}
		}
		for index := range intervals {
			// Count still excludes this runtime, whose latencies were appended last.
			interval := &intervals[index]
			interval.WorstP99 = max(interval.WorstP99, computeDistribution(latencies[index][interval.Count:]).P99)
			interval.Count = len(latencies[index])
		}
	}
	for index := range intervals {
		intervals[index].StartSeconds = float64(index) * widthSeconds
		intervals[index].Distribution = computeDistribution(latencies[index])
	}
	return widthSeconds, intervals
}
