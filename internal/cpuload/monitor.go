// Package cpuload measures how busy the machine is, with all of its processes.
package cpuload

import (
	"math"
	"time"
)

const (
	// minSampleInterval is long enough for the kernel's counters, whose unit is 10 ms.
	minSampleInterval = 500 * time.Millisecond
	// The estimate follows a rising load faster than a falling one, since a backlog remains after a peak.
	risingTimeConstant  = 1500 * time.Millisecond
	fallingTimeConstant = 3 * time.Second
)

// Times holds the cumulative times of a set of CPUs, in seconds.
type Times struct {
	Busy, Total float64
}

// Monitor estimates the recent utilization of the machine. It is not safe for concurrent use.
type Monitor struct {
	// ReadTimes is the function of that name outside tests.
	ReadTimes func() (Times, error)

	sampledAt   time.Time
	previous    Times
	utilization float64
}

// MeasureIdleFraction returns a value from 0 to 1. It is 1 if the machine's counters cannot be read.
func (m *Monitor) MeasureIdleFraction(now time.Time) float64 {
	if now.Sub(m.sampledAt) >= minSampleInterval {
		m.takeSample(now)
	}
	return 1 - m.utilization
}

func (m *Monitor) takeSample(now time.Time) {
	elapsed := now.Sub(m.sampledAt)
	m.sampledAt = now
	current, err := m.ReadTimes()
	if err != nil {
		m.utilization = 0
		return
	}
	previous := m.previous
	m.previous = current
	if previous.Total == 0 || current.Total <= previous.Total {
		return
	}
	sample := min(max((current.Busy-previous.Busy)/(current.Total-previous.Total), 0), 1)
	timeConstant := fallingTimeConstant
	if sample > m.utilization {
		timeConstant = risingTimeConstant
	}
	m.utilization += (sample - m.utilization) * (1 - math.Exp(-elapsed.Seconds()/timeConstant.Seconds()))
}
