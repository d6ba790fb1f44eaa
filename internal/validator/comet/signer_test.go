package comet

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func openSignerOnDisk(t *testing.T, disk *vfs.MemFS, isFirstStart bool) *Signer {
	return openSignerWithOptions(t, store.Options{FS: disk, PreallocatesLog: true}, isFirstStart)
}

func openSignerWithOptions(t *testing.T, options store.Options, isFirstStart bool) *Signer {
	archive, blocks := openStoreWithOptions(t, options)
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	s, err := OpenSigner(buildSignerOptions(options.FS, blocks, isFirstStart))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func buildSignerOptions(disk vfs.FS, blocks *Store, isFirstStart bool) SignerOptions {
	return SignerOptions{
		ChainID: testChainID, Key: protocol.NewPrivateKey([protocol.SeedSize]byte{}), Store: blocks,
		FS: disk, PositionPath: "position", IsFirstStart: isFirstStart, Logger: slog.New(slog.DiscardHandler),
	}
}

func openFirstSigner(t *testing.T, disk *vfs.MemFS) *Signer { return openSignerOnDisk(t, disk, true) }
func openTestSigner(t *testing.T, disk *vfs.MemFS) *Signer  { return openSignerOnDisk(t, disk, false) }

func buildVote(height int64, round int32, kind cometpb.SignedMsgType, block byte) *cometpb.Vote {
	hash := bytes.Repeat([]byte{block}, protocol.HashSize)
	id := cometpb.BlockID{Hash: hash, PartSetHeader: cometpb.PartSetHeader{Total: 1, Hash: hash}}
	return &cometpb.Vote{Height: height, Round: round, Type: kind, BlockID: id, Timestamp: time.Now()}
}

// buildSurveyedBlock returns a block of round 0. The signer under test has index 0.
func buildSurveyedBlock(height uint64, signerIndex uint32) *pb.SignedBlock {
	return &pb.SignedBlock{Header: &pb.BlockHeader{Height: height}, Precommits: []*pb.Precommit{{ValidatorIndex: signerIndex}}}
}

func TestPowerLossAfterSigningAllowsOnlyTheSameSignature(t *testing.T) {
	disk, original := vfs.NewCrashableMem(), buildVote(1, 1, cometpb.PrevoteType, 1)
	require.NoError(t, openFirstSigner(t, disk).SignVote("test", original))

	s := openTestSigner(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.ErrorContains(t, s.SignVote("test", buildVote(1, 1, cometpb.PrevoteType, 2)), "could conflict")
	require.ErrorContains(t, s.SignVote("test", buildVote(1, 0, cometpb.PrecommitType, 1)), "could conflict")
	require.ErrorContains(t, s.SignProposal("test", &cometpb.Proposal{Height: 1, Round: 1}), "could conflict")
	repeated := buildVote(1, 1, cometpb.PrevoteType, 1)
	require.NoError(t, s.SignVote("test", repeated))
	require.Equal(t, original.Signature, repeated.Signature)
	require.True(t, s.key.PubKey().VerifySignature(types.VoteSignBytes("test", repeated), repeated.Signature))
	require.NoError(t, s.SignVote("test", buildVote(1, 1, cometpb.PrecommitType, 1)))
}

func TestUnrecordedProposalIsNotSignedAgainAfterAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openFirstSigner(t, disk)
	require.NoError(t, s.SignVote("test", buildVote(1, 0, cometpb.PrecommitType, 1)))
	require.NoError(t, s.SignProposal("test", &cometpb.Proposal{Height: 2}))
	other := &cometpb.Proposal{Height: 2, PolRound: -1}
	require.ErrorContains(t, s.SignProposal("test", other), "could conflict")

	restarted := openTestSigner(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.ErrorContains(t, restarted.SignProposal("test", other), "may have proposed")
	require.NoError(t, restarted.SignVote("test", buildVote(2, 0, cometpb.PrevoteType, 1)))
	require.NoError(t, restarted.SignProposal("test", &cometpb.Proposal{Height: 2, Round: 1}))
}

func TestSecondProposalWithoutAVoteIsRecorded(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openFirstSigner(t, disk)
	require.NoError(t, s.SignVote("test", buildVote(1, 0, cometpb.PrecommitType, 1)))
	require.NoError(t, s.SignProposal("test", &cometpb.Proposal{Height: 2}))
	require.NoError(t, s.SignProposal("test", &cometpb.Proposal{Height: 3}))
	restarted := openTestSigner(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.ErrorContains(t, restarted.SignProposal("test", &cometpb.Proposal{Height: 3, PolRound: -1}), "could conflict")
}

func TestEmptyDiskSignsOnlyAboveTheBlockWithItsNonce(t *testing.T) {
	s := openTestSigner(t, vfs.NewMem())
	require.NoError(t, s.ObserveSurvey(buildSurveyedBlock(5, 1), nil))
	require.ErrorContains(t, s.SignVote("test", buildVote(1, 0, cometpb.PrevoteType, 1)), "catching up")
	require.ErrorContains(t, s.SignVote("test", buildVote(6, 0, cometpb.PrevoteType, 1)), "startup nonce")
	require.NoError(t, s.ResumeAbove(9))
	require.ErrorContains(t, s.SignVote("test", buildVote(9, 7, cometpb.PrecommitType, 1)), "could conflict")
	require.NoError(t, s.SignProposal("test", &cometpb.Proposal{Height: 10}))
}

func TestOwnLaterSignatureInACommitDisablesSigningAcrossRestarts(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openFirstSigner(t, disk)
	require.NoError(t, s.SignVote("test", buildVote(1, 0, cometpb.PrecommitType, 1)))
	own := []types.CommitSig{{ValidatorAddress: s.address}}
	require.NoError(t, s.observeCommit(&types.Commit{Height: 1, Signatures: own}))
	require.NoError(t, s.observeCommit(&types.Commit{Height: 2, Signatures: []types.CommitSig{types.NewCommitSigAbsent()}}))
	require.True(t, s.HasState())

	require.NoError(t, s.observeCommit(&types.Commit{Height: 3, Signatures: own}))
	restarted := openTestSigner(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.ErrorContains(t, restarted.SignVote("test", buildVote(4, 0, cometpb.PrevoteType, 1)), "startup nonce")
}

func TestSurveyedHeightIsSignedOnlyIfNothingRevealsARollback(t *testing.T) {
	for name, test := range map[string]struct {
		recorded  *signingState
		surveyed  *pb.SignedBlock
		isAllowed bool
	}{
		"recorded precommit":  {&signingState{signingPosition: signingPosition{1, 0, 2}}, buildSurveyedBlock(1, 0), true},
		"no own precommit":    {&signingState{signingPosition: signingPosition{1, 0, 1}}, buildSurveyedBlock(1, 1), true},
		"forgotten precommit": {&signingState{signingPosition: signingPosition{1, 0, 1}}, buildSurveyedBlock(1, 0), false},
		"empty disk":          {nil, buildSurveyedBlock(1, 1), false},
		"earlier height":      {&signingState{signingPosition: signingPosition{1, 0, 2}}, buildSurveyedBlock(2, 1), false},
	} {
		s := openTestSigner(t, vfs.NewMem())
		require.NoError(t, s.saveState(test.recorded))
		require.NoError(t, s.ObserveSurvey(test.surveyed, nil))
		require.Equal(t, test.isAllowed, s.SignVote("test", buildVote(1, 1, cometpb.PrevoteType, 1)) == nil, name)
		require.Equal(t, test.isAllowed, s.SignProposal("test", &cometpb.Proposal{Height: 1, Round: 2}) == nil, name)
	}
}

func TestOnlyAFirstStartSignsWithoutANonceAndOnlyAtHeightOne(t *testing.T) {
	first := buildVote(1, 0, cometpb.PrevoteType, 1)
	require.ErrorContains(t, openTestSigner(t, vfs.NewMem()).SignVote("test", first), "startup nonce")

	disk := vfs.NewCrashableMem()
	require.ErrorContains(t, openFirstSigner(t, disk).SignVote("test", buildVote(2, 0, cometpb.PrevoteType, 1)), "startup nonce")
	restarted := openTestSigner(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, restarted.SignProposal("test", &cometpb.Proposal{Height: 1}), "the right outlasts a restart")
	require.NoError(t, restarted.SignVote("test", first))
}

func TestNonceOutlastsARestartButNotItsUse(t *testing.T) {
	disk := vfs.NewCrashableMem()
	nonce := must(openTestSigner(t, disk).GetNonce())
	restarted := openTestSigner(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, nonce, must(restarted.GetNonce()))
	require.NoError(t, restarted.ResumeAbove(5))
	require.Nil(t, must(restarted.GetNonce()))

	rolledBack := openTestSigner(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, rolledBack.observeCommit(&types.Commit{Height: 6, Signatures: []types.CommitSig{{ValidatorAddress: rolledBack.address}}}))
	require.NoError(t, rolledBack.ResumeAbove(5))
	require.False(t, rolledBack.HasState())
	require.NotEqual(t, nonce, must(rolledBack.GetNonce()))
}

func TestPrecommitInAStateOfTheFirstReleaseIsALock(t *testing.T) {
	disk, precommit := vfs.NewCrashableMem(), buildVote(7, 0, cometpb.PrecommitType, 1)
	stored := &signingState{signingPosition: signingPosition{7, 0, stepPrecommit}, Message: types.VoteSignBytes("test", precommit)}
	require.NoError(t, writeSigningState(openTestSigner(t, disk).database, stored))

	s := openTestSigner(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.ErrorContains(t, s.SignVote("test", buildVote(7, 1, cometpb.PrevoteType, 2)), "violates the lock")
	require.ErrorContains(t, s.SignVote("test", &cometpb.Vote{Height: 7, Round: 1, Type: cometpb.PrevoteType}), "violates the lock")
	require.NoError(t, s.SignVote("test", buildVote(7, 1, cometpb.PrevoteType, 1)))
	require.NoError(t, s.SignVote("test", buildVote(8, 0, cometpb.PrevoteType, 2)))
}
