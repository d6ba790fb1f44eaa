// Package cpuloadtest simulates the load of a machine.
package cpuloadtest

import (
	"time"

	"github.com/maren-ledger/maren/internal/cpuload"
)

// NewSettledMeter returns the meter of a machine with a constant utilization from 0 to 1. It sleeps for a minute, so
// it requires a synctest bubble.
func NewSettledMeter(utilization float64) *cpuload.ContentionMeter {
	var times cpuload.Times
	meter := cpuload.NewContentionMeter(func() (cpuload.Times, error) {
		times = cpuload.Times{Busy: times.Busy + utilization, Total: times.Total + 1}
		return times, nil
	})
	for range 60 {
		meter.MeasureContention()
		time.Sleep(time.Second)
	}
	return meter
}
