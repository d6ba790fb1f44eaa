package state

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

func TestDamagedDatabaseIsSetAsideAtTheStart(t *testing.T) {
	// An intact log that begins at round 1 rebuilds the state, and a damaged one is read despite a flipped bit.
	for database, expectedRound := range map[string]uint64{"state": 1, "rounds": 1} {
		t.Run(database, func(t *testing.T) {
			chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
			config := newTestConfig(t, chain)
			var damageCount atomic.Int32
			config.ReportDamage = func() { damageCount.Add(1) }
			require.NoError(t, storeRounds(t, config, chain).Close())
			path := filepath.Join(config.Directory.Path, database)
			tables, _ := filepath.Glob(filepath.Join(path, map[string]string{"state": "head", "rounds": "*.sealed"}[database]))
			require.NotEmpty(t, tables)
			for _, table := range tables {
				content, err := os.ReadFile(table)
				require.NoError(t, err)
				content[0] ^= 1
				require.NoError(t, os.WriteFile(table, content, 0o600))
			}

			s, tip, err := Open(config)
			require.NoError(t, err)
			require.NoError(t, s.Close())
			require.Equal(t, expectedRound, tip.Round)
			require.DirExists(t, path+".damaged")
			require.EqualValues(t, 1, damageCount.Load())
		})
	}
}

func TestInterruptedSyncOfAnEarlierReleaseBecomesTheNextState(t *testing.T) {
	config := newTestConfig(t, mocknet.NewChain(t, ledgertest.Config{}, time.Now))
	directory := config.Directory
	restorer, err := store.OpenRestorer(directory.GetStatePath(), config.Chain, store.Options{})
	require.NoError(t, err)
	chunk, err := store.ImportRows(config.Chain, protocol.KeyRange{End: []byte("a")}, nil)
	require.NoError(t, err)
	segment := restorer.NewSegment()
	require.NoError(t, segment.AddChunk(chunk))
	require.NoError(t, segment.Ingest())
	require.NoError(t, restorer.Close())

	s, _, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, s.Close())
	restorer, err = store.OpenRestorer(directory.GetNextStatePath(), config.Chain, store.Options{})
	require.NoError(t, err)
	ranges, err := restorer.ListRanges()
	require.NoError(t, err)
	require.Len(t, ranges, 1)
	require.NoError(t, restorer.Close())
}
