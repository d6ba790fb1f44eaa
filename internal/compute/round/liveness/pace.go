package liveness

import (
	"cmp"
	"slices"
	"time"
)

// journal/slow-proposer.md compares these with other values on recorded runs.
const (
	// A proposer's execution may take executionFactor times as long as its voters', plus executionAllowance.
	executionFactor    = 2
	executionAllowance = 2 * time.Millisecond
	// Its finalization time includes the proposal's trip to the voters, so it may exceed theirs by
	// Pace.TripTime or by 1/finalizationShareDivisor, plus finalizationAllowance.
	finalizationShareDivisor = 4
	finalizationAllowance    = 20 * time.Millisecond
	// finalizationWeightDivisor gives each round that share of the moving mean.
	finalizationWeightDivisor = 4
	// A round that takes maxFinalizationTime has waited for an outage, which says nothing about later rounds.
	maxFinalizationTime = time.Second
	// maxRoundExcess keeps one or two slow rounds, as after a garbage collection, from deciding.
	maxRoundExcess = 40 * time.Millisecond
	maxTotalExcess = 2 * maxRoundExcess
	// firstWithdrawalInterval doubles with each withdrawal. Voters that report false times thus make a member
	// withdraw at most 14 times in a day.
	firstWithdrawalInterval = 10 * time.Second
	// The same interval follows each takeover of an epoch beyond freeTakeoverCount. Otherwise those voters could
	// use the withdrawals of all members, and pass the role to their own seats again and again.
	freeTakeoverCount = 2
	// maxIntervalShift prevents an overflow, with an interval that exceeds a day.
	maxIntervalShift = 14
)

// Pace is how long a member takes, by its own clock.
type Pace struct {
	ExecutionTime time.Duration
	// FinalizationTime is a moving mean of the time from getting a proposal to its proof, or zero without a sample.
	FinalizationTime time.Duration
	// TripTime is half of a proposer's shortest time to a quorum. It is zero for any other member.
	TripTime time.Duration
}

// computeExcess returns the time by which p is slower than reference allows. It is negative for a fast p.
func (p Pace) computeExcess(reference Pace) time.Duration {
	excess := p.ExecutionTime - executionFactor*reference.ExecutionTime - executionAllowance
	if reference.FinalizationTime == 0 {
		return excess
	}
	allowedTime := reference.FinalizationTime + max(p.TripTime, reference.FinalizationTime/finalizationShareDivisor) + finalizationAllowance
	return max(excess, p.FinalizationTime-allowedTime)
}

// PaceMonitor tells a proposer that it is much slower than its voters, as on a starved machine or behind a
// slow link. It belongs to one epoch, and its zero value is ready for use.
//
// The voters time themselves, because a slow node also reads their votes late.
type PaceMonitor struct {
	finalizationTime time.Duration
	// own compares the node with its voters, and leader compares the leaders with the node.
	own, leader                    excessSum
	withdrawalCount, takeoverCount int
	// The node may not withdraw while one of these runs.
	withdrawalTimer, takeoverTimer, slowLeaderTimer timer
}

// excessSum is the time beyond the allowed one, less what later rounds have stayed below theirs.
type excessSum struct {
	total time.Duration
}

func (s *excessSum) addRound(excess time.Duration) {
	s.total = min(max(0, s.total+min(excess, maxRoundExcess)), maxTotalExcess+maxRoundExcess)
}

// HandleFinalizedRound takes the time since the node got the round's proposal.
func (m *PaceMonitor) HandleFinalizedRound(duration time.Duration) {
	if duration < maxFinalizationTime {
		m.finalizationTime = cmp.Or(m.finalizationTime, duration)
		m.finalizationTime += (duration - m.finalizationTime) / finalizationWeightDivisor
	}
}

// GetFinalizationTime returns the node's Pace.FinalizationTime.
func (m *PaceMonitor) GetFinalizationTime() time.Duration { return m.finalizationTime }

// HandleProposedRound compares the node with its voters, of which there is at least one. Two thirds of them
// must be faster for a round to count as slow.
func (m *PaceMonitor) HandleProposedRound(own Pace, voters []Pace) {
	slices.SortFunc(voters, func(a, b Pace) int { return cmp.Compare(own.computeExcess(b), own.computeExcess(a)) })
	m.own.addRound(own.computeExcess(voters[(2*len(voters)-1)/3]))
}

// HandleVotedRound compares a leader with the node. If the node is much faster as a voter and then slow
// as the successor, the cause is the work of the role, and a further withdrawal would only add to it.
func (m *PaceMonitor) HandleVotedRound(now time.Time, own, leader Pace) {
	m.leader.addRound(leader.computeExcess(own))
	if m.leader.total > maxRoundExcess {
		m.slowLeaderTimer.start(now, firstWithdrawalInterval)
	}
}

// HandleTakeover takes each change of the proposer within the epoch, whatever its cause.
func (m *PaceMonitor) HandleTakeover(now time.Time) {
	if shift := m.takeoverCount - freeTakeoverCount; shift >= 0 {
		m.takeoverTimer.start(now, firstWithdrawalInterval<<min(shift, maxIntervalShift))
	}
	m.takeoverCount++
}

// ShouldWithdraw reports whether another member would serve the runtime better.
func (m *PaceMonitor) ShouldWithdraw(now time.Time) bool {
	isWaiting := m.withdrawalTimer.isRunning(now) || m.takeoverTimer.isRunning(now) || m.slowLeaderTimer.isRunning(now)
	return m.own.total > maxTotalExcess && !isWaiting
}

// RecordWithdrawal starts the comparison anew.
func (m *PaceMonitor) RecordWithdrawal(now time.Time) {
	m.own = excessSum{}
	m.withdrawalTimer.start(now, firstWithdrawalInterval<<m.withdrawalCount)
	m.withdrawalCount++
}
