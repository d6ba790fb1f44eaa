package broadcast

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// startWithLateValidator commits height without the late validator. That has not started, and receives
// no pushed message at any time, so it can only fetch blocks.
func startWithLateValidator(t *testing.T, height int64) (live []*testValidator, late *testValidator) {
	validators := createValidators(t, 4)
	live, late = validators[:3], validators[3]
	for _, v := range live {
		v.path.peers.getIndex().byName[late.path.Name].height.Store(-silentHeightCount)
	}
	require.NoError(t, late.listener.Close())
	startValidators(t, live...)
	waitForHeight(t, height, live...)
	return live, late
}

func (v *testValidator) setPeerHeights(height int64) {
	for _, source := range v.path.peers.getIndex().byName {
		source.height.Store(height)
	}
}

func TestSilentProposerIsSkippedAndCatchesUpWithoutGossip(t *testing.T) {
	const height = 12
	live, late := startWithLateValidator(t, height)
	late.setPeerHeights(height + 1)
	startValidators(t, late)
	waitForHeight(t, height, live[0], late)
}

type countingSigner struct {
	types.PrivValidator
	voteCount *atomic.Int64
}

func (s countingSigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	if vote.Type == cmtproto.PrecommitType {
		s.voteCount.Add(1)
	}
	return s.PrivValidator.SignVote(chainID, vote)
}

// Each signature costs an fsync, so on a slow disk a validator that signed would never reach the others.
func TestFetchedBlocksAreNotPrecommitted(t *testing.T) {
	const height = 12
	live, late := startWithLateValidator(t, height)
	var voteCount atomic.Int64
	late.path.consensus.SetPrivValidator(pushingSigner{countingSigner{late.signer, &voteCount}, late.path})
	late.setPeerHeights(1 << 30)
	startValidators(t, late)
	waitForHeight(t, height, live[0], late)
	require.Zero(t, voteCount.Load())
}

func TestSlowValidatorKeepsItsSourceOfBlocks(t *testing.T) {
	const height = 12
	live, late := startWithLateValidator(t, height)
	late.firstBlockDelay = 2 * fetchTimeout
	startValidators(t, late)
	source := late.path.peers.getIndex().byName[live[0].path.Name]
	// A fetch that times out before its first block, as in a paused process, shows nothing.
	for late.path.blocks.Height() == 0 {
		t.Log(late.path.fetchBlocks(t.Context(), source, 1))
	}
	require.GreaterOrEqual(t, late.path.blocks.Height(), int64(height))
}

func TestFetchedBlockNeedsItsOwnValidCommit(t *testing.T) {
	live, late := startWithLateValidator(t, 2)
	startValidators(t, late)
	first, err := live[0].path.loadCommittedBlock(1)
	require.NoError(t, err)
	second, err := live[0].path.loadCommittedBlock(2)
	require.NoError(t, err)
	alterCommit := func(alter func(*types.Commit, *types.CommitSig)) *pb.CommittedBlock {
		commit := *live[0].path.blocks.LoadSeenCommit(1)
		commit.Signatures = slices.Clone(commit.Signatures)
		alter(&commit, &commit.Signatures[slices.IndexFunc(commit.Signatures, func(signature types.CommitSig) bool { return signature.BlockIDFlag == types.BlockIDFlagCommit })])
		encoded, err := commit.ToProto().Marshal()
		require.NoError(t, err)
		return &pb.CommittedBlock{Block: first.Block, Commit: encoded}
	}
	for name, invalid := range map[string]*pb.CommittedBlock{
		"empty":           {},
		"later height":    second,
		"other block":     {Block: second.Block, Commit: first.Commit},
		"other round":     alterCommit(func(commit *types.Commit, _ *types.CommitSig) { commit.Round++ }),
		"no quorum":       alterCommit(func(_ *types.Commit, signature *types.CommitSig) { *signature = types.NewCommitSigAbsent() }),
		"wrong signature": alterCommit(func(_ *types.Commit, signature *types.CommitSig) { signature.Timestamp = time.Now() }),
	} {
		require.Error(t, late.path.ingestBlock(invalid), name)
	}
	require.Zero(t, late.path.blocks.Height())
	require.NoError(t, late.path.ingestBlock(first))
	waitForHeight(t, 1, live[0], late)
}
