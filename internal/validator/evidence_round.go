package validator

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// compareCommitment checks that the validator's chain has finalized the round of evidence.Commitment with the same header
// and height. It needs no record of that height. A commitment that is absent, or not in the block, proves nothing.
func (v *validator) compareCommitment(evidence *pb.BlockEvidence) (conflict error) {
	state := v.state.AcquireLatest()
	defer state.Release()
	height := evidence.Block.Header.Height
	header, _ := verify.CheckIncludedCommitment(evidence.Block, evidence.Commitment) // header is nil after an error.
	if header == nil || state.Number() < height {
		return nil
	}
	runtime, round, tip := header.Input.Runtime, header.Input.Round, &pb.RuntimeTip{}
	encoded, _, err := state.Get(protocol.TableTips.Key(runtime))
	if err == nil {
		err = proto.Unmarshal(encoded, tip)
	}
	tipRound, ownHeight, ownHeader := tip.GetHeader().GetInput().GetRound(), tip.Height, tip.Header
	if err == nil && round < tipRound {
		ownHeight, ownHeader, err = v.archive.findProvedRound(runtime, round)
	}
	switch {
	case err != nil:
		v.stop(err)
	case round > tipRound:
		return fmt.Errorf("%w: got runtime=%s round=%d at height=%d, but the own chain has only round=%d at height=%d",
			verify.ErrFork, runtime, round, height, tipRound, state.Number())
	case ownHeight != 0 && ownHeight != height:
		return fmt.Errorf("%w: got runtime=%s round=%d at height=%d, but the own chain has it at height=%d", verify.ErrFork, runtime, round, height, ownHeight)
	case ownHeader != nil && v.chain.HashHeader(ownHeader) != v.chain.HashHeader(header):
		return fmt.Errorf("%w: got runtime=%s round=%d with header_hash=%s, but the own chain has header_hash=%s",
			verify.ErrFork, runtime, round, v.chain.HashHeader(header), v.chain.HashHeader(ownHeader))
	}
	return nil
}

// findProvedRound returns height=0 for a round that has neither an index row nor a copied proof.
// Only a copied proof gives a header.
func (a archive) findProvedRound(runtime string, round uint64) (height uint64, header *pb.RoundHeader, err error) {
	// Pruning copies a proof before it deletes the index row.
	if height, err = a.findRoundHeight(runtime, round); err != nil {
		return 0, nil, err
	}
	proof, err := a.loadCopiedProof(runtime, round)
	if err != nil || len(proof.GetCommitments()) == 0 {
		return height, nil, err
	}
	header, _ = verify.CheckIncludedCommitment(proof.Block, proof.Commitments[0]) // header is nil after an error.
	return proof.Block.Header.Height, header, nil
}
