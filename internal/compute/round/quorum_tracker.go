package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/estimate"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxVoteTimeout caps the adaptive wait for votes, or a member could raise it by voting ever later.
	maxVoteTimeout = 133 * time.Millisecond
	// spareRetention exceeds the intervals in which an overloaded primary happens to vote in time.
	spareRetention = 5 * time.Second
	// marginSpareRetention is shorter, because the spares of a margin quorum cover only one late vote.
	marginSpareRetention = 2 * time.Second
	// spareCount is the fewest with which a margin quorum can skip a seat.
	spareCount = 2
	// minLargeRoundOutcomes is the size from which the voters' speeds, and not the network, decide a round's time. Few
	// runtimes of a network have such rounds, so a stall that all of them see adds few executions.
	minLargeRoundOutcomes = 256
)

// quorumTracker gets a leader's rounds their quorums: it calls the primaries, and backups and reserve seats when
// votes are late.
//
// It owns candidate.requestedSeats, which only grows, candidate.calledAt and result.halfVotedAt. A seat is called to
// a round only after that round's ancestors without a quorum. Only the first such round has timers.
type quorumTracker struct {
	*sharedState
	peers      *peerHealth
	local      *localHealth
	leadership *leadership

	// callsReserve is set while the node sends its rounds to the reserve seats too.
	callsReserve bool
	// sparesCalledUntil is the end of the time after a late vote in which the node calls spare backups.
	sparesCalledUntil time.Time
	// largeRoundSparesUntil is the same for rounds of minLargeRoundOutcomes.
	largeRoundSparesUntil time.Time
	// voteDelay is the time from the node's own execution to the quorum.
	voteDelay estimate.Duration
}

// collectVotes sends each round of the branch that lacks a quorum to enough members.
func (q *quorumTracker) collectVotes() {
	certified, pending := q.window.splitBranch()
	for index, result := range pending {
		if result.isCertified() {
			continue
		}
		candidate := result.executed
		ancestors := q.window.branch[:len(certified)+index]
		// Members execute rounds in order, so a missing vote counts only in the first pending round.
		if index == 0 && candidate.requestedSeats != 0 {
			q.checkReserveTimer(result)
			q.checkVoteTimers(result, ancestors)
		}
		recipients := q.selectRecipients(candidate, result.signers)
		q.callMembers(candidate, ancestors, recipients&^candidate.requestedSeats&^result.signers)
	}
}

// checkVoteTimers marks the members whose votes are missing as stragglers and, later, calls them again.
func (q *quorumTracker) checkVoteTimers(waiting *result, ancestors []*result) {
	candidate := waiting.executed
	missing := candidate.requestedSeats &^ waiting.signers & q.membership.active
	voteDeadline := q.findVoteDeadline(waiting, candidate)
	q.scheduleWakeup(voteDeadline)
	if q.hasPassed(voteDeadline) {
		q.peers.markStragglers(missing | q.membership.self&^waiting.signers)
		if !waiting.halfVotedAt.IsZero() {
			q.sparesCalledUntil = q.now.Add(q.getSpareRetention())
			if isLargeRound(waiting) {
				q.largeRoundSparesUntil = q.sparesCalledUntil
			}
			q.peers.markUnresponsive(waiting.signers, missing)
			q.peers.probeRegionsOf(missing)
		}
	}

	calledAt := liveness.FindLatestTime(candidate.executedAt, candidate.calledAt)
	repeatAt := calledAt.Add(q.Tuning.RetryInterval + maxUncertifiedRounds*q.local.getExecutionAllowance() + q.getTransferAllowance(waiting, candidate))
	q.scheduleWakeup(repeatAt)
	if q.hasPassed(repeatAt) {
		// A repeated call assumes nothing: the member may have restarted, or hold the data of a fork.
		for _, ancestor := range ancestors {
			q.window.sendRound(q.membership.listPeers(missing), ancestor)
		}
		q.recordMark(MarkCallRepeated)
		q.callMembers(candidate, ancestors, missing)
	}
}

// findVoteDeadline returns the time from which a vote is late. It is never before half a quorum of the other
// members has voted or, until then, before they could finish the previous round. Members that are slow
// together therefore cause no backup call, which would only take more of their CPU time.
func (q *quorumTracker) findVoteDeadline(waiting *result, called *candidate) time.Time {
	expectedAt := liveness.FindLatestTime(called.executedAt, called.calledAt).Add(q.computeVoteTimeout())
	othersVotedAt := waiting.halfVotedAt
	if othersVotedAt.IsZero() {
		othersVotedAt = q.window.findCertifiedHead().certifiedAt
	}
	allowance := q.local.getExecutionAllowance() + q.local.getContentionAllowance() + q.getTransferAllowance(waiting, called)
	return liveness.FindLatestTime(expectedAt, othersVotedAt.Add(q.Tuning.MinVoteTimeout)).Add(allowance)
}

// computeVoteTimeout returns how long a quorum may take after the node's own execution.
func (q *quorumTracker) computeVoteTimeout() time.Duration {
	return min(max(q.voteDelay.ComputeUpperBound(), q.Tuning.MinVoteTimeout), maxVoteTimeout)
}

// recordVoteDelay stops treating a member as a straggler once one of its votes arrives in time.
func (q *quorumTracker) recordVoteDelay(voted *result, seat uint32, node string) {
	candidate := q.window.rounds[voted.getRound()].findCandidate(voted.inputHash)
	if candidate == nil || !(candidate.requestedSeats | q.membership.self).Has(seat) {
		return
	}
	if voted.halfVotedAt.IsZero() && q.hasHalfVoted(voted, candidate) {
		voted.halfVotedAt = q.now
	}
	if candidate.phase == executionRunning || !q.now.After(q.findVoteDeadline(voted, candidate)) {
		q.peers.markTimely(node)
	}
}

// hasMismatch reports whether a seat has voted for another output of a candidate than the node's own.
func (q *quorumTracker) hasMismatch(candidate *candidate) bool {
	return slices.ContainsFunc(q.window.rounds[candidate.proposal.Input.Round].results, func(other *result) bool {
		return other.inputHash == candidate.inputHash && other.executed == nil && other.signers != 0
	})
}

// selectMembers returns the members that should execute a candidate without the margin quorum, given its
// signers so far: the primaries, and after a delay as many backups as are needed, plus one.
func (q *quorumTracker) selectMembers(candidate *candidate, signers protocol.SeatSet) protocol.SeatSet {
	current := &q.membership
	unreliable := q.peers.findUnreliableSeats() &^ signers
	// A backup that leads stands in for the last primary.
	regular := addSeats(current.self, current.members, current.getQuorum()+q.countSpares())
	recipients := (regular | candidate.requestedSeats | signers) & current.members
	if (recipients &^ unreliable).Len() >= current.getQuorum() {
		return recipients
	}
	for seat := range (current.members &^ recipients &^ unreliable).All() {
		if recipients = recipients.With(seat); (recipients &^ unreliable).Len() > current.getQuorum() {
			return recipients
		}
	}
	return current.members
}

func (q *quorumTracker) getSpareRetention() time.Duration {
	if protocol.HasMarginQuorum(q.membership.committee) {
		return marginSpareRetention
	}
	return spareRetention
}

// countSpares returns the number of backups that execute each round beside the primaries. A machine that was
// late once is soon late again, and each time the round would wait for the vote timeout.
func (q *quorumTracker) countSpares() int {
	if q.hasPassed(q.sparesCalledUntil) {
		return 0
	}
	return spareCount
}

// callMembers sends a proposal to seats, after those of its ancestors without a quorum that they
// lack. The signers of the other ancestors have pushed their data.
func (q *quorumTracker) callMembers(candidate *candidate, ancestors []*result, seats protocol.SeatSet) {
	current := &q.membership
	seats &^= current.self
	if seats == 0 {
		return
	}
	for index, ancestor := range ancestors {
		if !ancestor.isCertified() {
			q.callMembers(ancestor.executed, ancestors[:index], seats&^ancestor.signers&^ancestor.executed.requestedSeats)
		}
	}
	q.sendAncestorsToReserve(ancestors, seats&^candidate.requestedSeats)
	for range (seats & current.members &^ candidate.requestedSeats &^ current.getPrimaries()).Len() {
		q.recordMark(MarkBackupCalled)
	}
	if seats&^current.members&^candidate.requestedSeats != 0 {
		q.recordMark(MarkReserveCalled)
	}
	candidate.requestedSeats |= seats
	candidate.calledAt = q.now
	q.startTimer(q.computeVoteTimeout())
	q.sendProposal(current.listPeers(seats), candidate.proposal, candidate.compressedBatch)
}

func (q *quorumTracker) startEpoch() {
	q.callsReserve, q.sparesCalledUntil, q.largeRoundSparesUntil = false, time.Time{}, time.Time{}
}

// startCalls sends the node's new proposal, which extends the branch, to the seats that should execute it.
func (q *quorumTracker) startCalls(own *candidate) {
	q.callMembers(own, q.window.branch, q.selectRecipients(own, 0))
}

// recordVote takes a result of the current epoch that has just gained the vote of node.
func (q *quorumTracker) recordVote(voted *result, seat uint32, node string) {
	q.endReserveCalls(voted)
	q.recordVoteDelay(voted, seat, node)
}

// recordQuorum takes one of the node's own proposals when it has reached a quorum.
func (q *quorumTracker) recordQuorum(own *candidate) {
	q.voteDelay.AddSample(min(q.now.Sub(own.executedAt), q.Tuning.RetryInterval))
}
