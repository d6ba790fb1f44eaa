package compute

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

// newStorageNode returns as much of a node as its storage needs.
func newStorageNode(t *testing.T, chain *mocknet.Chain) *node {
	directory := &nodedir.Directory{DataPath: t.TempDir(), Config: nodedir.DefaultConfig()}
	return &node{directory: directory, chain: chain.Chain, logger: slog.New(slog.DiscardHandler), stop: func(err error) { t.Error(err) }}
}

// storeRounds returns the node's storage once it has committed all rounds of the chain. The caller closes it.
func storeRounds(t *testing.T, n *node, chain *mocknet.Chain) *storage {
	s, tip, err := openStorage(n, "kv", n.logger)
	require.NoError(t, err)
	for _, stored := range chain.ListRounds("kv")[tip.round+1:] {
		version, err := replayRound(tip.version, stored.Data)
		require.NoError(t, err)
		tip = newSnapshot(heldState{header: stored.Data.Header, version: version}, stored.Proof)
		outcomes, err := protocol.DecodeOutcomes(stored.Data.Outcomes)
		require.NoError(t, err)
		s.queueRound(tip, round.Finalize{Data: stored.Data, Proof: stored.Proof, Outcomes: outcomes})
	}
	require.Eventually(t, func() bool { return s.getCommittedRound() == tip.round }, time.Minute, 10*time.Millisecond)
	return s
}

func TestRetentionAppliesToRoundsThatNeverFillAMemTable(t *testing.T) {
	require.EqualValues(t, 3, pruneAfterAYear(t, time.Now().AddDate(-1, 0, 0), false))
}

func TestArchiveKeepsRoundsBeyondTheRetention(t *testing.T) {
	require.EqualValues(t, 1, pruneAfterAYear(t, time.Now().AddDate(-1, 0, 0), true))
}

func TestRoundTimeAheadOfTheLocalClockPrunesNothing(t *testing.T) {
	require.EqualValues(t, 1, pruneAfterAYear(t, time.Now(), false))
}

// pruneAfterAYear prunes a log whose round 3 is a year younger than the others.
func pruneAfterAYear(t *testing.T, chainTime time.Time, isArchive bool) (firstRound uint64) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, func() time.Time { return chainTime })
	chain.FinalizeRound("kv")
	chainTime = chainTime.AddDate(1, 0, 0)
	chain.FinalizeRound("kv")
	n := newStorageNode(t, chain)
	n.directory.Config.Compute.Archive = isArchive
	firstRound, err := storeAndPruneRounds(t, n, chain).log.GetFirstRound()
	require.NoError(t, err)
	return firstRound
}

func storeAndPruneRounds(t *testing.T, n *node, chain *mocknet.Chain) *storage {
	s := storeRounds(t, n, chain)
	t.Cleanup(func() { require.NoError(t, s.close()) })
	require.NoError(t, s.pruneLog(time.Now().Add(flushInterval)))
	require.NoError(t, s.pruneLog(time.Now().Add(2*flushInterval)))
	return s
}

func TestConstantRoundTimeNeitherPreventsAFlushNorPrunesByTheLocalClock(t *testing.T) {
	chainTime := time.Now().AddDate(-1, 0, 0)
	chain := mocknet.NewChain(t, ledgertest.Config{}, func() time.Time { return chainTime })
	chain.FinalizeRound("kv")
	s := storeAndPruneRounds(t, newStorageNode(t, chain), chain)
	require.EqualValues(t, 2, s.state.GetDurableNumber())
	firstRound, err := s.log.GetFirstRound()
	require.NoError(t, err)
	require.EqualValues(t, 1, firstRound)
}

func TestReplayedRoundsBecomeDurableWithoutANewRound(t *testing.T) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	chain.FinalizeRound("kv")
	n := newStorageNode(t, chain)
	log, err := roundlog.Open(n.directory.GetRuntimeDirectory("kv").GetLogPath(), chain.Chain, store.Options{})
	require.NoError(t, err)
	for _, round := range chain.ListRounds("kv")[1:] {
		require.NoError(t, log.AppendRound(roundlog.Round{Data: round.Data, Proof: round.Proof}))
	}
	require.NoError(t, log.Close())

	s, _, err := openStorage(n, "kv", n.logger)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.close()) }()
	require.Eventually(t, func() bool { return s.state.GetDurableNumber() == 2 }, flushInterval, 10*time.Millisecond)
}
