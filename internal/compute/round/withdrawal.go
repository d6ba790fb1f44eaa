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
	case m.membership.pace.ShouldWithdraw(m.now) && m.isWithdrawalCheap():
		m.membership.pace.RecordWithdrawal(m.now)
	default:
		return
	}
	m.withdrawnUntil = m.startTimer(withdrawalDuration)
	m.recordMark(MarkWithdrawn)
	m.announceDeparture()
}

// recordExecutionTime takes the time that came with a vote, or zero.
func (r *result) recordExecutionTime(seat uint32, executionTime time.Duration) {
	if executionTime > 0 {
		r.reportedExecutionTimes = append(r.reportedExecutionTimes, executionTime)
	}
	if seat == r.header.Input.ProposerSeat {
		r.leaderExecutionTime = executionTime
	}
}

// compareWithLeader takes any result when it has reached a quorum.
func (m *Machine) compareWithLeader(certified *result) {
	if certified.executed != nil && certified.leaderExecutionTime > 0 {
		m.membership.pace.HandleVotedRound(m.now, certified.executed.executionTime, certified.leaderExecutionTime)
	}
}

// compareWithVoters takes one of the node's own proposals when it has reached a quorum.
func (m *Machine) compareWithVoters(own *candidate, certified *result) {
	// Voters of an earlier release report nothing, and a minority of the voters must not decide.
	if reports := certified.reportedExecutionTimes; m.membership.isCurrent(own.proposal.Input) && 2*len(reports) >= m.membership.getQuorum() {
		m.membership.pace.HandleProposedRound(own.executionTime, reports)
	}
}

// isWithdrawalCheap is false if the epoch is ending anyway, if the successor would have to admit a backlog
// again, or if the quorum depends on the node's own vote.
func (m *Machine) isWithdrawalCheap() bool {
	if m.handover.view != nil || m.hasBacklog() || m.pool.Backlog().Count >= m.getBatchCapacity().Count {
		return false
	}
	current := &m.membership
	return current.canCertifyRounds(current.active &^ current.self &^ current.faultySeats &^ m.findDepartedSeats())
}
