package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listReports returns the times of six voters, of which falseCount report a microsecond.
func listReports(executionTime time.Duration, falseCount int) []time.Duration {
	return slices.Concat(slices.Repeat([]time.Duration{executionTime}, 6-falseCount), slices.Repeat([]time.Duration{time.Microsecond}, falseCount))
}

func TestThirdSlowRoundInARowCallsForAWithdrawal(t *testing.T) {
	var monitor PaceMonitor
	for _, expected := range []bool{false, false, true} {
		monitor.HandleProposedRound(time.Second, listReports(5*time.Millisecond, 0))
		require.Equal(t, expected, monitor.ShouldWithdraw(time.Unix(0, 0)))
	}
}

func TestRareSlowRoundsCallForNoWithdrawal(t *testing.T) {
	var monitor PaceMonitor
	for index := range 1000 {
		executionTime := 5 * time.Millisecond
		if index%10 == 0 {
			executionTime = time.Second
		}
		monitor.HandleProposedRound(executionTime, listReports(5*time.Millisecond, 0))
		require.False(t, monitor.ShouldWithdraw(time.Unix(0, 0)))
	}
}

func TestFalseReportsCauseABoundedNumberOfWithdrawals(t *testing.T) {
	const executionTime = 100 * time.Millisecond
	for falseCount, expectedCount := range map[int]int{3: 0, 4: 14, 6: 14} {
		var monitor PaceMonitor
		withdrawalCount, start := 0, time.Unix(0, 0)
		for now := start; now.Sub(start) < 24*time.Hour; now = now.Add(time.Second) {
			monitor.HandleProposedRound(executionTime, listReports(executionTime, falseCount))
			if monitor.ShouldWithdraw(now) {
				monitor.RecordWithdrawal(now)
				withdrawalCount++
			}
		}
		require.Equal(t, expectedCount, withdrawalCount, "false_count=%d", falseCount)
	}
}

func TestSuccessorWithdrawsAtOnceOnlyIfItWasAsSlowAsAVoter(t *testing.T) {
	const slowTime, fastTime = 200 * time.Millisecond, 5 * time.Millisecond
	now := time.Unix(0, 0)
	for timeAsVoter, expected := range map[time.Duration]bool{slowTime: true, fastTime: false} {
		var monitor PaceMonitor
		for range 3 {
			monitor.HandleVotedRound(now, timeAsVoter, slowTime)
		}
		for range 3 {
			monitor.HandleProposedRound(slowTime, listReports(fastTime, 0))
		}
		require.Equal(t, expected, monitor.ShouldWithdraw(now))
		require.True(t, monitor.ShouldWithdraw(now.Add(firstWithdrawalInterval)))
	}
}
