package liveness

import (
	"slices"
	"time"
)

// journal/slow-proposer.md compares these with other values on recorded runs.
const (
	// An execution may take paceFactor times as long as the voters', plus paceAllowance.
	paceFactor    = 2
	paceAllowance = 2 * time.Millisecond
	// maxRoundExcess keeps one or two slow rounds, as after a garbage collection, from deciding.
	maxRoundExcess = 40 * time.Millisecond
	maxTotalExcess = 2 * maxRoundExcess
	// firstWithdrawalInterval doubles with each withdrawal. Voters that report false times thus make a member
	// withdraw at most 14 times in a day.
	firstWithdrawalInterval = 10 * time.Second
)

// PaceMonitor tells a proposer that it executes much more slowly than its voters, which shows a machine on
// which everything is late. It belongs to one epoch, and its zero value is ready for use.
//
// The voters time themselves, because a slow node also reads their votes late.
type PaceMonitor struct {
	// totalExcess is the time beyond the allowed one, less what later rounds have stayed below theirs.
	totalExcess     time.Duration
	withdrawalCount int
	// withdrawalTimer runs while the node may not withdraw again.
	withdrawalTimer timer
}

// HandleRound compares the node's execution time with the voters', of which there is at least one.
// Two thirds of them must be faster for a round to count as slow.
func (m *PaceMonitor) HandleRound(executionTime time.Duration, reportedTimes []time.Duration) {
	sorted := slices.Sorted(slices.Values(reportedTimes))
	allowedTime := paceFactor*sorted[(2*len(sorted)-1)/3] + paceAllowance
	m.totalExcess = min(max(0, m.totalExcess+min(executionTime-allowedTime, maxRoundExcess)), maxTotalExcess+maxRoundExcess)
}

// ShouldWithdraw reports whether another member would serve the runtime better.
func (m *PaceMonitor) ShouldWithdraw(now time.Time) bool {
	return m.totalExcess > maxTotalExcess && !m.withdrawalTimer.isRunning(now)
}

// RecordWithdrawal starts the measurement anew.
func (m *PaceMonitor) RecordWithdrawal(now time.Time) {
	m.totalExcess = 0
	m.withdrawalTimer.start(now, firstWithdrawalInterval<<m.withdrawalCount)
	m.withdrawalCount++
}
