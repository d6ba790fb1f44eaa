package round

import (
	"bytes"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A proposer equivocates if it signs two inputs that follow the same parent. Each half of the members then
// votes for another, and none has a quorum. An honest proposer does so only after a restart, a failed
// execution or seconds without a quorum, and may as well be replaced then.

func areSiblings(left, right *pb.RoundInput) bool {
	return left.Epoch == right.Epoch && left.ProposerSeat == right.ProposerSeat && bytes.Equal(left.ParentHash, right.ParentHash)
}

// exposeEquivocation sends all members the proposer's signature on the first round that lacks a quorum, if
// any has claimed a sibling of it. A vote alone proves nothing, because a faulty member can invent its input.
func (m *misconductMonitor) exposeEquivocation() {
	_, pending := m.window.splitBranch()
	if len(pending) == 0 || m.leadership.isProposer() {
		return
	}
	voted := pending[0].executed
	round := m.window.rounds[pending[0].getRound()]
	isSibling := func(other *result) bool {
		return other.inputHash != voted.inputHash && areSiblings(other.header.Input, voted.proposal.Input)
	}
	if round.isDisputed || !slices.ContainsFunc(round.results, isSibling) {
		return
	}
	m.disputeRound(round, voted.proposal)
}

func (m *misconductMonitor) disputeRound(round *round, held *pb.Proposal) {
	round.isDisputed = true
	signed := &pb.Proposal{Input: held.Input, Signature: held.Signature}
	m.sendMessage(m.membership.memberPeers, &pb.PeerMessage{Kind: &pb.PeerMessage_DisputedProposal{DisputedProposal: signed}})
}

// handleDisputedProposal suspects the proposer once the node holds its signatures on two siblings.
func (m *misconductMonitor) handleDisputedProposal(signed *pb.Proposal) error {
	input := signed.GetInput()
	if err := protocol.ValidateInput(input); err != nil {
		return err
	}
	// A challenger may have repeated its proposal during an outage. The round that has begun its term ends that.
	term := m.leadership.getTerm()
	if !m.membership.isCurrent(input) || input.ProposerSeat != term.Seat || input.Round <= term.FirstRound {
		return nil
	}
	round := m.window.openRound(input.Round)
	if round == nil {
		return nil
	}
	inputHash := m.Chain.HashInput(input)
	if _, err := m.membership.authenticateProposal(signed, inputHash); err != nil {
		return err
	}
	if round.disputed == nil {
		round.disputed = &pb.Proposal{Input: input, Signature: signed.Signature}
	}
	held := []*pb.Proposal{round.disputed}
	for _, other := range round.candidates {
		held = append(held, other.proposal)
	}
	index := slices.IndexFunc(held, func(other *pb.Proposal) bool {
		return areSiblings(other.Input, input) && m.Chain.HashInput(other.Input) != inputHash
	})
	if index < 0 {
		return nil
	}
	if !m.equivocatingSeats.Has(input.ProposerSeat) {
		m.equivocatingSeats = m.equivocatingSeats.With(input.ProposerSeat)
		m.recordMark(MarkEquivocationProved)
	}
	m.leadership.recordMisconduct()
	if !round.isDisputed && index > 0 {
		m.disputeRound(round, held[index])
	}
	return nil
}
