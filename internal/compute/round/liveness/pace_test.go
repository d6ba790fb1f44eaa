package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listReports returns the paces of six voters, of which falseCount report a nanosecond.
func listReports(executionTime time.Duration, falseCount int) []Pace {
	return slices.Concat(slices.Repeat([]Pace{{ExecutionTime: executionTime}}, 6-falseCount), slices.Repeat([]Pace{{ExecutionTime: 1, FinalizationTime: 1}}, falseCount))
}

func TestThirdSlowRoundInARowCallsForAWithdrawal(t *testing.T) {
	var monitor PaceMonitor
	for _, expected := range []bool{false, false, true} {
		monitor.HandleProposedRound(Pace{ExecutionTime: time.Second}, listReports(5*time.Millisecond, 0))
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
		monitor.HandleProposedRound(Pace{ExecutionTime: executionTime}, listReports(5*time.Millisecond, 0))
		require.False(t, monitor.ShouldWithdraw(time.Unix(0, 0)))
	}
}

func TestFalseReportsCauseABoundedNumberOfWithdrawals(t *testing.T) {
	const executionTime = 100 * time.Millisecond
	// After the first six, each follows the longest wait of 320 s.
	const maxCount = 275
	for falseCount, expectedCount := range map[int]int{3: 0, 4: maxCount, 6: maxCount} {
		var monitor PaceMonitor
		withdrawalCount, start := 0, time.Unix(0, 0)
		for now := start; now.Sub(start) < 24*time.Hour; now = now.Add(time.Second) {
			monitor.HandleProposedRound(Pace{ExecutionTime: executionTime}, listReports(executionTime, falseCount))
			if monitor.ShouldWithdraw(now) {
				monitor.RecordWithdrawal(now)
				withdrawalCount++
			}
		}
		require.Equal(t, expectedCount, withdrawalCount, "false_count=%d", falseCount)
	}
}

func TestBackoffRecoversByOneStepInEachQuietMinute(t *testing.T) {
	const maxInterval = firstWithdrawalInterval << maxIntervalShift
	for quietTime, expected := range map[time.Duration]time.Duration{
		recoveryInterval - 1: maxInterval, recoveryInterval: maxInterval / 2, time.Hour: firstWithdrawalInterval,
	} {
		var waits backoff
		now := time.Unix(0, 0)
		for range 100 {
			waits.recordEvent(now, 0)
		}
		now = now.Add(maxInterval + quietTime)
		waits.recordEvent(now, 0)
		require.True(t, waits.isWaiting(now.Add(expected-1)), "quiet_time=%v", quietTime)
		require.False(t, waits.isWaiting(now.Add(expected)), "quiet_time=%v", quietTime)
	}
}

func TestNoSpacingOfFalseReportsCausesMoreThanOneWithdrawalAMinute(t *testing.T) {
	for quietTime := time.Duration(0); quietTime < 10*recoveryInterval; quietTime += 10 * time.Second {
		var waits backoff
		count, start := 0, time.Unix(0, 0)
		for now := start; now.Sub(start) < 24*time.Hour; now = waits.endsAt.Add(quietTime) {
			waits.recordEvent(now, 0)
			count++
		}
		require.LessOrEqual(t, count, 24*60, "quiet_time=%v", quietTime)
	}
}

func TestThirdTakeoverOfAnEpochDelaysTheNextWithdrawal(t *testing.T) {
	var monitor PaceMonitor
	for range 3 {
		monitor.HandleFollowedRound(time.Second, 5*time.Millisecond)
		monitor.HandleProposedRound(Pace{ExecutionTime: time.Second}, listReports(5*time.Millisecond, 0))
	}
	now := time.Unix(0, 0)
	for _, interval := range []time.Duration{0, 0, 10 * time.Second, 20 * time.Second} {
		monitor.HandleTakeover(now)
		require.Equal(t, interval == 0, monitor.ShouldWithdraw(now.Add(interval-1)))
		require.True(t, monitor.ShouldWithdraw(now.Add(interval)))
	}
	for range 100 {
		monitor.HandleTakeover(now)
		require.False(t, monitor.ShouldWithdraw(now.Add(20*time.Second)))
	}
}

func TestSuccessorWithdrawsAtOnceOnlyIfItWasAsSlowAsAVoter(t *testing.T) {
	const slowTime, fastTime = 200 * time.Millisecond, 5 * time.Millisecond
	now := time.Unix(0, 0)
	for timeAsVoter, expected := range map[time.Duration]bool{slowTime: true, fastTime: false} {
		var monitor PaceMonitor
		for range 3 {
			monitor.HandleFollowedRound(timeAsVoter, fastTime)
		}
		monitor.HandleTakeover(now)
		for range 3 {
			monitor.HandleProposedRound(Pace{ExecutionTime: slowTime}, listReports(fastTime, 0))
		}
		require.Equal(t, expected, monitor.ShouldWithdraw(now))
		require.True(t, monitor.ShouldWithdraw(now.Add(firstWithdrawalInterval)))
	}
}

func TestLateFinalizationCallsForAWithdrawalUnlessTheTripToTheVotersExplainsIt(t *testing.T) {
	const voterTime = 200 * time.Millisecond
	for delay, expected := range map[time.Duration]bool{70 * time.Millisecond: false, 100 * time.Millisecond: true} {
		var monitor PaceMonitor
		for range 20 {
			monitor.HandleFinalizedRound(voterTime + delay)
			monitor.HandleProposedRound(Pace{FinalizationTime: monitor.GetFinalizationTime()}, slices.Repeat([]Pace{{FinalizationTime: voterTime}}, 6))
		}
		require.Equal(t, expected, monitor.ShouldWithdraw(time.Unix(0, 0)), "delay=%s", delay)
	}
}

func TestBusyProposerWithdrawsOnlyForAMuchFasterMachine(t *testing.T) {
	const voterTime = 30 * time.Millisecond
	for name, test := range map[string]struct {
		cpu                      CPUUsage
		slowdown, voterCoreCount int
		expected                 bool
	}{
		"equal small hosts":       {CPUUsage{CoreCount: 1, BusyCores: 0.7}, 9, 1, false},
		"equal large hosts":       {CPUUsage{CoreCount: 8, BusyCores: 4}, 9, 8, false},
		"voters of unknown size":  {CPUUsage{CoreCount: 1, BusyCores: 0.7}, 9, 0, false},
		"voters with more cores":  {CPUUsage{CoreCount: 1, BusyCores: 0.7}, 4, 8, true},
		"starved by other work":   {CPUUsage{CoreCount: 8, BusyCores: 1.1}, 4, 8, true},
		"slower than any duty is": {CPUUsage{CoreCount: 1, BusyCores: 0.7}, 20, 1, true},
	} {
		var monitor PaceMonitor
		own := Pace{ExecutionTime: time.Duration(test.slowdown) * voterTime, FinalizationTime: 900 * time.Millisecond, CPU: test.cpu}
		voter := Pace{ExecutionTime: voterTime, FinalizationTime: 200 * time.Millisecond, CPU: CPUUsage{CoreCount: test.voterCoreCount}}
		for range 10 {
			monitor.HandleProposedRound(own, slices.Repeat([]Pace{voter}, 8))
		}
		require.Equal(t, test.expected, monitor.ShouldWithdraw(time.Unix(0, 0)), name)
	}
}
