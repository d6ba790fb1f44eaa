package executor

import (
	"time"

	"github.com/maren-ledger/maren/protocol"
)

const (
	// A proposer resigns once its slow rounds add up to maxSlowTime, less Tuning.BatchInterval for each
	// other round. One round counts for at most half, so that a single pause causes no takeover.
	maxSlowTime = 500 * time.Millisecond
	// slowRoundIntervals is the execution time, in Tuning.BatchInterval, from which a round can count as slow.
	// Below it, a takeover would cost more than it saves.
	slowRoundIntervals = 2
)

// resignation lets a proposer on a slow or crowded machine pass its role on. Backups replace any
// other slow member, but every round waits for the proposer's execution of the previous one, and its
// full rounds restart the stall timers.
type resignation struct {
	slowTime time.Duration
	// until is zero unless the node has resigned in this epoch, which it does at most once.
	until time.Time
}

// recordOwnExecution must follow the proposer's vote, since a vote cancels a departure.
func (m *Machine) recordOwnExecution(own *result, duration time.Duration) {
	members := &m.membership
	if !m.isLongRound(duration) || own.awaitedSince.IsZero() || m.now.Sub(own.awaitedSince) < duration/3 {
		members.resignation.slowTime = max(0, members.resignation.slowTime-m.Tuning.BatchInterval)
		return
	}
	members.resignation.slowTime += min(duration, maxSlowTime/2)
	if members.resignation.slowTime >= maxSlowTime && members.resignation.until.IsZero() && m.hasSuccessors(members.liars) {
		members.resignation.until = m.now.Add(stallHoldSteps * m.Tuning.TakeoverStep)
		m.recordMark(MarkResigned)
		m.announceDeparture()
	}
}

// isAbstaining holds until the takeover. It also ends without one, so a resignation costs no quorum.
func (m *Machine) isAbstaining() bool {
	return m.isProposer() && !m.isDue(m.membership.resignation.until)
}

// hasSuccessors reports whether the other members, without excluded, can form a quorum.
func (m *Machine) hasSuccessors(excluded protocol.SeatSet) bool {
	members := &m.membership
	return (members.active &^ members.departed &^ members.self &^ excluded).Len() >= members.getQuorum()
}
