package explorer

import (
	"math"
	"slices"
	"time"
)

const (
	// A sample spans several blocks, which smooths the rates. It is just below two refresh intervals.
	minSampleInterval = 1500 * time.Millisecond
	// maxRateInterval is the longest interval over which traffic is averaged. A longer one may hide a halt.
	maxRateInterval = 5 * time.Second
	maxSamples      = 150
)

// sample is the result of one read of the ledger.
type sample struct {
	// localTime orders the samples, because block time stops during a halt.
	localTime time.Time
	blockTime time.Time
	height    uint64
	// counts holds each runtime's cumulative counts. It is nil if the read failed.
	counts map[string]counts
}

type counts struct{ transactions, rounds, backupRounds uint64 }

// rates holds per-second rates. Element i covers the interval that ends at network.RateTimesUnixMs[i].
// It is nil if the rate is unknown.
type rates struct {
	Transactions []*float64 `json:"transactions"`
	Rounds       []*float64 `json:"rounds"`
	BackupRounds []*float64 `json:"backup_rounds"`
}

// history holds the latest samples, in strictly ascending order of localTime.
type history []sample

// addSample takes a nil state for a read that failed.
func (h history) addSample(localTime time.Time, state *ledgerState) history {
	if len(h) > 0 && localTime.Sub(h[len(h)-1].localTime) < minSampleInterval {
		return h
	}
	added := sample{localTime: localTime}
	if state != nil {
		added.blockTime = time.UnixMilli(state.timeUnixMs)
		added.height = state.height
		added.counts = collectCounts(state)
	}
	return append(h[max(0, len(h)+1-maxSamples):], added)
}

func collectCounts(state *ledgerState) map[string]counts {
	collected := map[string]counts{}
	for runtime, tip := range state.tips {
		collected[runtime] = counts{
			transactions: state.counters[runtime].GetOutcomeCount(),
			rounds:       tip.GetHeader().GetInput().GetRound(),
			backupRounds: state.counters[runtime].GetBackupRoundCount(),
		}
	}
	return collected
}

// findLatestBefore returns the last successful sample before limit, or the zero sample.
func (h history) findLatestBefore(limit time.Time) sample {
	for _, candidate := range slices.Backward(h) {
		if candidate.counts != nil && candidate.localTime.Before(limit) {
			return candidate
		}
	}
	return sample{}
}

func (h history) listRateTimes() []int64 {
	times := []int64{}
	for _, current := range h[1:] {
		times = append(times, current.localTime.UnixMilli())
	}
	return times
}

func (h history) computeRates(runtime string) rates {
	computeSeries := func(getCount func(counts) uint64) []*float64 {
		series := make([]*float64, len(h)-1)
		for index, to := range h[1:] {
			from := h[index]
			series[index] = computeRate(from, to, getCount(to.counts[runtime])-getCount(from.counts[runtime]))
		}
		return series
	}
	return rates{
		Transactions: computeSeries(func(c counts) uint64 { return c.transactions }),
		Rounds:       computeSeries(func(c counts) uint64 { return c.rounds }),
		BackupRounds: computeSeries(func(c counts) uint64 { return c.backupRounds }),
	}
}

// computeRate returns nil unless the samples show when the increase happened.
func computeRate(from, to sample, increase uint64) *float64 {
	if from.counts == nil || to.counts == nil {
		return nil
	}
	elapsed := to.localTime.Sub(from.localTime)
	if increase > 0 && max(elapsed, to.blockTime.Sub(from.blockTime)) > maxRateInterval {
		return nil
	}
	// Two decimals keep the snapshot small.
	return new(math.Round(100*float64(increase)/elapsed.Seconds()) / 100)
}
