package compute

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/protocol"
)

// journal/many-runtimes.md derives these values.
const (
	// A runtime is active for activityLifetime after a round.
	activityLifetime = 2 * time.Second
	// With up to maxUnpacedRuntimes active runtimes on a node, small rounds are too little of its work to be worth
	// a wait. The interval grows with each further one, up to fullyPacedRuntimes.
	maxUnpacedRuntimes = 4
	fullyPacedRuntimes = 8
	// A node that hosts more than maxUnthrottledRuntimes, all of which may become active at once, asks for at least
	// minRoundInterval. Its small batches then wait for late quorums and blocks.
	maxUnthrottledRuntimes = 2
	minRoundInterval       = time.Millisecond
	// halfIdleRoundInterval applies to a machine that is idle for half of the time.
	halfIdleRoundInterval = 100 * time.Millisecond
)

// roundPacer derives the time between small rounds that the node asks its proposers for. A round has a fixed cost on
// every host, so many runtimes that each made one for every block would saturate the machines at any transaction rate.
type roundPacer struct {
	interval atomic.Int64

	// The remaining fields belong to observeRounds.
	cpu            cpuload.Monitor
	lastRoundTimes map[string]time.Time
}

func newRoundPacer(readTimes func() (cpuload.Times, error)) *roundPacer {
	return &roundPacer{cpu: cpuload.Monitor{ReadTimes: readTimes}, lastRoundTimes: map[string]time.Time{}}
}

// getInterval is safe for concurrent use.
func (p *roundPacer) getInterval() time.Duration { return time.Duration(p.interval.Load()) }

// observeRounds takes the finalized rounds of each update of the feed, and the number of hosted runtimes.
func (p *roundPacer) observeRounds(now time.Time, rounds []ledgerclient.Round, runtimeCount int) {
	if runtimeCount <= maxUnthrottledRuntimes {
		p.interval.Store(0)
		return
	}
	for _, round := range rounds {
		p.lastRoundTimes[round.Header.Input.Runtime] = now
	}
	maps.DeleteFunc(p.lastRoundTimes, func(_ string, roundTime time.Time) bool { return now.Sub(roundTime) > activityLifetime })
	p.interval.Store(int64(computeRoundInterval(len(p.lastRoundTimes), p.cpu.MeasureIdleFraction(now))))
}

// computeRoundInterval is proportional to the ratio of busy to idle time, as the wait for a core is.
func computeRoundInterval(activeCount int, idleFraction float64) time.Duration {
	weight := float64(min(max(activeCount, maxUnpacedRuntimes), fullyPacedRuntimes)-maxUnpacedRuntimes) / (fullyPacedRuntimes - maxUnpacedRuntimes)
	interval := min(float64(halfIdleRoundInterval)*(1-idleFraction)/idleFraction, float64(protocol.MaxRoundInterval))
	return max(time.Duration(weight*interval), minRoundInterval)
}
