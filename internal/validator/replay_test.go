package validator

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	cometstate "github.com/cometbft/cometbft/state"
	cometstore "github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// startMachine runs CometBFT on the signer's archive, with an application that accepts everything.
func startMachine(t *testing.T, s *signer, genesis *types.GenesisDoc) *consensus.State {
	state, err := cometstate.MakeGenesisState(genesis)
	require.NoError(t, err)
	blocks := cometstore.NewBlockStore(s.archive.getTable(blockPrefix))
	states := cometstate.NewStore(s.archive.getTable(consensusPrefix), cometstate.StoreOptions{})
	app, events := proxy.NewAppConns(proxy.NewLocalClientCreator(abci.NewBaseApplication()), proxy.NopMetrics()), types.NewEventBus()
	require.NoError(t, app.Start())
	require.NoError(t, events.Start())
	settings := config.DefaultConsensusConfig()
	settings.TimeoutPropose, settings.TimeoutCommit = time.Hour, 0
	executor := cometstate.NewBlockExecutor(states, log.NewNopLogger(), app.Consensus(), &mempool.NopMempool{}, cometstate.EmptyEvidencePool{}, blocks)
	machine := consensus.NewState(settings, state, executor, blocks, &mempool.NopMempool{}, cometstate.EmptyEvidencePool{})
	(&consensusWAL{rows: s.archive.getTable(walPrefix), getCommittedHeight: blocks.Height, maxHeightBytes: maxWALHeightBytes}).install(machine)
	machine.SetEventBus(events)
	machine.SetPrivValidator(s)
	require.NoError(t, machine.Start())
	t.Cleanup(func() {
		require.NoError(t, machine.Stop())
		machine.Wait()
	})
	return machine
}

func TestLockAndPrecommitSurviveAPowerLoss(t *testing.T) {
	disk, other := vfs.NewCrashableMem(), types.NewMockPV()
	s := openTestSigner(t, disk)
	// The first validator proposes, and every quorum needs both.
	genesis := &types.GenesisDoc{ChainID: "test", Validators: []types.GenesisValidator{{PubKey: s.key.PubKey(), Power: 3}, {PubKey: other.PrivKey.PubKey(), Power: 2}}}
	waitForOwnVote := func(votes *types.VoteSet) *types.Vote {
		require.Eventually(t, func() bool { return votes.GetByIndex(0) != nil }, time.Minute, time.Millisecond)
		return votes.GetByIndex(0)
	}
	machine := startMachine(t, s, genesis)
	blockID := waitForOwnVote(machine.GetRoundState().Votes.Prevotes(0)).BlockID
	_, err := machine.AddVote(types.MakeVoteNoError(t, other, "test", 1, 1, 0, cometpb.PrevoteType, blockID, time.Now()), "other")
	require.NoError(t, err)
	precommit := waitForOwnVote(machine.GetRoundState().Votes.Precommits(0))

	// In the second case, the other validator has shown the block's commit and then lost it.
	for _, surveyed := range []*pb.SignedBlock{nil, buildSurveyedBlock(1, 0)} {
		s := openTestSigner(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		s.observeSurvey(surveyed)
		restarted := startMachine(t, s, genesis).GetRoundState()
		require.True(t, restarted.LockedBlock.HashesTo(blockID.Hash))
		require.Equal(t, precommit.Signature, waitForOwnVote(restarted.Votes.Precommits(0)).Signature)
	}
}
