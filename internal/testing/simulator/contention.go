package simulator

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"time"
)

// The logarithm of a task's duration is the sum of three normal terms. Their deviations are those of the execution
// times in a peak run at full size. See journal/busiest-runtime-in-a-peak.md.
const (
	hostDeviation   = 0.4
	periodDeviation = 0.33
	taskDeviation   = 0.45
	// meanContentionPeriod is how long one draw of periodDeviation lasts.
	meanContentionPeriod = 700 * time.Millisecond
)

// contention is a host's state under Scenario.hasContention. It is zero before the host's first task.
type contention struct {
	// random is the host's own, so that one seed has the same periods under every version of the protocol.
	random               *rand.Rand
	hostTerm, periodTerm float64
	periodEndsAt         time.Duration
}

// drawSlowdown returns the factor for the duration of a task. Its median over all hosts is 1.
func (h *host) drawSlowdown() float64 {
	current := &h.contention
	if current.random == nil {
		current.random = rand.New(rand.NewPCG(h.Seed, uint64(crc32.ChecksumIEEE([]byte(h.name)))))
		if !h.hasEqualHosts {
			current.hostTerm = hostDeviation * current.random.NormFloat64()
		}
		h.tracef(h.name, "median slowdown=%.2f", math.Exp(current.hostTerm))
	}
	for h.now >= current.periodEndsAt {
		current.periodTerm = periodDeviation * current.random.NormFloat64()
		current.periodEndsAt += time.Duration(current.random.ExpFloat64() * float64(meanContentionPeriod))
	}
	return math.Exp(current.hostTerm + current.periodTerm + taskDeviation*h.random.NormFloat64())
}
