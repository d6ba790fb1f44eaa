package validator

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/store"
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
	var err error
	v.state, err = store.Open("state", chain, store.Options{FS: disk})
	require.NoError(t, err)
	defer func() { require.NoError(t, v.state.Close()) }()
	v.archive.DB, err = pebble.Open("archive", store.NewPebbleOptions(store.Options{FS: disk}))
	require.NoError(t, err)
	defer func() { require.NoError(t, v.archive.Close()) }()

	var retainHeight uint64
	for tip := v.state.AcquireLatest(); tip.Number() < indexPruningStep; {
		tip, err = tip.Apply(nil)
		require.NoError(t, err)
		require.NoError(t, v.state.Commit(tip))
		for _, runtime := range []string{"kv", "kv-1"} {
			header := &pb.RoundHeader{Input: &pb.RoundInput{Runtime: runtime, Round: tip.Number()}}
			require.NoError(t, v.archive.indexRounds(tip.Number(), []ledger.FinalizedRound{{Header: header}}))
		}
		retainHeight, err = v.pruneHistory(tip.Number())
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
