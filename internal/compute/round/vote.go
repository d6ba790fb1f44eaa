package round

import (
	"cmp"
	"fmt"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// voteSharingDelay is how long a member waits for the commitment before it sends its vote to all seats.
const voteSharingDelay = 200 * time.Millisecond

// castVote sends the vote only to the members that asked for it, which answer with the commitment. A
// leader's vote goes to all, because only they could expose a wrong one.
//
// A primary first sends the round's data to its share of the backups. Otherwise validators could finalize
// a round that is lost if all primaries fail.
func (m *Machine) castVote(candidate *candidate, executed *result) {
	committee := protocol.FindCommittee(m.view.Committees, executed.header.Input.Epoch)
	signature := m.Key.Sign(m.Chain.HashVote(committee, executed.hash))
	candidate.vote = &pb.Vote{Header: executed.header, Seat: m.membership.seat, Signature: signature}
	executed.recordSignature(candidate.vote.Seat, candidate.vote.Signature)
	m.endReserveCalls(executed)
	m.sendRoundData(m.membership.listPeers(m.findAssignedBackups(executed, committee, m.membership.seat)), executed.data)
	recipients := candidate.senderSeats
	if m.isLeading() {
		recipients = m.findParticipants(executed, committee)
		m.heartbeat.hasBroadcast = true
	}
	m.shareVote(candidate, recipients)
}

func (m *Machine) shareVote(voted *candidate, seats protocol.SeatSet) {
	m.sendVote(m.membership.listPeers(seats&m.membership.active&^voted.voteRecipients), voted.vote)
	voted.voteRecipients |= seats
}

// shareUnansweredVotes lets any member complete a commitment that the proposer does not announce.
func (m *Machine) shareUnansweredVotes() {
	_, pending := m.splitBranch()
	for _, result := range pending {
		voted := result.executed
		if result.isCertified() || voted.vote == nil || m.membership.members&^voted.voteRecipients == 0 {
			continue
		}
		shareAt := voted.executedAt.Add(voteSharingDelay)
		m.scheduleWakeup(shareAt)
		if m.isStalled() || m.hasPassed(shareAt) {
			m.shareVote(voted, m.membership.members)
		}
	}
}

// handleVote counts a vote on the strength of the authenticated link. Its signature matters only
// to the member that builds a commitment or evidence, so the others never pay for verifying it.
func (m *Machine) handleVote(sender string, vote *pb.Vote) error {
	header := vote.GetHeader()
	err := cmp.Or(
		protocol.ValidateHeader(header),
		protocol.CheckLength("signature", vote.GetSignature(), protocol.SignatureSize),
		m.checkInputScope(header.GetInput()),
	)
	if err != nil {
		return err
	}
	if header.Input.Round <= m.applied.getRound() {
		m.stragglers.Add(m.now, sender, stragglerLifetime)
	}
	committee := protocol.FindCommittee(m.view.Committees, header.Input.Epoch)
	if seat, hasSeat := findSeat(committee, sender); !hasSeat || seat != vote.Seat {
		return fmt.Errorf("sender=%s does not hold seat=%d in epoch=%d", sender, vote.Seat, header.Input.Epoch)
	}
	m.collectEvidence(vote)
	round := m.openRound(header.Input.Round)
	if round == nil {
		return nil
	}
	voted, err := m.openClaimedResult(round, header, sender)
	if err != nil || voted.signers.Has(vote.Seat) {
		return err
	}
	isCurrent := m.membership.isCurrent(header.Input)
	// A seat that is known to be faulty could otherwise simulate a quorum again and again.
	isTrusted := isCurrent && !m.membership.faultySeats.Has(vote.Seat)
	if !isTrusted && !m.hasValidSignature(vote, committee) {
		return fmt.Errorf("round=%d: invalid vote signature of sender=%s", header.Input.Round, sender)
	}
	voted.recordSignature(vote.Seat, vote.Signature)
	if isTrusted {
		voted.unverified = voted.unverified.With(vote.Seat)
	}
	if isCurrent {
		m.endReserveCalls(voted)
		m.recordVoteDelay(voted, vote.Seat, sender)
		m.markConflictingVoters(round)
	}
	return nil
}

// hasValidSignature requires a vote with a valid header and a seat of the committee.
func (m *Machine) hasValidSignature(vote *pb.Vote, committee *pb.Committee) bool {
	voteHash := m.Chain.HashVote(committee, m.Chain.HashHeader(vote.Header))
	return protocol.VerifySignature(protocol.GetSeat(committee, vote.Seat).NodeKey, voteHash, vote.Signature)
}

func (r *result) recordSignature(seat uint32, signature []byte) {
	r.signatures[seat] = signature
	r.signers = r.signers.With(seat)
	r.unverified &^= protocol.SeatSet(0).With(seat)
}

// removeForgedVotes verifies a result's remaining signatures, and returns the seats whose votes it has removed.
func (m *Machine) removeForgedVotes(voted *result, committee *pb.Committee) protocol.SeatSet {
	var batch protocol.SignatureBatch
	for seat := range voted.unverified.All() {
		batch.Add(protocol.GetSeat(committee, seat).NodeKey, m.Chain.HashVote(committee, voted.hash), voted.signatures[seat])
	}
	_, valid := batch.Verify()
	var invalid protocol.SeatSet
	for seat := range voted.unverified.All() {
		if !valid[0] {
			invalid = invalid.With(seat)
			m.recordMark(MarkVoteForged)
		}
		valid = valid[1:]
	}
	voted.signers &^= invalid
	voted.unverified = 0
	if m.membership.isCurrent(voted.header.Input) {
		m.markFaultySeats(invalid)
	}
	return invalid
}

func (m *Machine) markFaultySeats(seats protocol.SeatSet) {
	m.membership.faultySeats |= seats
	if seats.Has(m.detector.Term().Seat) {
		m.detector.HandleWrongVote(m.now)
	}
}

// markConflictingVoters marks the members that voted against the node's own execution. Execution is
// deterministic, so an honest node needs no quorum to know who is wrong.
func (m *Machine) markConflictingVoters(round *round) {
	for _, own := range round.results {
		if own.executed == nil || !m.membership.isCurrent(own.header.Input) {
			continue
		}
		for _, other := range round.results {
			if other != own && other.inputHash == own.inputHash {
				m.markFaultySeats(other.signers &^ m.membership.self)
			}
		}
	}
}
