package comet

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cometstatepb "github.com/cometbft/cometbft/proto/tendermint/state"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestConsensusStateMustMatchTheSignedHeader(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(5, c.nodes...))
		source := c.nodes[0].process.Load().store
		exported, next := must(source.ExportState(3)), must(source.LoadSignedBlock(4)).Header
		require.Len(t, must(VerifyState(exported, next)).ListConsensusKeys(), 4)
		require.True(t, proto.Equal(exported, must(c.nodes[1].process.Load().store.ExportState(3))))

		for field, alter := range map[string]func(*cometstatepb.State){
			"version":           func(state *cometstatepb.State) { state.Version.Consensus.App++ },
			"last_block_id":     func(state *cometstatepb.State) { state.LastBlockID.Hash[0]++ },
			"consensus_params":  func(state *cometstatepb.State) { state.ConsensusParams.Block.MaxBytes++ },
			"last_results_hash": func(state *cometstatepb.State) { state.LastResultsHash[0]++ },
			"validators":        func(state *cometstatepb.State) { state.Validators.Validators[0].VotingPower += 100 },
			"next_validators":   func(state *cometstatepb.State) { state.NextValidators.Validators[1].VotingPower += 100 },
			"last_validators":   func(state *cometstatepb.State) { state.LastValidators.Validators[0].VotingPower += 100 },
			"app_hash":          func(state *cometstatepb.State) { state.AppHash[0]++ },
			"chain_id":          func(state *cometstatepb.State) { state.ChainID = "other" },
			"last_block_height": func(state *cometstatepb.State) { state.LastBlockHeight++ },
			"last_block_time":   func(state *cometstatepb.State) { state.LastBlockTime = time.Now() },
			"initial_height":    func(state *cometstatepb.State) { state.InitialHeight++ },
		} {
			state := &cometstatepb.State{}
			require.NoError(t, state.Unmarshal(exported.State))
			alter(state)
			_, err := VerifyState(&pb.ConsensusState{State: must(state.Marshal()), Block: exported.Block, Commit: exported.Commit}, next)
			require.ErrorContains(t, err, "field="+field)
		}
		earlier := must(source.ExportState(2))
		for _, invalid := range []*pb.ConsensusState{nil, earlier, {State: exported.State, Block: earlier.Block, Commit: earlier.Commit}} {
			_, err := VerifyState(invalid, next)
			require.Error(t, err)
		}
	})
}

// importLatestState stands for the checkpoint sync of a stopped node.
func (c *cluster) importLatestState(target, source *node) {
	blocks := source.process.Load().store
	height := source.getHeight() - 1
	verified := must(VerifyState(must(blocks.ExportState(height)), must(blocks.LoadSignedBlock(height+1)).Header))
	target.importedHeight = height
	target.importedRoot = [32]byte(verified.state.AppHash)
	archive, imported := openTestStore(c.t, target.disk)
	require.NoError(c.t, imported.ImportState(verified))
	require.NoError(c.t, archive.Close())
}

func TestValidatorVotesAfterImportingAState(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(2, c.nodes...))
		c.cutPower(c.nodes[0], 0, 0)
		require.NoError(t, c.waitForHeight(9, c.nodes[1:]...))
		c.cutPower(c.nodes[3], 0, 0)
		c.importLatestState(c.nodes[0], c.nodes[1])
		c.startNodes(c.nodes[0])
		require.NoError(t, c.waitForHeight(16, c.nodes[:3]...))
	})
}

func TestSurveyRevealsARollbackWhoseCommitsASyncSkips(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		// While the last node is down, every commit needs the first.
		restored, source := c.nodes[0], c.nodes[1]
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(2, c.nodes...))
		snapshot := restored.disk.CrashClone(vfs.CrashCloneCfg{})
		c.cutPower(c.nodes[3], 0, 0)
		require.NoError(t, c.waitForHeight(6, c.nodes[:3]...))
		c.cutPower(restored, 0, 0)
		c.startNodes(c.nodes[3])
		require.NoError(t, c.waitForHeight(2*precommitSaveInterval, source))
		c.cutPower(source, 0, 0)
		c.startNodes(source)

		precommit := must(source.process.Load().store.GetLatestPrecommit(restored.keys.Consensus.Public()))
		other := must(source.process.Load().store.GetLatestPrecommit(source.keys.Consensus.Public()))
		for disk, isIntact := range map[*vfs.MemFS]bool{restored.disk: true, snapshot: false} {
			restored.disk = disk
			c.importLatestState(restored, source)
			p := c.openProcess(restored)
			require.NoError(t, p.signer.ObserveSurvey(nil, [][]byte{nil, []byte("malformed"), other, precommit}))
			hasState := p.signer.HasState()
			p.close()
			require.Equal(t, isIntact, hasState)
		}
	})
}
