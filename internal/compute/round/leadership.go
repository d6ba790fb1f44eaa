package round

import (
	"maps"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// failedProposerLifetime covers many epochs that are shorter than liveness.ProgressTimeout.
const failedProposerLifetime = time.Minute

// leadership decides who the proposer is, and whose proposals the node votes for. It gives liveness.Detector its
// observations, and holds the verdict as of the last updateLeadership.
//
// leaders is empty while the node may not vote, or the committee has no quorum. A verdict affects only progress,
// because a seat may vote for several inputs of one round.
type leadership struct {
	*sharedState
	pace       *liveness.PaceMonitor
	peers      *peerHealth
	local      *localHealth
	complaints *complaintMonitor
	channels   *channelMonitor

	detector liveness.Detector
	// proposer names the holder of the detector's term. It is empty if the committee has no quorum.
	proposer string
	// recipient names the node to which transactions are forwarded. It is empty if proposer is.
	recipient string
	// leaders holds the seats whose proposals the node votes for.
	leaders protocol.SeatSet
	// turnEndsAt is liveness.TurnInterval after the start of the node's latest challenge.
	turnEndsAt time.Time
	// votingSince is when the node began to vote, or zero while it may not.
	votingSince time.Time
	// unprivilegedServedAt is when the node last applied an outcome that it knew to be of an account without a role.
	unprivilegedServedAt time.Time
	// failedProposers have owed a round for long at the end of a term.
	failedProposers liveness.NodeSet
	// These are from the epochStart. A message of the proposer ends the absence.
	proposerAwaitedAt, absenceEndsAt time.Time
	absentSeats                      protocol.SeatSet
}

// startEpoch takes what the handover has shown about the first proposer.
func (l *leadership) startEpoch(start epochStart) {
	l.proposerAwaitedAt, l.absentSeats, l.absenceEndsAt = start.proposerAwaitedAt, start.absentSeats, start.absenceEndsAt
}

func (l *leadership) getProposer() string { return l.proposer }

func (l *leadership) getRecipient() string { return l.recipient }

func (l *leadership) getTerm() liveness.Term { return l.detector.Term() }

func (l *leadership) isProposerSilent() bool { return l.detector.IsProposerSilent(l.now) }

// recordMisconduct takes proof against the proposer.
func (l *leadership) recordMisconduct() { l.detector.HandleMisconduct(l.now) }

// selectBranch recomputes the window's branch for the current leaders.
func (l *leadership) selectBranch() {
	l.window.rebuildBranch(branchPolicy{leaders: l.leaders, isLeading: l.isLeading()})
}

func (l *leadership) isProposer() bool {
	return l.proposer != "" && l.membership.self.Has(l.getTerm().Seat)
}

// isLeading reports whether the node acts as the proposer or as a challenger.
func (l *leadership) isLeading() bool { return l.local.mayVote() && l.leaders&l.membership.self != 0 }

// isOnlyChallenger reports whether the node votes for no seat but its own and the proposer's.
func (l *leadership) isOnlyChallenger() bool {
	return l.leaders.Without(l.getTerm().Seat) == l.membership.self
}

func (l *leadership) getTurnEnd() time.Time { return l.turnEndsAt }

func (l *leadership) isStalled() bool { return l.detector.State() != liveness.StateFollowing }

// findProvenProposer returns the proposer's name once it has a finalized round, and while nothing
// speaks against it. Clients that follow it never move to a node that is dead or slow from the start.
func (l *leadership) findProvenProposer() string {
	input := l.window.applied.header.GetInput()
	term := l.getTerm()
	if input.GetEpoch() != term.Epoch || input.GetProposerSeat() != term.Seat || l.isStalled() {
		return ""
	}
	return l.proposer
}

// updateLeadership runs the detector, and acts on a new term or on the node's own turn.
func (l *leadership) updateLeadership() {
	previousProposer, previousLeaders := l.proposer, l.leaders
	previousTerm := l.getTerm()
	wasLeading := l.isLeading()
	l.leaders = 0
	if !l.local.mayVote() {
		l.votingSince = time.Time{}
	} else if l.votingSince.IsZero() {
		l.votingSince = l.now
	}
	if !l.membership.canCertifyRounds() {
		l.proposer, l.recipient = "", ""
		return
	}

	slowSeats, complaintDeadline := l.complaints.findSlowSeats()
	l.scheduleWakeup(complaintDeadline)
	wasOverdue := l.detector.IsRoundOverdue(l.now)
	l.detector.Update(l.now, l.buildObservation(slowSeats))
	if l.getTerm() != previousTerm {
		l.judgeEarlierTerms(previousProposer, wasOverdue, previousTerm)
	}
	for _, deadline := range l.detector.Deadlines() {
		l.scheduleWakeup(deadline)
	}
	term := l.getTerm()
	l.proposer = l.membership.committee.Members[term.Seat].Node
	l.recipient = l.findTransactionRecipient()
	if l.local.mayVote() {
		l.leaders = l.detector.Leaders()
	}

	if l.leaders != previousLeaders {
		l.selectBranch()
	}
	if term.Epoch == previousTerm.Epoch && term.Seat != previousTerm.Seat {
		l.pace.HandleTakeover(l.now)
		if l.isProposer() {
			l.recordMark(MarkTakeoverCompleted)
		}
	}
	if l.isLeading() && !wasLeading && !l.isProposer() {
		l.startChallenge()
	}
}

// startChallenge claims the node's turn. Whatever has stopped the proposer may have stopped other members,
// so the node calls all of them until enough have voted in time.
func (l *leadership) startChallenge() {
	l.recordMark(MarkTakeoverAttempted)
	l.turnEndsAt = l.now.Add(liveness.TurnInterval)
	l.peers.markStragglers(l.membership.members)
	if !l.local.isLagging() {
		l.sendMessage(l.membership.activePeers, NewHeartbeat())
	}
}

// recordRoundMessage takes the proposer's proposal, vote or commitment of the current epoch.
func (l *leadership) recordRoundMessage() {
	l.absenceEndsAt = time.Time{}
	l.detector.HandleRoundMessage(l.now)
}

// handleHeartbeat takes one from the proposer or a challenger.
func (l *leadership) handleHeartbeat(sender string) {
	if sender == l.proposer {
		l.absenceEndsAt = time.Time{}
		l.detector.HandleHeartbeat(l.now)
	} else if seat, hasSeat := findSeat(l.membership.committee, sender); hasSeat {
		l.detector.HandleChallenge(l.now, seat)
	}
}

// findLikelyLeaders returns the recipient of transactions and the seats that may soon replace it. It requires a proposer.
func (l *leadership) findLikelyLeaders() protocol.SeatSet {
	recipientSeat, _ := findSeat(l.membership.committee, l.recipient)
	seats := l.detector.FindActiveChallengers().With(recipientSeat)
	if l.findAbsentSeats().Has(l.getTerm().Seat) {
		if challenger, found := l.detector.FindSuccessor(0); found {
			seats = seats.With(challenger)
		}
	}
	return seats
}

// isWaitingForProposer reports whether another node has to propose the pooled transactions.
func (l *leadership) isWaitingForProposer() bool {
	return l.proposer != "" && (!l.isProposer() || l.recipient != l.Node)
}

// isProposerActive reports whether a round is in progress or has just begun, or the node would notice a crash by itself.
func (l *leadership) isProposerActive() bool {
	if l.isStalled() || l.isProposerSilent() {
		return false
	}
	// A follower cannot tell which of its transactions the unfinalized rounds hold.
	mayAwaitValidators := len(l.window.rounds) > 0 && !l.pool.HasEligibleSince(l.window.openedAt)
	return mayAwaitValidators || !l.hasPassed(l.findInactivityTime()) || l.detector.ExpectsHeartbeats()
}

// findInactivityTime does not count the finalization of a known round, which may follow the proposer's crash. It allows
// for the round interval.
func (l *leadership) findInactivityTime() time.Time {
	return l.window.openedAt.Add(liveness.SilenceTimeout + l.local.getRoundInterval())
}

// isDrainingLeader is false if no transaction calls for a takeover, or if too few members remain for one,
// as when a whole network stops.
func (l *leadership) isDrainingLeader() bool {
	if !l.local.isDeparting() || !l.isProposer() || l.pool.FindOldestEligible() == nil {
		return false
	}
	return protocol.CanCertifyRounds(l.membership.committee, l.membership.active&^l.local.findDepartedSeats())
}

func (l *leadership) hasProposerDeparted() bool {
	return l.local.findDepartedSeats().Has(l.getTerm().Seat)
}

// findTransactionRecipient returns the proposer or, once it has departed, the member whose turn is first.
func (l *leadership) findTransactionRecipient() string {
	if l.hasProposerDeparted() {
		if seat, found := l.detector.FindSuccessor(l.local.findDepartedSeats()); found {
			return l.membership.committee.Members[seat].Node
		}
	}
	return l.proposer
}

// isFromLeader reports whether a leader has signed an input. Who relayed it does not matter.
func (l *leadership) isFromLeader(input *pb.RoundInput) bool {
	return l.membership.isCurrent(input) && l.leaders.Has(input.ProposerSeat)
}

// encodeVoterPace returns what a proposer reports with a commitment, or nil.
func (l *leadership) encodeVoterPace(certified *result) *pb.Pace {
	if !l.isProposer() || !l.membership.isOwn(certified.header.Input) || 2*len(certified.paces) < l.membership.getQuorum() {
		return nil
	}
	// Only the execution times rank the voters of a node that has no finalization time.
	reference := liveness.SelectReference(liveness.Pace{ExecutionTime: time.Hour}, slices.Collect(maps.Values(certified.paces)))
	return encodePace(liveness.Pace{ExecutionTime: reference.ExecutionTime})
}

// probeSilentProposer probes the region of a proposer whose heartbeat is late.
func (l *leadership) probeSilentProposer() {
	if l.membership.isMember() {
		l.peers.probeRegionAfterSilence(l.proposer, l.detector.FindSilenceStart())
	}
}

// findAbsentSeats returns the seats of a lost region, and that of a first proposer which was absent at the handover
// and has sent nothing since.
func (l *leadership) findAbsentSeats() protocol.SeatSet {
	if l.hasPassed(l.absenceEndsAt) {
		return l.peers.getLostSeats()
	}
	l.scheduleWakeup(l.absenceEndsAt)
	return l.absentSeats | l.peers.getLostSeats()
}
