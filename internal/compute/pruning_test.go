package compute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestRetentionAppliesToRoundsThatNeverFillAMemTable(t *testing.T) {
	require.EqualValues(t, 3, pruneAfterRetention(t, false))
}

func TestArchiveKeepsRoundsBeyondTheRetention(t *testing.T) {
	require.EqualValues(t, 1, pruneAfterRetention(t, true))
}

// pruneAfterRetention prunes a log in which only round 3 is within the retention.
func pruneAfterRetention(t *testing.T, isArchive bool) (firstRound uint64) {
	now := time.Now()
	chain := mocknet.NewChain(t, ledgertest.Config{}, func() time.Time { return now })
	directory := &nodedir.Directory{DataPath: t.TempDir(), Config: nodedir.DefaultConfig()}
	directory.Config.Compute.Archive = isArchive
	s, tip, err := openStorage(&node{directory: directory, chain: chain.Chain, stop: func(err error) { t.Error(err) }}, "kv", nil, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.close()) }()

	chain.FinalizeRound("kv")
	now = now.Add(directory.Config.Compute.ReceiptRetention.Duration + time.Second)
	chain.FinalizeRound("kv")
	for _, stored := range chain.ListRounds("kv")[1:] {
		version, err := replayRound(tip.version, stored.Data)
		require.NoError(t, err)
		tip = newSnapshot(heldState{header: stored.Data.Header, version: version}, stored.Proof)
		s.queueRound(tip, round.Finalize{Data: stored.Data, Proof: stored.Proof})
	}

	require.Eventually(t, func() bool { return s.committedUnixMs.Load() == tip.header.Input.TimeUnixMs }, time.Minute, 10*time.Millisecond)
	require.NoError(t, s.state.Flush())
	require.NoError(t, s.pruneLog())
	firstRound, err = s.log.GetFirstRound()
	require.NoError(t, err)
	return firstRound
}

func TestReplayedRoundsBecomeDurableAlthoughRoundTimeIsConstant(t *testing.T) {
	now := time.Now()
	chain := mocknet.NewChain(t, ledgertest.Config{}, func() time.Time { return now })
	chain.FinalizeRound("kv")
	directory, rounds := &nodedir.Directory{DataPath: t.TempDir(), Config: nodedir.DefaultConfig()}, chain.ListRounds("kv")[1:]
	logPath, _ := directory.GetRuntimePaths("kv")
	log, err := roundlog.Open(logPath, chain.Chain, store.Options{})
	require.NoError(t, err)
	for _, round := range rounds {
		require.NoError(t, log.AppendRound(roundlog.Round{Data: round.Data, Proof: round.Proof}))
	}
	require.NoError(t, log.Close())

	s, _, err := openStorage(&node{directory: directory, chain: chain.Chain, stop: func(err error) { t.Error(err) }}, "kv", nil, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.close()) }()
	require.Eventually(t, func() bool { return s.state.GetDurableNumber() == uint64(len(rounds)) }, time.Minute, 10*time.Millisecond)
}
