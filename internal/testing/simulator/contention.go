package simulator

import (
	"math"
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
	hostTerm, periodTerm float64
	periodEndsAt         time.Duration
}

// drawSlowdown returns the factor for the duration of a task. Its median over all hosts is 1.
func (h *host) drawSlowdown() float64 {
	current := &h.contention
	if current.periodEndsAt == 0 {
		current.hostTerm = hostDeviation * h.random.NormFloat64()
	}
	if h.now >= current.periodEndsAt {
		current.periodTerm = periodDeviation * h.random.NormFloat64()
		current.periodEndsAt = h.now + time.Duration(h.random.ExpFloat64()*float64(meanContentionPeriod))
	}
	return math.Exp(current.hostTerm + current.periodTerm + taskDeviation*h.random.NormFloat64())
}
