package comet

import (
	"testing"

	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestVerifiedSignatureCountsOnlyForItsKeyAndMessage(t *testing.T) {
	runScript(t, keepProtections, func(t *testing.T, s script) {
		const index = 1
		p := s.getProcess().engine.pusher
		valid := s.signVote(index, 0, cometpb.PrevoteType, types.BlockID{})
		forged := valid.Copy()
		forged.Round++
		p.verifyVotes([]*types.Vote{forged, valid})
		require.Len(t, p.verified.members, 1)
		for keyIndex, validator := range s.getState().Validators.Validators {
			key := cachingKey{validator.PubKey, &p.verified}
			require.Equal(t, keyIndex == index, key.VerifySignature(types.VoteSignBytes(testChainID, valid.ToProto()), valid.Signature))
			require.Error(t, forged.Verify(testChainID, key))
		}
	})
}

func TestVoteSetsOfANewHeightUseTheVerifiedSignatures(t *testing.T) {
	runScript(t, keepProtections, func(t *testing.T, s script) {
		p := s.getProcess().engine.pusher
		require.NoError(t, p.IngestBlock(s.commitElsewhere(must(encodeBlock(s.buildBlock("first"))))))
		// Only the cache can make this signature valid at height 2.
		vote := s.signVote(0, 0, cometpb.PrevoteType, types.BlockID{})
		vote.Height++
		message := types.VoteSignBytes(testChainID, vote.ToProto())
		p.verified.add(signedMessage{string(s.members[0].keys.Consensus.PublicBytes()), string(message), string(vote.Signature)})
		require.True(t, must(s.getState().Votes.Prevotes(0).AddVote(vote)))

		invalid := s.signVote(1, 0, cometpb.PrevoteType, types.BlockID{})
		invalid.Height++
		_, err := s.getState().Votes.Prevotes(0).AddVote(invalid)
		require.ErrorIs(t, err, types.ErrVoteInvalidSignature)
		require.NotContains(t, err.Error(), string(vote.Signature), "the error must not read the cache")
	})
}
