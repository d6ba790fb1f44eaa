package roundlog

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// appendTimedRounds gives round N the time N seconds, and its block getBlockSeconds(N).
func appendTimedRounds(t *testing.T, lastRound uint64, getBlockSeconds func(number uint64) int64) *Log {
	log := openLog(t, vfs.NewMem())
	for number := uint64(1); number <= lastRound; number++ {
		round := buildRound(number)
		round.Proof.Block = &pb.SignedBlock{Header: &pb.BlockHeader{Height: number, TimeUnixNs: getBlockSeconds(number) * 1e9}}
		require.NoError(t, log.AppendRound(round))
	}
	return log
}

func requireFirstRound(t *testing.T, log *Log, expected uint64) {
	history, err := log.MeasureHistory()
	require.NoError(t, err)
	require.Equal(t, expected, history.FirstRound)
}

func TestRetentionOfARoundInFlightStartsAfterTheOutage(t *testing.T) {
	log := appendTimedRounds(t, 20, func(number uint64) int64 {
		if number >= 8 {
			return 1000
		}
		return int64(number)
	})
	isCut, err := log.PruneHistory(20, 500_000, math.MaxUint64)
	require.NoError(t, err)
	require.False(t, isCut)
	requireFirstRound(t, log, 8)
	_, err = log.PruneHistory(20, 1_000_001, math.MaxUint64)
	require.NoError(t, err)
	requireFirstRound(t, log, 20)
}

func TestSizeLimitReportsOnlyTheRoundsThatItCuts(t *testing.T) {
	log := appendTimedRounds(t, 20, func(number uint64) int64 { return int64(number) })
	maxBytes, err := log.EstimateRoundBytes(10)
	require.NoError(t, err)
	isCut, err := log.PruneHistory(20, 5000, maxBytes)
	require.NoError(t, err)
	require.True(t, isCut)
	history, err := log.MeasureHistory()
	require.NoError(t, err)
	require.EqualValues(t, 10, history.FirstRound)

	isCut, err = log.PruneHistory(20, 15_000, maxBytes)
	require.NoError(t, err)
	require.False(t, isCut)
	requireFirstRound(t, log, 15)
}

func TestAbandonedBatchExpiresBeforeItsRound(t *testing.T) {
	log := appendTimedRounds(t, 20, func(number uint64) int64 { return int64(number) })
	require.NoError(t, log.SaveProposal(&pb.Proposal{Input: &pb.RoundInput{Round: 19, TimeUnixMs: 1}}))
	require.NoError(t, log.SaveProposal(&pb.Proposal{Input: &pb.RoundInput{Round: 21, TimeUnixMs: 1}}))
	require.NoError(t, log.PruneProposals(20, 1000))
	for number, expectedCount := range map[uint64]int{19: 0, 21: 1} {
		proposals, err := log.ListProposals(number)
		require.NoError(t, err)
		require.Len(t, proposals, expectedCount)
	}
	requireFirstRound(t, log, 1)
}
