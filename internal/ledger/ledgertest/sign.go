package ledgertest

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// BuildHeader returns the committee's header for the round after parent, which is nil for round 1.
// The label determines the batch hash and the output, so that different labels give forks.
func (n *Network) BuildHeader(runtime string, committee *pb.Committee, parent *pb.RoundHeader, roundTime time.Time, label string) *pb.RoundHeader {
	parentHash, content := n.Chain.HashHeader(parent), sha256.Sum256([]byte(label))
	return &pb.RoundHeader{
		Input: &pb.RoundInput{
			Runtime:        runtime,
			DescriptorHash: committee.DescriptorHash,
			Epoch:          committee.Epoch,
			Round:          parent.GetInput().GetRound() + 1,
			ParentHash:     parentHash[:],
			TimeUnixMs:     roundTime.UnixMilli(),
			BatchHash:      content[:],
		},
		Output: &pb.RoundOutput{StateRoot: content[:], OutcomesRoot: content[:], WriteLogHash: content[:], OutcomeCount: 1},
	}
}

// SignVote returns one seat's vote.
func (n *Network) SignVote(committee *pb.Committee, header *pb.RoundHeader, seat uint32) *pb.Vote {
	return &pb.Vote{Header: header, Seat: seat, Signature: n.NodeKeys[protocol.GetSeat(committee, seat).Node].Node.Sign(n.Chain.HashVote(committee, n.Chain.HashHeader(header)))}
}

// SignCommitment returns an encoded ledger transaction with the votes of the given seats, which
// must ascend, or of the primary committee if there are none.
func (n *Network) SignCommitment(committee *pb.Committee, header *pb.RoundHeader, seats ...uint32) []byte {
	if len(seats) == 0 {
		for seat := range committee.Quorum {
			seats = append(seats, seat)
		}
	}
	commitment := &pb.Commitment{Header: header}
	for _, seat := range seats {
		commitment.SignerSeats |= 1 << seat
		commitment.Signatures = append(commitment.Signatures, n.SignVote(committee, header, seat).Signature...)
	}
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: commitment}})
}

// SignEvidence returns an encoded ledger transaction with a vote in which the seat contradicts
// the finalized header.
func (n *Network) SignEvidence(committee *pb.Committee, finalized *pb.RoundHeader, seat uint32) []byte {
	wrong := sha256.Sum256(finalized.Output.StateRoot)
	voted := &pb.RoundHeader{Input: finalized.Input, Output: &pb.RoundOutput{StateRoot: wrong[:], OutcomesRoot: wrong[:], WriteLogHash: wrong[:]}}
	evidence := &pb.Evidence{Vote: n.SignVote(committee, voted, seat), FinalizedOutput: finalized.Output}
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Evidence{Evidence: evidence}})
}

// SignStatement returns an encoded ledger transaction whose nonce follows from node and sequence.
func (n *Network) SignStatement(node string, sequence uint64, readyRuntimes ...string) []byte {
	return n.signStatement(node, sequence, 0, readyRuntimes)
}

// SignStatement returns the statement of a node that has observed the latest block.
func (r *Runner) SignStatement(node string, sequence uint64, readyRuntimes ...string) []byte {
	return r.signStatement(node, sequence, protocol.EncodeObservedHeight(r.ReadSummary(), r.Height+1), readyRuntimes)
}

func (n *Network) signStatement(node string, sequence, observedHeight uint64, readyRuntimes []string) []byte {
	nonce := n.deriveSeed(fmt.Sprintf("nonce/%s/%d", node, sequence))
	statement := &pb.NodeStatement{Node: node, Sequence: sequence, Nonce: nonce[:protocol.NonceSize], ReadyRuntimes: readyRuntimes}
	statement.ObservedHeight = observedHeight
	statement.Versions = protocol.GetSupportedVersions(&pb.LedgerSummary{ProtocolVersion: n.Genesis.ProtocolVersion})
	signed := n.Chain.SignMessage(n.NodeKeys[node].Node, protocol.DomainStatement, statement)
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}})
}

// SignRegistration returns an encoded ledger transaction that registers keys.
func (n *Network) SignRegistration(registration *pb.NodeRegistration, keys ledger.NodeKeys) []byte {
	signed := ledger.SignRegistration(n.Chain, registration, n.OperatorKeys[registration.Operator], keys)
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Registration{Registration: signed}})
}

// SignBallot returns an encoded ledger transaction with an operator's approval of a proposal.
func (n *Network) SignBallot(operator string, proposal *pb.GovernanceProposal) []byte {
	signed := n.Chain.SignMessage(n.OperatorKeys[operator], protocol.DomainBallot, &pb.Ballot{Operator: operator, Proposal: proposal})
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Ballot{Ballot: signed}})
}
