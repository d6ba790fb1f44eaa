package comet

import (
	"testing"
	"testing/synctest"
	"time"

	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	cometstate "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// buildSecondBlock commits block 1 and returns its successor. In the last commit, validator 1 has backdated its precommit.
func (s script) buildSecondBlock(computeMedian func(*types.Commit, *types.ValidatorSet) (time.Time, error)) *types.Block {
	first := s.buildBlock("first")
	firstID := s.sendProposal(0, must(encodeBlock(first)))
	backdated := s.signVote(1, 0, cometpb.PrecommitType, firstID)
	s.sendVotes(0, cometpb.PrevoteType, firstID, 0, 1)
	time.Sleep(time.Second)
	s.sendVotes(0, cometpb.PrecommitType, firstID, 0, 2)
	commit := &types.Commit{Height: 1, BlockID: firstID, Signatures: []types.CommitSig{
		s.signVote(0, 0, cometpb.PrecommitType, firstID).CommitSig(), backdated.CommitSig(),
		s.signVote(2, 0, cometpb.PrecommitType, firstID).CommitSig(), types.NewCommitSigAbsent(),
	}}
	state := s.getProcess().engine.machine.GetState()
	block := must(state.MakeBlock(2, nil, commit, nil, state.Validators.Proposer.Address))
	block.Time = must(computeMedian(commit, state.LastValidators))
	return block
}

// proposeSecondBlock returns the block's ID, and whether the validator has prevoted it.
func (s script) proposeSecondBlock(round int32, block *types.Block) (id types.BlockID, isPrevoted bool) {
	proposal, parts := s.members[1+round].signProposal(*types.NewProposal(2, round, round-1, types.BlockID{}), must(encodeBlock(block)))
	require.NoError(s.t, s.getProcess().engine.machine.SetProposalAndBlock(proposal, nil, parts, "peer"))
	synctest.Wait()
	return proposal.BlockID, s.getOwnVote(round, cometpb.PrevoteType).BlockID.Equals(proposal.BlockID)
}

func TestLegacyMedianGetsAPrevoteOnlyAfterThoseOfAQuorum(t *testing.T) {
	runScript(t, keepProtections, func(t *testing.T, s script) {
		_, isPrevoted := s.proposeSecondBlock(0, s.buildSecondBlock(cometstate.MedianTime))
		require.True(t, isPrevoted)
	})
	runScript(t, keepProtections, func(t *testing.T, s script) {
		block := s.buildSecondBlock(cometstate.MedianTimeLegacy)
		require.True(t, block.Time.Equal(block.LastCommit.Signatures[1].Timestamp))
		id, isPrevoted := s.proposeSecondBlock(0, block)
		require.False(t, isPrevoted)

		for _, vote := range []cometpb.Vote{{Type: cometpb.PrevoteType, BlockID: id.ToProto()}, {Type: cometpb.PrecommitType}} {
			vote.Height, vote.Timestamp = 2, time.Now()
			for index, member := range s.members[:scriptedIndex] {
				must(s.getProcess().engine.machine.AddVote(must(types.VoteFromProto(member.signVote(vote, index))), "peer"))
			}
		}
		time.Sleep(defaultProposeTimeout / 2)
		_, isPrevoted = s.proposeSecondBlock(1, block)
		require.True(t, isPrevoted)
	})
}
