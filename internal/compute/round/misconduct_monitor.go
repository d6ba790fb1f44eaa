package round

import (
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// misconductMonitor finds wrong votes and equivocating proposers, and reports them.
//
// Evidence always holds a valid signature on an output that contradicts a finalized one. Any other misconduct
// convicts nobody, and counts only in the current epoch.
type misconductMonitor struct {
	*sharedState
	leadership *leadership

	// pending holds at most one piece of evidence for each operator.
	pending []*pendingEvidence
	// equivocatingSeats keeps further proofs against one proposer from being counted.
	equivocatingSeats protocol.SeatSet
}

type pendingEvidence struct {
	evidence     *pb.Evidence
	operator     string
	nextSubmitAt time.Time
}

// collectEvidence keeps a vote, whose signature is valid, if it convicts its signer.
func (m *misconductMonitor) collectEvidence(vote *pb.Vote) {
	finalized := m.window.findContradictedHeader(vote.Header)
	committee := protocol.FindCommittee(m.membership.view.Committees, vote.Header.Input.Epoch)
	if finalized == nil || committee == nil {
		return
	}
	signer := protocol.GetSeat(committee, vote.Seat)
	isAgainstSigner := func(pending *pendingEvidence) bool { return pending.operator == signer.Operator }
	if slices.ContainsFunc(m.pending, isAgainstSigner) {
		return
	}
	m.recordMark(MarkEvidenceCollected)
	// The copy omits unknown fields, with which the signer could make the evidence invalid.
	canonicalVote := &pb.Vote{Header: vote.Header, Seat: vote.Seat, Signature: vote.Signature}
	evidence := &pb.Evidence{Vote: canonicalVote, FinalizedOutput: finalized.Output}
	m.pending = append(m.pending, &pendingEvidence{evidence: evidence, operator: signer.Operator})
}

// submitEvidence repeats each piece of evidence until it convicts or validators no longer accept it.
func (m *misconductMonitor) submitEvidence() {
	m.pending = slices.DeleteFunc(m.pending, func(pending *pendingEvidence) bool {
		input := pending.evidence.Vote.Header.Input
		return !protocol.CanConvict(m.membership.view.Committees, pending.operator, input.Round) ||
			protocol.FindCommittee(m.membership.view.Committees, input.Epoch) == nil ||
			input.Round+protocol.EvidenceWindowRounds <= m.window.finalizedRound
	})
	for _, pending := range m.pending {
		m.scheduleWakeup(pending.nextSubmitAt)
		if m.hasPassed(pending.nextSubmitAt) {
			transaction := &pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Evidence{Evidence: pending.evidence}}
			m.emitAction(Submit{Transaction: transaction, Retry: !pending.nextSubmitAt.IsZero()})
			pending.nextSubmitAt = m.startTimer(2 * m.Tuning.RetryInterval)
		}
	}
}

// checkLosingResults takes a round at its first proof. It collects evidence, or halts the node if that is what is wrong.
func (m *misconductMonitor) checkLosingResults(round *round) {
	for _, other := range round.results {
		if other == round.finalized {
			continue
		}
		if other.executed != nil {
			m.window.checkOwnExecution(other.header)
		}
		for seat := range (other.signers &^ other.exemptSigners).All() {
			m.collectEvidence(&pb.Vote{Header: other.header, Seat: seat, Signature: other.signatures[seat]})
		}
	}
}

func (m *misconductMonitor) markFaultySeats(seats protocol.SeatSet) {
	m.membership.addFaultySeats(seats)
	if seats.Has(m.leadership.getTerm().Seat) {
		m.leadership.recordMisconduct()
	}
}

// markConflictingVoters marks the members that voted against the node's own execution. Execution is
// deterministic, so an honest node needs no quorum to know who is wrong.
func (m *misconductMonitor) markConflictingVoters(round *round) {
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

func (m *misconductMonitor) startEpoch() { m.equivocatingSeats = 0 }
