package round

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// voteSharingDelay is how long a member waits for the commitment before it sends its vote to all seats.
const voteSharingDelay = 200 * time.Millisecond

// voter takes proposals and votes, selects the proposals that deserve a vote, and signs and sends the node's votes.
//
// Only castVote signs a vote, and only voteIfTimely calls it: for a header of the current epoch that the node has
// computed itself from a durable proposal, within protocol.MaxRoundAge, and while the node may vote. The state is in
// each candidate: vote, voteRecipients and isVoteDeferred.
type voter struct {
	*sharedState
	peers      *peerHealth
	local      *localHealth
	leadership *leadership
	heartbeats *heartbeatScheduler
	misconduct *misconductMonitor
	quorums    *quorumTracker
}

// castVote sends the vote only to the members that asked for it, which answer with the commitment, and to
// the collector. A leader's vote goes to all, because only they could expose a wrong one.
//
// A primary first sends the round's data to its share of the backups. Otherwise validators could finalize
// a round that is lost if all primaries fail.
func (v *voter) castVote(candidate *candidate, executed *result) {
	committee := protocol.FindCommittee(v.membership.view.Committees, executed.header.Input.Epoch)
	signature := v.Key.Sign(v.Chain.HashVote(committee, executed.hash))
	candidate.vote = &pb.Vote{Header: executed.header, Seat: v.membership.seat, Signature: signature}
	executed.recordSignature(candidate.vote.Seat, candidate.vote.Signature)
	v.quorums.recordVote(executed, v.membership.seat, v.Node)
	v.sendRoundData(v.membership.listPeers(v.membership.findAssignedBackups(executed, committee, v.membership.seat)), executed.data)
	recipients := candidate.senderSeats | v.membership.findCollector(candidate.proposal)
	if v.leadership.isLeading() {
		recipients = v.membership.findParticipants(executed, committee)
		v.heartbeats.setBroadcast(true)
	}
	v.shareVote(candidate, recipients)
	if v.leadership.isLeading() {
		v.announceReturn(candidate)
	}
}

func (v *voter) shareVote(voted *candidate, seats protocol.SeatSet) {
	v.sendVote(v.membership.listPeers(seats&v.membership.active&^voted.voteRecipients), voted)
	voted.voteRecipients |= seats
}

// shareUnansweredVotes lets any member complete a commitment that the proposer does not announce.
func (v *voter) shareUnansweredVotes() {
	_, pending := v.window.splitBranch()
	for _, result := range pending {
		voted, audience := result.executed, v.findVoteAudience(result)
		if result.isCertified() || voted.vote == nil || audience&^voted.voteRecipients == 0 {
			continue
		}
		shareAt := voted.executedAt.Add(voteSharingDelay)
		v.scheduleWakeup(shareAt)
		if v.leadership.isStalled() || v.hasPassed(shareAt) {
			v.shareVote(voted, audience)
		}
	}
}

func (v *voter) handleVote(sender string, vote *pb.Vote, pace *pb.Pace) error {
	header := vote.GetHeader()
	err := cmp.Or(
		protocol.ValidateHeader(header),
		protocol.CheckLength("signature", vote.GetSignature(), protocol.SignatureSize),
		v.membership.checkInputScope(header.GetInput()),
	)
	if err != nil {
		return err
	}
	if header.Input.Round <= v.window.applied.getRound() {
		v.peers.markStraggler(sender)
	}
	committee := protocol.FindCommittee(v.membership.view.Committees, header.Input.Epoch)
	if seat, hasSeat := findSeat(committee, sender); !hasSeat || seat != vote.Seat {
		return fmt.Errorf("sender=%s does not hold seat=%d in epoch=%d", sender, vote.Seat, header.Input.Epoch)
	}
	isCurrent := v.membership.isCurrent(header.Input)
	if v.verification.isForgedVote(v.Chain, committee, vote) {
		v.recordMark(MarkVoteForged)
		if isCurrent {
			v.misconduct.markFaultySeats(protocol.SeatSet(0).With(vote.Seat))
		}
		return nil
	}
	v.misconduct.collectEvidence(vote)
	round := v.window.openRound(header.Input.Round)
	if round == nil {
		return nil
	}
	voted, err := v.window.openClaimedResult(round, header, sender)
	if err != nil || voted.signers.Has(vote.Seat) {
		return err
	}
	voted.recordSignature(vote.Seat, vote.Signature)
	voted.recordPace(vote.Seat, pace)
	if isCurrent {
		v.quorums.recordVote(voted, vote.Seat, sender)
		v.misconduct.markConflictingVoters(round)
	}
	return nil
}

func (v *voter) handleProposal(sender string, proposal *pb.Proposal) error {
	input := proposal.GetInput()
	if err := protocol.ValidateInput(input); err != nil {
		return err
	}
	if err := protocol.CheckLength("signature", proposal.GetSignature(), protocol.SignatureSize); err != nil {
		return err
	}
	round := v.window.openRound(input.Round)
	if round == nil {
		return nil
	}
	inputHash := v.Chain.HashInput(input)
	known := round.findCandidate(inputHash)
	if known == nil {
		// The copy omits unknown fields, which no signature covers.
		proposal = &pb.Proposal{
			Input: input, Signature: proposal.Signature, Batch: proposal.Batch, CollectorSeat: proposal.CollectorSeat,
		}
		cost := charge{source: sender, sizeBytes: len(proposal.Batch)}
		known = &candidate{proposal: proposal, inputHash: inputHash, receivedAt: v.now, charge: cost}
		if err := v.window.admitCandidate(round, known); err != nil {
			return err
		}
	}
	if seat, hasSeat := findSeat(v.membership.committee, sender); hasSeat {
		known.senderSeats = known.senderSeats.With(seat)
		if known.vote != nil && sender != v.Node && !v.membership.isOlderThan(input, protocol.MaxRoundAge) {
			v.sendVote([]string{sender}, known)
		}
	}
	// A local failure may be transient, and the quorum or the recovery of the round may depend on this node.
	if known.phase == executionFailed && v.now.Sub(known.executedAt) >= v.Tuning.RetryInterval/2 {
		known.phase = executionPending
	}
	return nil
}

func (v *voter) shouldVoteFor(round *round, candidate *candidate) bool {
	input := candidate.proposal.Input
	if !v.leadership.isFromLeader(input) && !v.isEndorsed(round, candidate) {
		return false
	}
	if slices.ContainsFunc(round.results, func(other *result) bool {
		return other.inputHash == candidate.inputHash && other.isCertified() && other.data != nil
	}) {
		return false
	}
	headRound := max(v.window.findCertifiedHead().getRound(), v.window.finalizedRound)
	return input.Round <= headRound+liveness.MaxVoteLead && v.membership.isTimely(input)
}

func (v *voter) voteAfterSave(input *pb.RoundInput) {
	round := v.window.rounds[input.Round]
	if round == nil {
		return
	}
	inputHash := v.Chain.HashInput(input)
	for _, result := range round.results {
		if result.inputHash == inputHash && result.executed != nil && result.executed.vote == nil {
			v.voteIfTimely(result)
		}
	}
}

// voteIfTimely requires a result that the node has executed, and whose proposal is durable.
func (v *voter) voteIfTimely(executed *result) {
	input := executed.header.Input
	executed.executed.isVoteDeferred = v.local.isWithdrawn()
	if v.local.mayVote() && v.membership.isCurrent(input) && !v.membership.isOlderThan(input, protocol.MaxRoundAge) {
		v.castVote(executed.executed, executed)
	}
}

// isEndorsed reports whether as many members as there are primaries have voted for a candidate. A reserve seat
// then votes for it too, whoever has proposed it. It gets no regular heartbeats, so its own verdict on a failed
// proposer would come one liveness.SilenceTimeout later. The faulty seats alone are too few to endorse a round.
func (v *voter) isEndorsed(round *round, candidate *candidate) bool {
	current := &v.membership
	isReserveVoter := v.local.mayVote() && !current.isMember()
	if !isReserveVoter || !protocol.HasMarginQuorum(current.committee) || !current.isCurrent(candidate.proposal.Input) {
		return false
	}
	return slices.ContainsFunc(round.results, func(voted *result) bool {
		return voted.inputHash == candidate.inputHash && (voted.signers&current.members).Len() >= current.getQuorum()
	})
}

// findVoteAudience returns the seats with which the node shares a vote that no commitment has answered. The
// reserve seats need it only for a challenger's round, since they vote for the proposer's anyway.
func (v *voter) findVoteAudience(voted *result) protocol.SeatSet {
	current := &v.membership
	isChallenge := v.leadership.isStalled() && voted.header.Input.ProposerSeat != v.leadership.getTerm().Seat
	if isChallenge && current.isMember() && protocol.HasMarginQuorum(current.committee) {
		return current.active
	}
	return current.members
}

func (v *voter) sendVote(to []string, voted *candidate) {
	v.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: voted.vote}, Pace: encodePace(v.local.getOwnPace(voted))})
}

// castDeferredVotes completes the rounds in flight after a withdrawal that no takeover has followed.
func (v *voter) castDeferredVotes() {
	_, pending := v.window.splitBranch()
	for _, result := range pending {
		if !result.isCertified() && result.executed.isVoteDeferred {
			v.voteIfTimely(result)
		}
	}
}

// announceReturn takes the node's vote as a leader. The hosts that get none of its votes would otherwise forward
// their transactions to the next member for departureLifetime.
func (v *voter) announceReturn(voted *candidate) {
	if !v.local.takeReturnAnnouncement() {
		return
	}
	informed := v.membership.listPeers(voted.voteRecipients & v.membership.active)
	v.sendVote(slices.DeleteFunc(v.removeSelf(v.membership.view.Hosts), func(host string) bool { return slices.Contains(informed, host) }), voted)
}
