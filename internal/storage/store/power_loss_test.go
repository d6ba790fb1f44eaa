package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

// commitAndRewrite appends to a segment, starts one, and retires both. It returns the root of each version that it made.
func commitAndRewrite(t *testing.T, s *store.Store) (roots []protocol.Hash, err error) {
	tip := s.AcquireLatest()
	roots = append(roots, tip.Root())
	for round := 0; round < 3 && err == nil; round++ {
		writes := store.NewBuffer(nil)
		for index := round; index < 200; index += 1 + 10*round {
			writes.Set(fmt.Appendf(nil, "%03d", index), fmt.Appendf(nil, "%50d", round))
		}
		child, applyErr := tip.Apply(writes.BuildWriteLog())
		require.NoError(t, applyErr)
		tip.Release()
		tip, roots = child, append(roots, child.Root())
		if err = s.CommitDurably(tip); err == nil && round == 1 {
			err = s.RewriteFiles(time.Now().Add(time.Hour))
		}
	}
	return roots, err
}

func TestFlushesAndCleaningSurviveAPowerLossAtEveryStep(t *testing.T) {
	for stepCount := 0; ; stepCount++ {
		disk := newFaultyDisk()
		options := store.Options{FS: disk, PageCacheBytes: 1 << 20}
		s, err := store.Open(store.TestDirectory, store.TestChain, options)
		require.NoError(t, err)
		disk.failAfter(stepCount)
		roots, err := commitAndRewrite(t, s)
		if !disk.hasFailed() {
			require.NoError(t, err)
			require.Greater(t, stepCount, 25)
			return
		}
		require.ErrorIs(t, err, errPowerLoss)
		for seed := range uint64(64) {
			options.FS = disk.cloneAfterPowerLoss(t, seed)
			recovered, err := store.Open(store.TestDirectory, store.TestChain, options)
			require.NoError(t, err, "step_count=%d seed=%d", stepCount, seed)
			latest := recovered.AcquireLatest()
			require.GreaterOrEqual(t, latest.Number(), s.GetDurableNumber())
			require.Equal(t, roots[latest.Number()], latest.Root())
			store.CheckTree(t, latest)
			require.NoError(t, recovered.Close())
		}
	}
}
