package round

import "time"

// withdrawalDuration leaves time for a takeover, which any vote or proposal of the node would call off.
const withdrawalDuration = time.Second

// withdrawIfSlow passes the proposer's role on before any seat has to wait for a timeout.
func (m *Machine) withdrawIfSlow() {
	m.scheduleWakeup(m.withdrawnUntil)
	if !m.isProposer() || !m.mayVote() {
		return
	}
	switch {
	case m.hasDiskStalled():
		m.disk = diskMonitor{}
	case m.membership.pace.ShouldWithdraw(m.now) && m.hasAbleSuccessor():
		m.membership.pace.RecordWithdrawal(m.now)
	default:
		return
	}
	m.withdrawnUntil = m.startTimer(withdrawalDuration)
	m.recordMark(MarkWithdrawn)
	m.announceDeparture()
}

// compareExecutionTimes takes one of the node's own proposals when it has reached a quorum.
func (m *Machine) compareExecutionTimes(own *candidate, certified *result) {
	// Voters of an earlier release report nothing, and a minority of the voters must not decide.
	if reports := certified.reportedExecutionTimes; m.membership.isCurrent(own.proposal.Input) && 2*len(reports) >= m.membership.getQuorum() {
		m.membership.pace.HandleRound(own.executionTime, reports)
	}
}

// hasAbleSuccessor is false if the epoch is ending anyway, or if the quorum depends on the node's own vote.
func (m *Machine) hasAbleSuccessor() bool {
	current := &m.membership
	others := current.active &^ current.self &^ current.faultySeats &^ m.findDepartedSeats()
	return m.handover.view == nil && current.canCertifyRounds(others)
}
