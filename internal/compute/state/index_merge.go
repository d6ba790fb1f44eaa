package state

import (
	"context"
	"errors"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// startIndexMerge uses its own goroutine, since a large merge takes longer than commits may wait. Only a writer calls it.
func (s *Storage) startIndexMerge() {
	if !s.Log.NeedsIndexMerge() || s.isMergingIndexes.Swap(true) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.writers.Go(func() {
		defer s.isMergingIndexes.Store(false)
		defer cancel()
		if err := s.Log.MergeIndexes(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrLowDiskSpace) {
			s.config.Logger.Warn("indexes of transaction IDs not merged; lookups are slower until the next attempt", "error", err)
		}
	})
	go func() {
		select {
		case <-s.closing:
			cancel()
		case <-ctx.Done():
		}
	}()
}
