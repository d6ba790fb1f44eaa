package cpuload

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A machine's threads begin to wait for cores at contendedIdleFraction. journal/full-machines.md has the measurements.
const (
	contendedIdleFraction = 0.35
	fullIdleFraction      = 0.15
)

// Contention is 0 on a machine with idle time to spare, and rises to 1 as that runs out. Work that gets cheaper in
// larger groups uses it to trade latency for CPU time.
type Contention float64

// Interpolate returns idle at a Contention of 0, and full at 1.
func (c Contention) Interpolate(idle, full time.Duration) time.Duration {
	return idle + time.Duration(float64(c)*float64(full-idle))
}

// ContentionMeter is safe for concurrent use. A nil ContentionMeter always measures 0.
type ContentionMeter struct {
	// latestBits holds the float64 of the latest Contention.
	latestBits atomic.Uint64

	mutex   sync.Mutex
	monitor Monitor
}

// NewContentionMeter takes the function ReadTimes outside tests.
func NewContentionMeter(readTimes func() (Times, error)) *ContentionMeter {
	return &ContentionMeter{monitor: Monitor{ReadTimes: readTimes}}
}

// MeasureContention follows a change of the load within a few seconds. It never waits for another caller.
func (m *ContentionMeter) MeasureContention() Contention {
	if m == nil {
		return 0
	}
	if m.mutex.TryLock() {
		shortage := contendedIdleFraction - m.monitor.MeasureIdleFraction(time.Now())
		m.latestBits.Store(math.Float64bits(min(max(shortage/(contendedIdleFraction-fullIdleFraction), 0), 1)))
		m.mutex.Unlock()
	}
	return Contention(math.Float64frombits(m.latestBits.Load()))
}
