package validator

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// compareCommitment checks that the validator's chain has finalized the round of evidence.Commitment at the same
// height. It needs no record of that height. A commitment that is absent, or not in the block, proves nothing.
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
	tipRound, ownHeight := tip.GetHeader().GetInput().GetRound(), tip.Height
	if err == nil && round < tipRound {
		ownHeight, err = v.archive.findProvedRoundHeight(runtime, round)
	}
	switch {
	case err != nil:
		v.stop(err)
	case round > tipRound:
		return fmt.Errorf("%w: got runtime=%s round=%d at height=%d, but the own chain has only round=%d at height=%d",
			verify.ErrFork, runtime, round, height, tipRound, state.Number())
	case ownHeight != 0 && ownHeight != height:
		return fmt.Errorf("%w: got runtime=%s round=%d at height=%d, but the own chain has it at height=%d", verify.ErrFork, runtime, round, height, ownHeight)
	}
	return nil
}

// findProvedRoundHeight returns 0 for a round that has neither an index row nor a copied proof.
func (a archive) findProvedRoundHeight(runtime string, round uint64) (uint64, error) {
	if height, err := a.findRoundHeight(runtime, round); height != 0 || err != nil {
		return height, err
	}
	proof, err := a.loadCopiedProof(runtime, round)
	return proof.GetBlock().GetHeader().GetHeight(), err
}
