package cpuload

import (
	"math"
	"time"
)

const (
	minProcessSampleInterval = 100 * time.Millisecond
	// processTimeConstant bridges the pauses of a busy process, as between two large rounds.
	processTimeConstant = 250 * time.Millisecond
)

// ProcessMonitor estimates the recent CPU time of one process per second. Its zero value is ready for use. It is not
// safe for concurrent use.
type ProcessMonitor struct {
	sampledAt time.Time
	cpuTime   time.Duration
	busyCores float64
}

// MeasureBusyCores follows a rise at once. readCPUTime returns the cumulative time of the process.
func (m *ProcessMonitor) MeasureBusyCores(now time.Time, readCPUTime func() time.Duration) float64 {
	elapsed := now.Sub(m.sampledAt)
	if elapsed < minProcessSampleInterval {
		return m.busyCores
	}
	cpuTime := readCPUTime()
	sample := float64(cpuTime-m.cpuTime) / float64(elapsed)
	decayed := sample + (m.busyCores-sample)*math.Exp(-float64(elapsed)/float64(processTimeConstant))
	*m = ProcessMonitor{sampledAt: now, cpuTime: cpuTime, busyCores: max(sample, decayed)}
	return m.busyCores
}
