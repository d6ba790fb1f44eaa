package comet

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/consensus"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestPowerLossKeepsTheMessagesOfTheHeightThatPrecededAVote(t *testing.T) {
	var (
		disk            = vfs.NewCrashableMem()
		committedHeight int64
		s               *Signer
		log             *consensusWAL
	)
	replayAfterPowerLoss := func() (rounds []int32) {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		s = openFirstSigner(t, disk)
		log = &consensusWAL{rows: table{s.database, walPrefix}, getCommittedHeight: func() int64 { return committedHeight }, maxHeightBytes: 1000}
		_, found, err := log.SearchForEndHeight(committedHeight+1, nil)
		require.NoError(t, err)
		require.False(t, found)
		messages, found, err := log.SearchForEndHeight(committedHeight, nil)
		require.NoError(t, err)
		require.True(t, found)
		for decoder := consensus.NewWALDecoder(messages); ; {
			message, err := decoder.Decode()
			if err != nil {
				require.ErrorIs(t, err, io.EOF)
				return rounds
			}
			rounds = append(rounds, message.Msg.(types.EventDataRoundState).Round)
		}
	}
	voteInRound := func(round int32) {
		require.NoError(t, log.Write(types.EventDataRoundState{Round: round}))
		require.NoError(t, log.FlushAndSync())
		require.NoError(t, s.SignVote("test", buildVote(committedHeight+1, round, cometpb.PrevoteType, 1)))
	}

	require.Empty(t, replayAfterPowerLoss())
	voteInRound(0)
	voteInRound(1)
	require.NoError(t, log.WriteSync(types.EventDataRoundState{Round: 100}))
	require.Equal(t, []int32{0, 1}, replayAfterPowerLoss())
	voteInRound(2)
	require.Equal(t, []int32{0, 1, 2}, replayAfterPowerLoss())

	committedHeight++
	require.NoError(t, log.WriteSync(consensus.EndHeightMessage{Height: committedHeight}))
	voteInRound(7)
	require.Equal(t, []int32{7}, replayAfterPowerLoss())

	for round := range int32(100) {
		voteInRound(8 + round)
	}
	require.Less(t, len(replayAfterPowerLoss()), 100, "the log of one height is bounded")
}
