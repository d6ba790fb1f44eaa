package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/protocol"
)

// withdrawalDuration leaves time for a takeover, which any vote or proposal of the node would call off.
const withdrawalDuration = time.Second

func (m *Machine) isWithdrawn() bool { return !m.hasPassed(m.withdrawnUntil) }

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
	m.isReturnUnannounced = true
	m.recordMark(MarkWithdrawn)
	m.announceDeparture()
}

// isWithdrawalCheap is false if the epoch is ending anyway, if the successor would have to admit a backlog
// again, or if the quorum depends on the node's own vote.
func (m *Machine) isWithdrawalCheap() bool {
	if m.handover.view != nil || m.hasBacklog() || m.pool.Backlog().Count >= m.getBatchCapacity().Count {
		return false
	}
	current := &m.membership
	return protocol.CanCertifyRounds(current.committee, current.active&^current.self&^current.faultySeats&^m.findDepartedSeats())
}

// castDeferredVotes completes the rounds in flight after a withdrawal that no takeover has followed.
func (m *Machine) castDeferredVotes() {
	_, pending := m.splitBranch()
	for _, result := range pending {
		if !result.isCertified() && result.executed.isVoteDeferred {
			m.voteIfTimely(result)
		}
	}
}

// announceReturn takes the node's vote as a leader. The hosts that get none of its votes would otherwise forward
// their transactions to the next member for departureLifetime.
func (m *Machine) announceReturn(voted *candidate) {
	if !m.isReturnUnannounced {
		return
	}
	m.isReturnUnannounced = false
	informed := m.membership.listPeers(voted.voteRecipients & m.membership.active)
	m.sendVote(slices.DeleteFunc(m.removeSelf(m.view.Hosts), func(host string) bool { return slices.Contains(informed, host) }), voted)
}
