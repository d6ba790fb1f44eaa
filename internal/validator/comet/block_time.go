package comet

import (
	"fmt"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cometstate "github.com/cometbft/cometbft/state"
)

// checkMedianTime refuses a proposed block with CometBFT's legacy median, which is valid too. In a commit of
// 2f+1 precommits that is the f-th timestamp, so f Byzantine validators can choose it. No release proposes it.
func checkMedianTime(state *cstypes.RoundState) error {
	block := state.ProposalBlock
	if block.Height == 1 {
		return nil
	}
	// Validators of an earlier release may be locked on a block that a quorum has prevoted.
	for round := range state.Round {
		if blockID, hasQuorum := state.Votes.Prevotes(round).TwoThirdsMajority(); hasQuorum && block.HashesTo(blockID.Hash) {
			return nil
		}
	}
	medianTime, err := cometstate.MedianTime(block.LastCommit, state.LastValidators)
	if err == nil && !block.Time.Equal(medianTime) {
		return fmt.Errorf("block_time=%v, expected median_time=%v of the last commit", block.Time, medianTime)
	}
	return err
}
