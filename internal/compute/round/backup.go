package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/protocol"
)

// collectVotes sends each round of the branch that lacks a quorum to enough members.
func (m *Machine) collectVotes() {
	certified, pending := m.splitBranch()
	for index, result := range pending {
		if result.isCertified() {
			continue
		}
		candidate, ancestors := result.executed, m.branch[:len(certified)+index]
		// Later rounds wait for this one at every member, so only its delay says anything.
		if index == 0 && candidate.requestedSeats != 0 {
			m.checkVoteTimers(result, ancestors)
		}
		m.callMembers(candidate, ancestors, m.selectRecipients(candidate, result.signers)&^candidate.requestedSeats&^result.signers)
	}
}

// checkVoteTimers marks the silent members as lagging and, later, sends them the round again.
func (m *Machine) checkVoteTimers(waiting *result, ancestors []*result) {
	candidate := waiting.executed
	silent := candidate.requestedSeats &^ waiting.signers & m.membership.active
	startedAt := findLatestTime(m.findVoteTimerStart(waiting, candidate), candidate.calledAt)
	if m.isDue(startedAt.Add(m.computeVoteTimeout())) {
		m.membership.lagging |= silent
	}
	if m.isDue(startedAt.Add(m.Tuning.RetryInterval + maxUncertifiedRounds*m.estimateRoundTime())) {
		// A repeated call assumes nothing: the member may have restarted, or hold the data of a fork.
		for _, ancestor := range ancestors {
			if ancestor.data != nil {
				m.sendRoundData(m.membership.listPeers(silent), ancestor.data)
			}
		}
		m.recordMark(MarkCallRepeated)
		m.callMembers(candidate, ancestors, silent)
	}
}

// computeVoteTimeout has a cap, or a member could raise it by voting ever later.
func (m *Machine) computeVoteTimeout() time.Duration {
	return min(max(m.leader.voteDelay.computeUpperBound(), m.Tuning.MinVoteTimeout), m.Tuning.StallTimeout/3) + m.estimateRoundTime()
}

// recordVoteDelay stops treating a member as lagging once one of its votes arrives in time.
func (m *Machine) recordVoteDelay(voted *result, seat uint32) {
	candidate := m.window.rounds[voted.getRound()].findCandidate(voted.inputHash)
	if candidate == nil || !candidate.requestedSeats.Has(seat) {
		return
	}
	if candidate.phase == executionRunning && voted.signers.Len() == max(1, m.membership.getQuorum()/2) {
		voted.awaitedSince = m.now
	}
	if voted.halfVotedAt.IsZero() && (voted.signers&^m.membership.self).Len() >= m.membership.getQuorum()/2 {
		voted.halfVotedAt = m.now
		m.leader.halfVotedAt = m.now
	}
	if candidate.phase == executionRunning || m.now.Sub(m.findVoteTimerStart(voted, candidate)) <= m.computeVoteTimeout() {
		m.membership.lagging &^= protocol.SeatSet(0).With(seat)
	}
}

// selectRecipients returns the seats that should execute a candidate, given its signers so far:
// the primaries, all backups after a mismatch, and after a delay as many as are needed, plus one.
func (m *Machine) selectRecipients(candidate *candidate, signers protocol.SeatSet) protocol.SeatSet {
	members := &m.membership
	if slices.ContainsFunc(m.window.rounds[candidate.proposal.Input.Round].results, func(other *result) bool {
		return other.inputHash == candidate.inputHash && other.executed == nil && other.signers != 0
	}) {
		return members.active
	}
	unreliable := (members.lagging | members.faultySeats) &^ signers &^ members.self
	recipients := (members.getPrimaries() | candidate.requestedSeats | signers | members.self) & members.active
	if (recipients &^ unreliable).Len() >= members.getQuorum() {
		return recipients
	}
	for seat := range (members.active &^ recipients &^ unreliable).All() {
		if recipients = recipients.With(seat); (recipients &^ unreliable).Len() > members.getQuorum() {
			return recipients
		}
	}
	return members.active
}

// callMembers sends a proposal to seats, after those of its ancestors without a quorum that they
// lack. The signers of the other ancestors have pushed their data.
func (m *Machine) callMembers(candidate *candidate, ancestors []*result, seats protocol.SeatSet) {
	members := &m.membership
	if seats &^= members.self; seats == 0 {
		return
	}
	for index, ancestor := range ancestors {
		if !ancestor.isCertified() {
			m.callMembers(ancestor.executed, ancestors[:index], seats&^ancestor.signers&^ancestor.executed.requestedSeats)
		}
	}
	for range (seats &^ candidate.requestedSeats &^ members.getPrimaries()).Len() {
		m.recordMark(MarkBackupCalled)
	}
	candidate.requestedSeats, candidate.calledAt = candidate.requestedSeats|seats, m.now
	m.startTimer(m.computeVoteTimeout())
	m.sendProposal(members.listPeers(seats), candidate.proposal)
}
