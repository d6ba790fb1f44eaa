package compute

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

// openStorageWithoutState returns a storage at round 0 whose log has the write logs of rounds 10 to 200.
func openStorageWithoutState(t *testing.T) *storage {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	for len(chain.ListRounds("kv")) <= 200 {
		chain.FinalizeRound("kv")
	}
	n := newStorageNode(t, chain)
	s := storeRounds(t, n, chain)
	require.NoError(t, s.log.DeleteWriteLogs(1, 10))
	require.NoError(t, s.close())
	require.NoError(t, os.RemoveAll(s.directory.GetStatePath()))
	s, tip, err := openStorage(n, "kv", n.logger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.close()) })
	require.Zero(t, tip.round)
	return s
}

func listWriteLogRounds(s *storage) []uint64 {
	return slices.DeleteFunc(listRange(1, 200), func(number uint64) bool {
		_, err := s.log.GetWriteLog(number)
		return err != nil
	})
}

func TestSyncKeepsTheWriteLogsThatItDidNotSpool(t *testing.T) {
	t.Parallel()
	s := openStorageWithoutState(t)
	require.NoError(t, s.startSpool(200))
	require.NoError(t, s.pruneLog(time.Now()))
	require.Equal(t, listRange(10, 200), listWriteLogRounds(s))
}

func TestSyncDeletesOnlyTheSpoolOfItsAbandonedPass(t *testing.T) {
	t.Parallel()
	s := openStorageWithoutState(t)
	require.NoError(t, s.startSpool(170))
	require.NoError(t, s.startSpool(190))
	require.Equal(t, slices.Concat(listRange(10, 169), listRange(190, 200)), listWriteLogRounds(s))
}
