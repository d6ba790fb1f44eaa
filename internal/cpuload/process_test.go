package cpuload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessMonitorFollowsARiseAtOnceAndBridgesAPause(t *testing.T) {
	var monitor ProcessMonitor
	now, cpuTime := time.Unix(1000, 0), time.Hour
	measureAfter := func(elapsed time.Duration, busyCores float64) float64 {
		now, cpuTime = now.Add(elapsed), cpuTime+time.Duration(busyCores*float64(elapsed))
		return monitor.MeasureBusyCores(now, func() time.Duration { return cpuTime })
	}
	require.InDelta(t, 0, measureAfter(0, 0), 0.01, "the time before the start does not count")
	require.InDelta(t, 3, measureAfter(100*time.Millisecond, 3), 0.01)
	require.InDelta(t, 2.01, measureAfter(100*time.Millisecond, 0), 0.01)
	require.InDelta(t, 0.5, measureAfter(3*time.Second, 0.5), 0.01)
}
