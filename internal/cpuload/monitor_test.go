package cpuload

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMonitorFollowsALoadWithinSeconds(t *testing.T) {
	now := time.Unix(1000, 0)
	times := Times{Busy: 100, Total: 100}
	var readErr error
	monitor := Monitor{ReadTimes: func() (Times, error) { return times, readErr }}
	measureAfter := func(seconds int, utilization float64) (idleFraction float64) {
		for range seconds {
			now = now.Add(time.Second)
			times = Times{Busy: times.Busy + 8*utilization, Total: times.Total + 8}
			idleFraction = monitor.MeasureIdleFraction(now)
		}
		return idleFraction
	}
	require.InDelta(t, 1, measureAfter(2, 0), 0.01, "the time before the start does not count")
	require.InDelta(t, 0.25, measureAfter(4, 0.8), 0.02)
	require.InDelta(t, 0.88, measureAfter(10, 0.1), 0.02)
	readErr = errors.ErrUnsupported
	require.InDelta(t, 1, measureAfter(1, 1), 0.01)
}
