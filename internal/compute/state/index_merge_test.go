package state

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestStorageMergesTheIndexesOfManySegments(t *testing.T) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	config := newTestConfig(t, chain)
	// Each stop seals a segment.
	for range 16 {
		chain.FinalizeRound("kv")
		require.NoError(t, storeRounds(t, config, chain).Close())
	}
	s, _, err := Open(config)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(config.Directory.GetLogPath(), "*.ids"))
		return len(paths) == 1
	}, time.Minute, time.Millisecond)
	require.NoError(t, s.Close())
}
