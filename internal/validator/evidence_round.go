package validator

import (
	"errors"
	"fmt"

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
	tip := &pb.RuntimeTip{}
	err := readRow(state, protocol.TableTips.Key(header.Input.Runtime), tip)
	if err == nil {
		err = roundHistory{height: state.Number(), tip: tip, findRound: v.archive.findProvedRound}.checkRound(v.chain, header, height)
	}
	if err != nil && !errors.Is(err, verify.ErrFork) {
		v.stop(err)
		return nil
	}
	return err
}

// roundHistory is what a chain's state at height records of one runtime's rounds.
type roundHistory struct {
	height uint64
	// tip is nil or empty before round 1.
	tip *pb.RuntimeTip
	// findRound looks up a round below tip. It returns height=0 or header=nil for what it does not know.
	findRound func(runtime string, round uint64) (height uint64, header *pb.RoundHeader, err error)
}

// checkRound returns verify.ErrFork if the chain cannot have finalized header at height, which must not exceed h.height.
func (h roundHistory) checkRound(chain *protocol.Chain, header *pb.RoundHeader, height uint64) (err error) {
	runtime, round := header.Input.Runtime, header.Input.Round
	tipRound, knownHeight, knownHeader := h.tip.GetHeader().GetInput().GetRound(), h.tip.GetHeight(), h.tip.GetHeader()
	if round < tipRound {
		knownHeight, knownHeader, err = h.findRound(runtime, round)
	}
	switch {
	case err != nil:
		return err
	case round > tipRound:
		return fmt.Errorf("%w: one has runtime=%s round=%d at height=%d, but the other has only round=%d at height=%d",
			verify.ErrFork, runtime, round, height, tipRound, h.height)
	case knownHeight != 0 && knownHeight != height:
		return fmt.Errorf("%w: one has runtime=%s round=%d at height=%d, but the other has it at height=%d", verify.ErrFork, runtime, round, height, knownHeight)
	case knownHeader != nil && chain.HashHeader(knownHeader) != chain.HashHeader(header):
		return fmt.Errorf("%w: one has runtime=%s round=%d with header_hash=%s, but the other has header_hash=%s",
			verify.ErrFork, runtime, round, chain.HashHeader(header), chain.HashHeader(knownHeader))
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
