package round

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/protocol"
)

// reserveCallDelay is how long a proposer waits for a quorum of the members. It is long, because the
// reserve seats triple the cost of a round.
const reserveCallDelay = 1500 * time.Millisecond

// minReserveCallDelay applies to a cheap round for which half a quorum has voted.
const minReserveCallDelay = 400 * time.Millisecond

// selectRecipients returns the seats that should execute a candidate, given its signers so far.
func (q *quorumTracker) selectRecipients(candidate *candidate, signers protocol.SeatSet) protocol.SeatSet {
	current := &q.membership
	available := current.members &^ current.faultySeats &^ q.peers.findDrainingSeats()
	var recipients protocol.SeatSet
	if q.hasMismatch(candidate) {
		recipients = current.members
	}
	switch {
	case q.callsReserve:
	case protocol.HasMarginQuorum(current.committee):
		return recipients | q.selectRankedSeats(candidate, signers)
	case available.Len() >= current.getQuorum():
		return recipients | q.selectMembers(candidate, signers)
	}
	return current.active
}

// checkReserveTimer starts the calls of the reserve seats once all members have had their time to vote.
// A challenger waits for only one vote timeout, since the runtime is stalled already.
func (q *quorumTracker) checkReserveTimer(waiting *result) {
	current := &q.membership
	called := waiting.executed
	uncalled := current.members &^ (called.requestedSeats | waiting.signers | current.self)
	if q.callsReserve || current.active == current.members || uncalled != 0 {
		return
	}
	callAt := q.findVoteDeadline(waiting, called)
	if q.leadership.isProposer() {
		callAt = q.findReserveCallTime(waiting)
	}
	q.scheduleWakeup(callAt)
	q.callsReserve = q.hasPassed(callAt)
}

// findReserveCallTime is earlier once some members have shown that the round is not slow everywhere.
func (q *quorumTracker) findReserveCallTime(waiting *result) time.Time {
	waitingSince := liveness.FindLatestTime(waiting.executed.executedAt, q.window.findCertifiedHead().certifiedAt)
	delay := reserveCallDelay
	if !waiting.halfVotedAt.IsZero() {
		halfVotedDelay := max(waiting.halfVotedAt.Sub(waitingSince), 0)
		delay = min(delay, halfVotedDelay+minReserveCallDelay+2*maxUncertifiedRounds*q.local.getExecutionAllowance())
	}
	return waitingSince.Add(delay)
}

// endReserveCalls takes a result of the current epoch that has just gained a vote.
func (q *quorumTracker) endReserveCalls(voted *result) {
	current := &q.membership
	signers := voted.signers & current.members
	// selectRankedSeats continues with the reserve seats that are needed.
	if protocol.HasMarginQuorum(current.committee) {
		signers = voted.signers & current.active
	}
	if voted.executed != nil && protocol.IsQuorum(current.committee, signers) {
		q.callsReserve = false
	}
}

// sendAncestorsToReserve precedes the call of seats. A reserve seat knows no unfinalized round that it was not
// called to, and would request those only after a timeout. A parent without a quorum has had a call of its own.
func (q *quorumTracker) sendAncestorsToReserve(ancestors []*result, seats protocol.SeatSet) {
	current := &q.membership
	if seats &^= current.members; seats == 0 || !q.window.findHead(ancestors).isCertified() {
		return
	}
	for _, ancestor := range ancestors {
		isAnnounced := current.isCurrent(ancestor.header.Input) && q.membership.findParticipants(ancestor, current.committee) != current.members
		if !isAnnounced && ancestor.getRound() > q.window.finalizedRound {
			q.window.sendRound(current.listPeers(seats), ancestor)
		}
	}
}

// Under the margin quorum, each seat that does not vote takes two more of the following ones. Four missing
// members of 9+6 already need the reserve seats, so a leader calls those without reserveCallDelay.

// selectRankedSeats returns the first seats that hold a margin quorum without the unreliable ones. Those are
// called too, since each that votes again saves two others.
func (q *quorumTracker) selectRankedSeats(candidate *candidate, signers protocol.SeatSet) protocol.SeatSet {
	current := &q.membership
	// The runtime is stalled already, and the round may decide the challenge.
	if !q.leadership.isProposer() && !candidate.exceedsChallengeLimit {
		return current.active
	}
	unresponsive := q.peers.findUnresponsiveSeats() &^ signers
	return addSeats(0, current.members, current.getQuorum()+q.countSpares()) |
		current.selectFirstSeats(current.members, q.peers.findUnreliableSeats()&^signers) |
		current.selectFirstSeats(current.active, unresponsive) |
		q.selectLargeRoundSpares(current.active&^unresponsive)
}

// selectLargeRoundSpares returns a quorum of the responsive seats and the next spareCount of them, after a late vote
// for a large round. Without those, a quorum that already skips seats waits for its slowest voter, and a seat that is
// called after the vote timeout first executes all rounds in flight. See journal/busiest-runtime-in-a-peak.md.
func (q *quorumTracker) selectLargeRoundSpares(responsive protocol.SeatSet) protocol.SeatSet {
	if q.hasPassed(q.largeRoundSparesUntil) {
		return 0
	}
	quorum := protocol.SelectQuorum(q.membership.committee, responsive)
	return addSeats(quorum, responsive, quorum.Len()+spareCount)
}
