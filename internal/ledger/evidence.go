package ledger

import (
	"cmp"
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// evidence is the transaction that convicts the signer of a vote with a finalized round's input
// and another output.
type evidence struct {
	votedHash protocol.Hash
	signature []byte
	input     *pb.RoundInput
	seat      uint32
	// finalizedHash is the hash of the vote's own input with the output claimed to be finalized.
	// It matches the ring only if that very input was finalized, so no other input can convict.
	finalizedHash protocol.Hash
}

func (d decoder) decodeEvidence(message *pb.Evidence) (*evidence, error) {
	vote := message.GetVote()
	finalized := &pb.RoundHeader{Input: vote.GetHeader().GetInput(), Output: message.GetFinalizedOutput()}
	err := cmp.Or(
		protocol.ValidateHeader(vote.GetHeader()),
		protocol.ValidateHeader(finalized),
		protocol.CheckLength("signature", vote.GetSignature(), protocol.SignatureSize),
	)
	if err != nil {
		return nil, err
	}
	votedHash, finalizedHash := d.chain.HashHeader(vote.Header), d.chain.HashHeader(finalized)
	if votedHash == finalizedHash {
		return nil, errors.New("evidence: the vote's output equals finalized_output")
	}
	return &evidence{votedHash: votedHash, signature: vote.Signature, input: finalized.Input, seat: vote.Seat, finalizedHash: finalizedHash}, nil
}

func (e *evidence) getPoolKey() poolKey {
	return poolKey{group: poolGroup{kind: kindEvidence, name: e.input.Runtime, epoch: e.input.Epoch, index: uint64(e.seat)}}
}

func (e *evidence) check(t *transition) (verificationTask, error) {
	member, err := e.findSigner(t)
	if err != nil {
		return verificationTask{}, err
	}
	if stored, _ := t.readValue(encodeHeaderHashKey(e.input.Runtime, e.input.Round)); !e.finalizedHash.Equal(stored) {
		return verificationTask{}, e.wrapError(fmt.Errorf("header_hash=%s is not among the last %d finalized rounds", e.finalizedHash, protocol.EvidenceWindowRounds))
	}
	committee := protocol.FindCommittee(t.loadRuntime(e.input.Runtime).committees, e.input.Epoch)
	vote := signedHash{t.ledger.chain.HashVote(committee, e.votedHash), e.signature}
	return vote.buildSignatureTask(member.NodeKey), nil
}

func (e *evidence) include(t *transition) error {
	member, err := e.findSigner(t)
	if err != nil {
		return err
	}
	t.updateCommittees(e.input.Runtime, func(committees *pb.RuntimeCommittees) {
		conviction := &pb.Conviction{Node: member.Node, Operator: member.Operator, Round: e.input.Round, Height: t.height}
		committees.Convictions = append(committees.Convictions, conviction)
	})
	if !t.isProtocol1() {
		t.advanceRegistryVersion()
		t.recordDecision(subjectConviction + member.Node)
	}
	return nil
}

// findSigner returns the unconvicted member of the vote's seat. The seat may be revoked, or a
// change of key would evade a conviction.
func (e *evidence) findSigner(t *transition) (*pb.Member, error) {
	committees := t.loadRuntime(e.input.Runtime).committees
	committee := protocol.FindCommittee(committees, e.input.Epoch)
	if committee == nil {
		return nil, e.wrapError(fmt.Errorf("epoch=%d has no committee in current_epoch=%d", e.input.Epoch, t.summary.Epoch))
	}
	if e.seat >= protocol.CountSeats(committee) || !protocol.CanConvict(committees, protocol.GetSeat(committee, e.seat).Operator, e.input.Round) {
		return nil, e.wrapError(fmt.Errorf("seat=%d is out of range or convicted, or a reinstatement covers the round", e.seat))
	}
	return protocol.GetSeat(committee, e.seat), nil
}

func (e *evidence) wrapError(cause error) error {
	return fmt.Errorf("evidence for runtime=%q round=%d: %w", e.input.Runtime, e.input.Round, cause)
}
