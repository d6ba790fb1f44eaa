package broadcast

import (
	"slices"
	"testing"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestVerifiedSignatureCountsOnlyForItsKeyAndMessage(t *testing.T) {
	validators := createValidators(t, 4)
	startValidators(t, validators...)
	waitForHeight(t, 1, validators...)
	commit, path := validators[0].path.blocks.LoadSeenCommit(1), createValidators(t, 4)[0].path
	index := slices.IndexFunc(commit.Signatures, func(signature types.CommitSig) bool { return signature.BlockIDFlag == types.BlockIDFlagCommit })
	valid, forged := commit.GetVote(int32(index)), commit.GetVote(int32(index))
	forged.Round++
	path.verifyVotes([]*types.Vote{forged, valid})
	require.Len(t, path.verified.members, 1)
	for keyIndex, validator := range path.consensus.Validators.Validators {
		key := cachingKey{validator.PubKey, &path.verified}
		require.Equal(t, keyIndex == index, key.VerifySignature(types.VoteSignBytes(path.chainID, valid.ToProto()), valid.Signature))
		require.Error(t, forged.Verify(path.chainID, key))
	}
}
