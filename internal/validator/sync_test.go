package validator

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestValidatorSyncsOnlyIfReplayIsTooLongOrStalled(t *testing.T) {
	now := time.Unix(1, 0)
	require.True(t, new(lagDetector).requiresSync(now, 0, maxInitialReplayBlocks+1))
	require.True(t, new(lagDetector).requiresSync(now, 10, 11+maxReplayBlocks))

	var lag lagDetector
	require.False(t, lag.requiresSync(now, 100, 50))
	require.False(t, lag.requiresSync(now, 100, 200))
	require.False(t, lag.requiresSync(now.Add(replayTimeout), 101, 200))
	require.True(t, lag.requiresSync(now.Add(2*replayTimeout), 101, 200))
}

func TestStateIsDurableBeforeTheBlocksForItsReplayArePruned(t *testing.T) {
	disk, chain := vfs.NewCrashableMem(), protocol.NewChain("test")
	v := &validator{directory: &nodedir.Directory{Config: nodedir.Config{Validator: nodedir.ValidatorConfig{RetainedBlocks: 100}}}}
	v.state = openTestState(t, disk)
	defer func() { require.NoError(t, v.state.Close()) }()
	v.archive = openTestArchive(t, disk)

	var retainHeight uint64
	var err error
	for range indexPruningStep {
		height := commitEmptyBlock(t, v.state)
		for _, runtime := range []string{"kv", "kv-1"} {
			header := &pb.RoundHeader{Input: &pb.RoundInput{Runtime: runtime, Round: height}}
			require.NoError(t, v.archive.indexRounds(height, []ledger.FinalizedRound{{Header: header}}))
		}
		retainHeight, err = v.pruneHistory(height)
		require.NoError(t, err)
	}
	require.EqualValues(t, indexPruningStep-100, retainHeight)

	recovered, err := store.Open("state", chain, store.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
	require.NoError(t, err)
	require.GreaterOrEqual(t, recovered.GetDurableNumber(), retainHeight)
	require.NoError(t, recovered.Close())
	for _, runtime := range []string{"kv", "kv-1"} {
		for round, expectedHeight := range map[uint64]uint64{1: 0, retainHeight - 1: 0, retainHeight: retainHeight} {
			height, err := v.archive.findRoundHeight(runtime, round)
			require.NoError(t, err)
			require.Equal(t, expectedHeight, height)
		}
	}
}

func TestOnlyValidatorsWithPowerAttestAConsensusState(t *testing.T) {
	forged, genuine := &comet.VerifiedState{}, &comet.VerifiedState{}
	target := syncTarget{sources: []string{"suspended", "a", "b", "c", "d"}}
	answers := make(chan syncAnswer, len(target.sources))
	for _, name := range target.sources {
		answer := syncAnswer{
			source:    &pb.NodeRegistration{Name: name, Validator: &pb.ValidatorKeys{ConsensusKey: []byte(name)}},
			consensus: genuine, consensusKeys: [][]byte{{'a'}, {'b'}, {'c'}, {'d'}},
		}
		if name == "suspended" || name == "a" {
			answer.consensus, answer.hash = forged, protocol.Hash{1}
		}
		answers <- answer
	}
	require.NoError(t, target.adoptAttestedAnswer(answers))
	require.Same(t, genuine, target.consensus)
}
