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
	// own compares the node with its voters, and leader compares the leaders with the node.
	own, leader     excessSum
	withdrawalCount int
	// The node may not withdraw while one of these runs.
	withdrawalTimer, slowLeaderTimer timer
}

// excessSum is the execution time beyond the allowed one, less what later rounds have stayed below theirs.
type excessSum struct {
	total time.Duration
}

func (s *excessSum) addRound(executionTime, referenceTime time.Duration) {
	excess := min(executionTime-paceFactor*referenceTime-paceAllowance, maxRoundExcess)
	s.total = min(max(0, s.total+excess), maxTotalExcess+maxRoundExcess)
}

// HandleProposedRound compares the node's execution time with the voters', of which there is at least one.
// Two thirds of them must be faster for a round to count as slow.
func (m *PaceMonitor) HandleProposedRound(executionTime time.Duration, reportedTimes []time.Duration) {
	sorted := slices.Sorted(slices.Values(reportedTimes))
	m.own.addRound(executionTime, sorted[(2*len(sorted)-1)/3])
}

// HandleVotedRound compares a leader's execution time with the node's. If the node is much faster as a voter and
// then slow as the successor, the cause is the work of the role, and a further withdrawal would only add to it.
func (m *PaceMonitor) HandleVotedRound(now time.Time, executionTime, leaderTime time.Duration) {
	m.leader.addRound(leaderTime, executionTime)
	if m.leader.total > maxRoundExcess {
		m.slowLeaderTimer.start(now, firstWithdrawalInterval)
	}
}

// ShouldWithdraw reports whether another member would serve the runtime better.
func (m *PaceMonitor) ShouldWithdraw(now time.Time) bool {
	return m.own.total > maxTotalExcess && !m.withdrawalTimer.isRunning(now) && !m.slowLeaderTimer.isRunning(now)
}

// RecordWithdrawal starts the measurement anew.
func (m *PaceMonitor) RecordWithdrawal(now time.Time) {
	m.own = excessSum{}
	m.withdrawalTimer.start(now, firstWithdrawalInterval<<m.withdrawalCount)
	m.withdrawalCount++
}
