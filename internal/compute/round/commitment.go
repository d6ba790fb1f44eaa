package round

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxBackoffShift caps a doubling timeout at eight times its initial value.
const maxBackoffShift = 3

func (m *Machine) handleCommitment(commitment *pb.Commitment) error {
	header := commitment.GetHeader()
	if err := cmp.Or(protocol.ValidateHeader(header), m.checkInputScope(header.GetInput())); err != nil {
		return err
	}
	committee, err := protocol.CheckCommitment(m.view.Committees, commitment)
	round := m.openRound(header.Input.Round)
	if err != nil || round == nil {
		return err
	}
	if known := round.findResult(m.Chain.HashHeader(header)); known != nil && known.isCertified() {
		return nil
	}
	if err := m.verification.checkCommitment(m.Chain, committee, commitment); err != nil {
		return err
	}
	committed := m.openResult(round, header)
	signatures := commitment.Signatures
	committed.announcedSigners = protocol.SeatSet(commitment.SignerSeats)
	for seat := range protocol.SeatSet(commitment.SignerSeats).All() {
		committed.recordSignature(seat, signatures[:protocol.SignatureSize])
		signatures = signatures[protocol.SignatureSize:]
	}
	return nil
}

// submitCommitments submits the branch's certified rounds that are due, and hands over those of
// the previous epoch and those of a takeover.
func (m *Machine) submitCommitments() {
	certified, _ := m.splitBranch()
	for _, result := range certified {
		if result.getRound() <= m.finalizedRound {
			continue
		}
		committee := protocol.FindCommittee(m.view.Committees, result.header.Input.Epoch)
		seat, isMember := m.findOwnSeat(committee)
		submitAt := m.findSubmitTime(result, committee, seat, isMember)
		m.scheduleWakeup(submitAt)
		isChallenging := m.isLeading() && !m.isProposer()
		shouldHandOver := isMember && !result.handedOver && (committee != m.membership.committee || isChallenging)
		if !m.hasPassed(submitAt) && !shouldHandOver {
			continue
		}
		if forged := m.removeForgedVotes(result, committee); forged != 0 {
			m.certifyResults()
			m.selectBranch()
			m.submitCommitments()
			return
		}
		commitment := m.buildCommitment(result, committee)
		if m.hasPassed(submitAt) {
			m.submitCommitment(result, commitment, committee)
		}
		if shouldHandOver {
			result.handedOver = true
			m.handOver(commitment, committee)
		}
	}
}

// submitCommitment also announces a leader's first submission to the other seats.
func (m *Machine) submitCommitment(certified *result, commitment *pb.Commitment, committee *pb.Committee) {
	transaction := &pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: commitment}}
	m.emitAction(Submit{Transaction: transaction, Retry: certified.submitCount > 0})
	seat, isMember := m.findOwnSeat(committee)
	isOwn := isMember && seat == certified.header.Input.ProposerSeat
	if certified.submitCount == 0 && isMember && (isOwn || m.isLeading()) {
		others := protocol.FindActiveSeats(m.view.Committees, committee).Without(seat)
		m.sendCommitment(listNodes(committee, others), commitment)
		m.heartbeat.hasBroadcast = committee == m.membership.committee
	}
	certified.nextSubmitAt = m.startTimer(m.getSubmissionTimeout() << min(certified.submitCount, maxBackoffShift))
	certified.submitCount++
	certified.submittedSigners = protocol.SeatSet(commitment.SignerSeats)
	if !isOwn {
		m.recordMark(MarkMemberSubmitted)
	}
}

// findSubmitTime lets the round's proposer and the current leader submit at once, and the other
// members one after the other, so that validators normally receive a single copy.
func (m *Machine) findSubmitTime(result *result, committee *pb.Committee, seat uint32, isMember bool) time.Time {
	// The conviction of a signer invalidates a submission.
	if result.submitCount > 0 && result.submittedSigners&^protocol.FindActiveSeats(m.view.Committees, committee) == 0 {
		return result.nextSubmitAt
	}
	seatCount := uint32(len(committee.Members))
	distance := seatCount
	if isMember {
		distance = (seat + seatCount - result.header.Input.ProposerSeat) % seatCount
	}
	if distance == 0 || m.isLeading() && committee == m.membership.committee {
		return result.certifiedAt
	}
	return result.certifiedAt.Add(m.getSubmissionTimeout() * time.Duration(3+distance) / 4)
}

// buildCommitment takes the votes of the best-ranked active signers of a certified result. It avoids
// faultySeats, which are about to be convicted.
func (m *Machine) buildCommitment(certified *result, committee *pb.Committee) *pb.Commitment {
	commitment := &pb.Commitment{Header: certified.header, Signatures: make([]byte, 0, committee.Quorum*protocol.SignatureSize)}
	available := certified.signers & protocol.FindActiveSeats(m.view.Committees, committee)
	quorum := int(committee.Quorum)
	signers := addSeats(addSeats(0, available&^m.membership.faultySeats, quorum), available, quorum)
	for seat := range signers.All() {
		commitment.Signatures = append(commitment.Signatures, certified.signatures[seat]...)
	}
	commitment.SignerSeats = uint64(signers)
	return commitment
}

// handOver sends a commitment beyond the committee that signed it: to the next committee, which builds
// on it, or after a takeover to all hosts, which then forward their pools without waiting for a block.
func (m *Machine) handOver(commitment *pb.Commitment, signing *pb.Committee) {
	recipients := slices.Clone(m.view.Hosts)
	if signing != m.membership.committee {
		recipients = m.membership.listPeers(m.membership.active)
	}
	recipients = slices.DeleteFunc(recipients, func(node string) bool {
		_, isMember := findSeat(signing, node)
		return isMember
	})
	m.recordMark(MarkHandedOver)
	m.sendCommitment(recipients, commitment)
}
