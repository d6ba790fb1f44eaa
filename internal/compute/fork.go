package compute

import (
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// errFork reports two proofs that no single chain gives. Validators that have lost their state can
// sign such a second chain. The node then stops, so that it neither serves nor extends that chain, and
// so that no sync replaces its state.
var errFork = errors.New("the validators' chain contradicts this node's proofs")

// checkBlockOrder checks that two verified blocks can belong to one chain. known may be nil.
func checkBlockOrder(known, received *pb.BlockHeader) error {
	if err := verify.CheckBlockOrder(known, received); err != nil {
		return fmt.Errorf("%w: %w", errFork, err)
	}
	return nil
}

// checkLedgerTip compares the applied round with the ledger's tip before block. tip is nil before round 1.
func checkLedgerTip(chain *protocol.Chain, applied *snapshot, block *pb.BlockHeader, tip *pb.RoundHeader) error {
	ownBlock := applied.proof.GetBlock().GetHeader()
	if err := checkBlockOrder(ownBlock, block); err != nil {
		return err
	}
	tipRound := tip.GetInput().GetRound()
	if block.Height > ownBlock.GetHeight() && tipRound < applied.round {
		return fmt.Errorf("%w: the ledger has round=%d at height=%d, but round=%d was finalized at height=%d",
			errFork, tipRound, block.Height, applied.round, ownBlock.GetHeight())
	}
	return checkFinalizedHeader(chain, applied, tip)
}

// checkFinalizedHeader checks that a header of the applied round, or of the next one, agrees with it.
func checkFinalizedHeader(chain *protocol.Chain, applied *snapshot, header *pb.RoundHeader) error {
	var finalizedHash protocol.Hash
	switch header.GetInput().GetRound() {
	case applied.round:
		finalizedHash = chain.HashHeader(header)
	case applied.round + 1:
		finalizedHash = protocol.Hash(header.Input.ParentHash)
	default:
		return nil
	}
	if ownHash := chain.HashHeader(applied.header); ownHash != finalizedHash {
		return fmt.Errorf("%w: round=%d is finalized with header_hash=%s, but was applied with header_hash=%s",
			errFork, applied.round, finalizedHash, ownHash)
	}
	return nil
}

// stopAtFork closes the replica to all further events, and stops the node. It requires the lock.
func (r *replica) stopAtFork(err error) {
	// A higher block of the second chain may have replaced the stored one.
	if block := r.tip.proof.GetBlock(); block.GetHeader() != nil {
		evidence := r.node.ledger.LightClient().BuildBlockEvidence(block)
		evidence.Commitment = r.tip.proof.Commitment
		r.node.forkEvidence.CompareAndSwap(nil, evidence)
	}
	r.haltRuntime(err)
	r.cancel()
	r.node.stop(fmt.Errorf("runtime=%s: %w", r.runtime, err))
	// After a restart the node reports its stored block, which can be older than the round log.
	r.logFailure("block not stored", r.node.storeBlock(r.tip.proof.GetBlock()))
}
