package round

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/protocol"
)

// The successor is the first proposer of the next committee. Hosts watch its heartbeats while the old committee
// still works, so one that has failed by then is replaced without a pause.

// findNextMember names the next committee's first active member that matches, or returns "".
func (m *Machine) findNextMember(matches func(node string) bool) string {
	committees := m.getNewestView().Committees
	next := committees.GetNext()
	if m.handover.view != nil {
		next = committees.GetCurrent()
	}
	for seat := range protocol.FindActiveMembers(committees, next).All() {
		if node := next.Members[seat].Node; matches(node) {
			return node
		}
	}
	return ""
}

// findSuccessor names the first proposer of the next committee, or returns "".
func (m *Machine) findSuccessor() string {
	return m.findNextMember(func(string) bool { return true })
}

// findNextLeader names the member that will propose the new epoch's first round: the successor or, if that is
// absent, its first challenger. It requires a withheld view.
func (m *Machine) findNextLeader() string {
	successor := m.findSuccessor()
	if !m.isSuccessorAbsent() {
		return successor
	}
	return m.findNextMember(func(node string) bool { return node != successor && !m.isInLostRegion(node) })
}

// findSuccessorAwaitTime returns since when the successor has owed a heartbeat. It requires a withheld view.
func (m *Machine) findSuccessorAwaitTime() time.Time {
	return liveness.FindLatestTime(m.handover.startedAt, m.handover.successorLastHeardAt)
}

// isSuccessorAbsent needs no alert, because a successor that has nothing to wait for sends a Handover.
func (m *Machine) isSuccessorAbsent() bool {
	isAwaited := m.handover.view != nil && !m.handover.hasSuccessorStarted
	return isAwaited && m.hasPassed(m.findSuccessorAwaitTime().Add(liveness.HandoverSilenceTimeout))
}

// findAbsentSeats returns the seats of a lost region, and that of a first proposer which was absent at the handover
// and has sent nothing since.
func (m *Machine) findAbsentSeats() protocol.SeatSet {
	if m.hasPassed(m.membership.absenceEndsAt) {
		return m.membership.lostSeats
	}
	m.scheduleWakeup(m.membership.absenceEndsAt)
	return m.membership.absentSeats | m.membership.lostSeats
}

// recordProposerMessage takes a heartbeat or a round message of the current proposer.
func (m *Machine) recordProposerMessage() {
	m.handover.proposerHeardAt = m.now
	m.membership.absenceEndsAt = time.Time{}
}

// isWaitingSuccessor reports whether the node will be the proposer once the old committee has finished.
func (m *Machine) isWaitingSuccessor() bool {
	return m.handover.view != nil && m.findSuccessor() == m.Node && !m.departing && !m.handover.isDeclining
}

// recordSuccessorHeartbeat also takes one that precedes the node's own view of the new epoch.
func (m *Machine) recordSuccessorHeartbeat(sender string) {
	if sender != m.findSuccessor() {
		return
	}
	m.handover.successorLastHeardAt = m.now
	if !m.hasHeardSuccessor() {
		m.handover.successorHeardAt = m.now
	}
}

// hasHeardSuccessor ignores the heartbeats that the successor has sent in an earlier role.
func (m *Machine) hasHeardSuccessor() bool {
	state := &m.handover
	return state.view != nil && state.successorHeardAt.After(state.startedAt.Add(-liveness.HeartbeatInterval))
}
