package explorer

import "math"

const (
	// A sample spans several blocks, which smooths the rates. It is just below two refresh intervals.
	minSampleIntervalMs = 1500
	maxSamples          = 150
)

// sample holds the cumulative counts of one block, by runtime.
type sample struct {
	timeUnixMs int64
	counts     map[string]counts
}

type counts struct{ transactions, rounds, backupRounds uint64 }

// rates holds per-second rates. Element i covers the interval that ends at network.RateTimesUnixMs[i].
type rates struct {
	Transactions []float64 `json:"transactions"`
	Rounds       []float64 `json:"rounds"`
	BackupRounds []float64 `json:"backup_rounds"`
}

// history holds the latest samples, in strictly ascending order of time.
type history []sample

func (h history) addSample(state *ledgerState) history {
	if len(h) > 0 && state.timeUnixMs-h[len(h)-1].timeUnixMs < minSampleIntervalMs {
		return h
	}
	added := sample{timeUnixMs: state.timeUnixMs, counts: map[string]counts{}}
	for runtime, tip := range state.tips {
		counters := state.counters[runtime]
		added.counts[runtime] = counts{counters.GetOutcomeCount(), tip.GetHeader().GetInput().GetRound(), counters.GetBackupRoundCount()}
	}
	return append(h[max(0, len(h)+1-maxSamples):], added)
}

func (h history) listRateTimes() []int64 {
	times := []int64{}
	for _, current := range h[1:] {
		times = append(times, current.timeUnixMs)
	}
	return times
}

func (h history) computeRates(runtime string) rates {
	computeSeries := func(getCount func(counts) uint64) []float64 {
		series := make([]float64, len(h)-1)
		for index := range series {
			from, to := h[index], h[index+1]
			perSecond := float64(getCount(to.counts[runtime])-getCount(from.counts[runtime])) * 1000 / float64(to.timeUnixMs-from.timeUnixMs)
			// Two decimals keep the snapshot small.
			series[index] = math.Round(perSecond*100) / 100
		}
		return series
	}
	return rates{
		Transactions: computeSeries(func(c counts) uint64 { return c.transactions }),
		Rounds:       computeSeries(func(c counts) uint64 { return c.rounds }),
		BackupRounds: computeSeries(func(c counts) uint64 { return c.backupRounds }),
	}
}
