package round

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

// leaderTransfer lets a proposer on a slow or crowded machine pass its role on. Backups replace any
// other slow member, but every round waits for the proposer's execution of the previous one, and its
// full rounds restart the stall timers.
type leaderTransfer struct {
	slowTime time.Duration
	// until is zero unless the node has resigned in this epoch, which it does at most once.
	until time.Time
}

// recordOwnExecution must follow the proposer's vote, since a vote cancels a departure.
func (m *Machine) recordOwnExecution(own *result, duration time.Duration) {
	members := &m.membership
	if !m.isLongRound(duration) || own.awaitedSince.IsZero() || m.now.Sub(own.awaitedSince) < duration/3 {
		members.leaderTransfer.slowTime = max(0, members.leaderTransfer.slowTime-m.Tuning.BatchInterval)
		return
	}
	members.leaderTransfer.slowTime += min(duration, maxSlowTime/2)
	if members.leaderTransfer.slowTime >= maxSlowTime && members.leaderTransfer.until.IsZero() && m.hasSuccessors(members.faultySeats) {
		members.leaderTransfer.until = m.now.Add(stallHoldSteps * m.Tuning.TakeoverStep)
		m.recordMark(MarkResigned)
		m.announceDeparture()
	}
}

// isTransferPending holds until the takeover. It also ends without one, so a transfer costs no quorum.
func (m *Machine) isTransferPending() bool {
	return m.isProposer() && !m.isDue(m.membership.leaderTransfer.until)
}

// hasSuccessors reports whether the other members, without excluded, can form a quorum.
func (m *Machine) hasSuccessors(excluded protocol.SeatSet) bool {
	members := &m.membership
	return (members.active &^ members.departed &^ members.self &^ excluded).Len() >= members.getQuorum()
}
