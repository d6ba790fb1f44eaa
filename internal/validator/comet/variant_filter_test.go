package comet

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// commitElsewhere sends the precommits of the other validators, and returns what they would serve.
func (s script) commitElsewhere(encodedBlock []byte) *pb.CommittedBlock {
	proposal, _ := s.members[0].signProposal(types.Proposal{}, encodedBlock)
	s.sendVotes(0, cometpb.PrecommitType, proposal.BlockID, 0, 1, 2)
	commit := &types.Commit{Height: 1, BlockID: proposal.BlockID}
	for index := range scriptedIndex {
		commit.Signatures = append(commit.Signatures, s.signVote(index, 0, cometpb.PrecommitType, proposal.BlockID).CommitSig())
	}
	commit.Signatures = append(commit.Signatures, types.NewCommitSigAbsent())
	return &pb.CommittedBlock{Block: encodedBlock, Commit: must(commit.ToProto().Marshal())}
}

func TestValidatorFollowsACommitOfOtherBytesWithTheSameHash(t *testing.T) {
	transaction := strings.Repeat("several parts", 10_000)
	for _, variant := range blockVariants {
		t.Run(variant.name, func(t *testing.T) {
			runScript(t, keepProtections, func(t *testing.T, s script) {
				canonical := must(encodeBlock(s.buildBlock(transaction)))
				proposed := s.sendProposal(0, variant.encode(s.buildBlock(transaction)))
				require.Equal(t, s.buildBlock(transaction).Hash(), proposed.Hash)
				require.Nil(t, s.getState().ProposalBlock)
				require.NoError(t, s.getProcess().engine.pusher.IngestBlock(s.commitElsewhere(canonical)))
				require.NoError(t, s.waitForHeight(1, s.members[scriptedIndex]))
			})
			// Validators of the first release may commit the variant instead.
			runScript(t, keepProtections, func(t *testing.T, s script) {
				s.sendProposal(0, must(encodeBlock(s.buildBlock(transaction))))
				committed := s.commitElsewhere(variant.encode(s.buildBlock(transaction)))
				require.NoError(t, s.getProcess().engine.pusher.IngestBlock(committed))
				require.NoError(t, s.waitForHeight(1, s.members[scriptedIndex]))
			})
		})
	}
}

func TestDiskThatAVariantHasStoppedRecovers(t *testing.T) {
	runScript(t, removeVariantFilter, func(t *testing.T, s script) {
		canonical := must(encodeBlock(s.buildBlock("first")))
		s.sendProposal(0, blockVariants[0].encode(s.buildBlock("first")))
		committed := s.commitElsewhere(canonical)
		require.ErrorIs(t, s.history.getViolation(), errConsensusFailed)
		require.NoError(t, s.getProcess().archive.LogData(nil, pebble.Sync))

		s.history.violation = nil
		s.restartValidator()
		require.ErrorContains(t, s.history.getViolation(), "expected ProposalBlockParts header to be commit header")

		s.history.violation = nil
		s.prepareProcess = keepProtections
		s.restartValidator()
		require.NoError(t, s.getProcess().engine.pusher.IngestBlock(committed))
		require.NoError(t, s.waitForHeight(1, s.members[scriptedIndex]))
	})
}

func TestCachedVerdictDoesNotAdmitAnotherLastCommit(t *testing.T) {
	runScript(t, keepProtections, func(t *testing.T, s script) {
		engine := s.getProcess().engine
		require.NoError(t, engine.pusher.IngestBlock(s.commitElsewhere(must(encodeBlock(s.buildBlock("first"))))))
		synctest.Wait()
		state := engine.machine.GetState()
		block := must(state.MakeBlock(2, nil, engine.machine.LoadCommit(1), nil, state.Validators.Proposer.Address))
		filter := &variantFilter{machine: engine.machine, executor: engine.executor}
		require.NoError(t, filter.checkBlock(must(encodeBlock(block))))

		variant := blockVariants[0].encode(block)
		require.NoError(t, engine.executor.ValidateBlock(state, must(decodeBlock(variant))), "CometBFT caches by hash")
		require.ErrorContains(t, filter.checkBlock(variant), "last commit has round=1")
	})
}
