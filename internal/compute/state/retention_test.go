package state

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

const day = 24 * time.Hour

// storeAgedRounds returns a storage whose rounds 1 and 2 are ten days old, and 3 and 4 five days. Its settings would keep
// only the newest.
func storeAgedRounds(t *testing.T) *Storage {
	chainTime := time.Now().Add(-10 * day)
	chain := mocknet.NewChain(t, ledgertest.Config{}, func() time.Time { return chainTime })
	chain.FinalizeRound("kv")
	chainTime = chainTime.Add(5 * day)
	chain.FinalizeRound("kv")
	chain.FinalizeRound("kv")
	config := newTestConfig(t, chain)
	config.AwaitsRetention = true
	config.Retention.ReceiptRetention.Duration = time.Second
	return storeAndPruneRounds(t, config, chain)
}

func TestDescriptorDecidesWhichRoundsStay(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		retention          *Retention
		expectedFirstRound uint64
	}{
		"no verified descriptor":       {nil, 1},
		"within the retention":         {&Retention{Duration: 11 * day, BlockTime: now}, 1},
		"idle runtime":                 {&Retention{Duration: 7 * day, BlockTime: now}, 3},
		"the newest round stays":       {&Retention{Duration: day, BlockTime: now}, 4},
		"local clock ahead of blocks":  {&Retention{Duration: 7 * day, BlockTime: now.Add(-4 * day)}, 1},
		"blocks ahead of local clock":  {&Retention{Duration: 11 * day, BlockTime: now.Add(365 * day)}, 1},
		"archive host":                 {&Retention{Duration: day, BlockTime: now, IsArchive: true}, 1},
		"rounds that only it may hold": {&Retention{Duration: day, BlockTime: now, IsFrozen: true}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := storeAgedRounds(t)
			if test.retention != nil {
				s.SetRetention(*test.retention)
			}
			require.NoError(t, s.pruneLog())
			firstRound, err := s.Log.GetFirstRound()
			require.NoError(t, err)
			require.Equal(t, test.expectedFirstRound, firstRound)
		})
	}
}

func TestRoundThatRecoveryNeedsIsReportedAsOverdue(t *testing.T) {
	s := storeAgedRounds(t)
	s.SetRetention(Retention{Duration: 6 * day, BlockTime: time.Now()})
	require.NoError(t, s.pruneLog())
	require.EqualValues(t, math.MaxInt64, s.Log.FindOldestStoredTime(3), "a file still holds an expired round")

	s.SetRetention(Retention{Duration: day, BlockTime: time.Now()})
	require.NoError(t, s.pruneLog())
	require.GreaterOrEqual(t, s.GetHistory().ErasureDelay, 4*day)
}

func TestRaisedRetentionMarksThePrunedRoundsWithoutARestart(t *testing.T) {
	s := storeAgedRounds(t)
	s.SetRetention(Retention{Duration: 7 * day, BlockTime: time.Now()})
	require.NoError(t, s.ApplyRetention())
	require.True(t, s.Log.IsPruned(2))

	s.SetRetention(Retention{Duration: 30 * day, BlockTime: time.Now()})
	require.NoError(t, s.ApplyRetention())
	require.False(t, s.Log.IsPruned(2))
	marks, err := s.Log.ListGaps()
	require.NoError(t, err)
	require.Contains(t, marks, uint64(3))
}

// Thirty replicas of fifteen processes measure the disk at the same moment, and then prune.
func TestReplicasOnOneDiskCutOnlyTheLargestHistories(t *testing.T) {
	const totalBytes, gib = 1000 << 30, 1 << 30
	rates, histories := make([]uint64, 30), make([]uint64, 30)
	for index := range rates {
		rates[index] = 1 << 20
	}
	rates[0], rates[1], rates[2] = 2*gib, 512<<20, 256<<20
	var availableBytes uint64
	const tickCount = 5000
	for range tickCount {
		availableBytes = totalBytes
		for index := range histories {
			histories[index] += rates[index]
			availableBytes -= histories[index]
		}
		require.Greater(t, availableBytes, uint64(maxHeadroomBytes))
		for index, historyBytes := range histories {
			shareBytes := computeShareBytes(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: availableBytes}, historyBytes)
			histories[index] = min(historyBytes, computeKeptBytes(historyBytes, shareBytes))
		}
	}
	require.EqualValues(t, tickCount<<20, histories[3], "a small history was cut")
	require.InEpsilon(t, histories[0], histories[2], 0.1)
	require.Less(t, availableBytes, uint64(totalBytes/10))
}

// A round is stored as a batch, as changes and in the state, and no pruning runs until its commit has ended.
func TestHistoryLeavesRoomOnASmallDiskForTheWritesBetweenTwoPrunings(t *testing.T) {
	const otherBytes, unprunedBytes = 200 << 20, 3 * 2 * commitBytes
	for _, totalBytes := range []uint64{900 << 20, 1500 << 20, 8 << 30} {
		shareBytes := computeShareBytes(vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes - otherBytes}, 0)
		require.Greater(t, totalBytes-otherBytes-shareBytes, uint64(unprunedBytes), "total_bytes=%d", totalBytes)
	}
}

func TestDiskThatOtherFilesHaveFilledCutsHistoryInSteps(t *testing.T) {
	full := vfs.DiskUsage{TotalBytes: 1000 << 30}
	require.EqualValues(t, 8<<30, computeKeptBytes(9<<30, computeShareBytes(full, 9<<30)))
	require.EqualValues(t, minShareBytes, computeKeptBytes(1<<20, computeShareBytes(full, 1<<20)))
}

func TestStateFilesOfALaggingReplicaExpireWithTheRoundsThatItApplies(t *testing.T) {
	chainTime := time.Now().Add(-10 * day)
	chain := mocknet.NewChain(t, ledgertest.Config{}, func() time.Time { return chainTime })
	chain.FinalizeRound("kv", chain.SignCall("kv", "grant_role", `{"role":"writer"}`))
	chain.FinalizeRound("kv", chain.SignCall("kv", "put", `{"key":"key","value":"`+strings.Repeat("x", 2000)+`"}`))
	config := newTestConfig(t, chain)
	require.NoError(t, storeRounds(t, config, chain).Close())
	chain.FinalizeRound("kv")
	s := storeAndPruneRounds(t, config, chain)
	_, oldestTime, err := s.State.RewriteOldestFile(time.Time{})
	require.NoError(t, err)
	require.WithinDuration(t, chainTime, oldestTime, time.Minute)
}
