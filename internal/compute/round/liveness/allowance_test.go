package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOwnWorkExtendsTheProgressTimeoutUpToItsBound(t *testing.T) {
	for workTime, timeout := range map[time.Duration]time.Duration{
		750 * time.Millisecond: ProgressTimeout, 2 * time.Second: 8 * time.Second, time.Hour: MaxProgressTimeout,
	} {
		f := newFixture()
		f.facts.Allowance = ComputeAllowance(workTime)
		f.waitWithHeartbeats(timeout - time.Millisecond)
		require.Equal(t, StateFollowing, f.State(), "work_time=%v", workTime)
		f.waitWithHeartbeats(time.Millisecond)
		require.Equal(t, StateReplacing, f.State(), "work_time=%v", workTime)
	}
}

func TestAllowanceOutlastsFasterWorkAndExpiresWithItsTimeout(t *testing.T) {
	var monitor WorkMonitor
	start := time.Unix(0, 0)
	monitor.HandleWork(start, 2*time.Second)
	monitor.HandleWork(start.Add(time.Second), time.Millisecond)
	for elapsed, expected := range map[time.Duration]time.Duration{8*time.Second - 1: 5 * time.Second, 8 * time.Second: 0} {
		allowance, _ := monitor.GetAllowance(start.Add(elapsed))
		require.Equal(t, expected, allowance, "elapsed=%v", elapsed)
	}
}
