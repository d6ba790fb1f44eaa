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
	isSlow := m.leader.isSlow
	m.leader.isSlow = false
	if !m.isProposer() || !m.mayVote() {
		return
	}
	switch {
	case m.hasDiskStalled():
		m.disk = diskMonitor{}
	case m.handover.view == nil && (isSlow || m.isExecutionOverdue()) && m.hasQuorumWithoutSelf():
		m.membership.pace.RecordWithdrawal(m.now)
	default:
		return
	}
	m.withdraw()
}

func (m *Machine) withdraw() {
	m.withdrawnUntil = m.startTimer(withdrawalDuration)
	m.isReturnUnannounced = true
	m.recordMark(MarkWithdrawn)
	m.announceDeparture()
}

// hasQuorumWithoutSelf is false if the node knows that the quorum depends on its own vote.
func (m *Machine) hasQuorumWithoutSelf() bool {
	current := &m.membership
	return protocol.CanCertifyRounds(current.committee, current.active&^(current.self|current.faultySeats|current.lostSeats|m.findDepartedSeats()))
}

// isUnfitToLead reports whether the node should decline the first term of an epoch. No other member declines its
// turn, so a committee that is slow as a whole has one takeover, and a false report causes no more than that.
func (m *Machine) isUnfitToLead() bool { return m.lag.isLagging || m.membership.pace.IsStarved() }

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
