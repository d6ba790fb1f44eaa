package compute

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

func TestDamagedDatabaseIsSetAsideAtTheStart(t *testing.T) {
	// An intact log that begins at round 1 rebuilds the state.
	for database, expectedRound := range map[string]uint64{"state": 1, "rounds": 0} {
		t.Run(database, func(t *testing.T) {
			chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
			n := newStorageNode(t, chain)
			// The second start moves the round log's records into tables.
			for range 2 {
				require.NoError(t, storeRounds(t, n, chain).close())
			}
			path := filepath.Join(n.directory.GetRuntimeDirectory("kv").Path, database)
			tables, _ := filepath.Glob(filepath.Join(path, "*.sst"))
			require.NotEmpty(t, tables)
			for _, table := range tables {
				content, err := os.ReadFile(table)
				require.NoError(t, err)
				content[0] ^= 1
				require.NoError(t, os.WriteFile(table, content, 0o600))
			}

			s, tip, err := openStorage(n, "kv", n.logger)
			require.NoError(t, err)
			require.NoError(t, s.close())
			require.Equal(t, expectedRound, tip.round)
			require.DirExists(t, path+".damaged")
			require.EqualValues(t, 1, n.damageCount.Load())
		})
	}
}

func TestInterruptedSyncOfAnEarlierReleaseBecomesTheNextState(t *testing.T) {
	n := newStorageNode(t, mocknet.NewChain(t, ledgertest.Config{}, time.Now))
	directory := n.directory.GetRuntimeDirectory("kv")
	restorer, err := store.OpenRestorer(directory.GetStatePath(), n.chain, store.Options{})
	require.NoError(t, err)
	chunk, err := store.ImportRows(n.chain, protocol.KeyRange{End: []byte("a")}, nil)
	require.NoError(t, err)
	segment := restorer.NewSegment()
	require.NoError(t, segment.AddChunk(chunk))
	require.NoError(t, segment.Ingest())
	require.NoError(t, restorer.Close())

	s, _, err := openStorage(n, "kv", n.logger)
	require.NoError(t, err)
	require.NoError(t, s.close())
	restorer, err = store.OpenRestorer(directory.GetNextStatePath(), n.chain, store.Options{})
	require.NoError(t, err)
	ranges, err := restorer.ListRanges()
	require.NoError(t, err)
	require.Len(t, ranges, 1)
	require.NoError(t, restorer.Close())
}
