package round

import (
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxBackoffShift caps a doubling timeout at eight times its initial value.
const maxBackoffShift = 3

// submitter sends the validators a commitment for each certified round of the branch until that is finalized.
//
// It submits no round before its parent is certified. The state is in each result: submitCount, nextSubmitAt,
// submittedSigners and handedOver. The handover also sets the last one.
type submitter struct {
	*sharedState
	blocks     *blockIntervalEstimator
	leadership *leadership
	heartbeats *heartbeatScheduler
}

// submitCommitments submits the branch's certified rounds that are due, and hands over those of
// the previous epoch and those of a takeover.
func (s *submitter) submitCommitments() {
	certified, _ := s.window.splitBranch()
	for _, result := range certified {
		if result.getRound() <= s.window.finalizedRound {
			continue
		}
		committee := protocol.FindCommittee(s.membership.view.Committees, result.header.Input.Epoch)
		seat, hasSeat := s.membership.findOwnSeat(committee)
		submitAt := s.findSubmitTime(result, committee, seat, hasSeat)
		s.scheduleWakeup(submitAt)
		isChallenging := s.leadership.isLeading() && !s.leadership.isProposer()
		shouldHandOver := hasSeat && !result.handedOver && (committee != s.membership.committee || isChallenging)
		if !s.hasPassed(submitAt) && !shouldHandOver {
			continue
		}
		commitment := s.membership.buildCommitment(result, committee)
		if s.hasPassed(submitAt) {
			s.submitCommitment(result, commitment, committee)
		}
		if shouldHandOver {
			result.handedOver = true
			s.handOver(commitment, committee)
		}
	}
}

// submitCommitment also announces a leader's first submission to the other seats.
func (s *submitter) submitCommitment(certified *result, commitment *pb.Commitment, committee *pb.Committee) {
	transaction := &pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: commitment}}
	s.emitAction(Submit{Transaction: transaction, Retry: certified.submitCount > 0})
	seat, hasSeat := s.membership.findOwnSeat(committee)
	isOwn := hasSeat && seat == certified.header.Input.ProposerSeat
	if certified.submitCount == 0 && hasSeat && (isOwn || s.leadership.isLeading()) {
		others := s.membership.findParticipants(certified, committee).Without(seat)
		s.sendCommitment(listNodes(committee, others), commitment, s.leadership.encodeVoterPace(certified))
		s.heartbeats.setBroadcast(committee == s.membership.committee)
	}
	isCollected := certified.submitCount == 0 && s.membership.isCollector(certified) && !s.leadership.isLeading()
	backoffShift := min(certified.submitCount, maxBackoffShift)
	if isCollected {
		// The proposer repeats it first.
		backoffShift = 1
	}
	certified.nextSubmitAt = s.startTimer(s.getSubmissionTimeout() << backoffShift)
	certified.submitCount++
	certified.submittedSigners = protocol.SeatSet(commitment.SignerSeats)
	if !isOwn && !isCollected {
		s.recordMark(MarkMemberSubmitted)
	}
}

// findSubmitTime lets the round's proposer, its collector and the current leader submit at once, and the
// other members one after the other, so that validators normally receive no further copy. A leader does so for
// the previous epoch's rounds too, because all of its own wait for them.
func (s *submitter) findSubmitTime(result *result, committee *pb.Committee, seat uint32, hasSeat bool) time.Time {
	// The conviction of a signer invalidates a submission.
	if result.submitCount > 0 && result.submittedSigners&^protocol.FindActiveSeats(s.membership.view.Committees, committee) == 0 {
		return result.nextSubmitAt
	}
	seatCount := uint32(len(committee.Members))
	// Reserve seats follow all members.
	distance := max(seat, seatCount)
	if hasSeat && seat < seatCount {
		distance = (seat + seatCount - result.header.Input.ProposerSeat) % seatCount
	}
	if distance == 0 || s.membership.isCollector(result) || s.leadership.isLeading() {
		return result.certifiedAt
	}
	return result.certifiedAt.Add(s.getSubmissionTimeout() * time.Duration(3+distance) / 4)
}

// handOver sends a commitment beyond the committee that signed it: to the next committee, which builds
// on it, or after a takeover to all hosts, which then forward their pools without waiting for a block.
func (s *submitter) handOver(commitment *pb.Commitment, signing *pb.Committee) {
	recipients := slices.Clone(s.membership.view.Hosts)
	if signing != s.membership.committee {
		recipients = slices.Clone(s.membership.memberPeers)
	}
	recipients = slices.DeleteFunc(recipients, func(node string) bool { return node == s.Node || isMember(signing, node) })
	s.recordMark(MarkHandedOver)
	s.sendCommitment(recipients, commitment, nil)
}

// getSubmissionTimeout covers the wait for the next proposal and for its block.
func (s *submitter) getSubmissionTimeout() time.Duration {
	return max(s.Tuning.RetryInterval, 3*s.blocks.getMeanInterval())
}
