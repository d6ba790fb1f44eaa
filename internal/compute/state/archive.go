package state

import (
	"context"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
)

const (
	archiveInterval = time.Second
	// maxArchiveRetryInterval bounds the pause after failures, which doubles with each.
	maxArchiveRetryInterval = 8 * time.Second
	archiveAlertInterval    = time.Minute
	// maxArchiveStatusAge keeps a node with a new disk from deleting its objects on a state from before it became an archive.
	maxArchiveStatusAge = 10 * time.Minute
)

// maintainArchiveUntilClosed has its own goroutine, and never stops the node, whatever the object store does.
func (s *Storage) maintainArchiveUntilClosed() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		<-s.closing
		cancel()
	}()
	alerts := rate.Sometimes{Interval: archiveAlertInterval}
	for interval := archiveInterval; ; {
		select {
		case <-s.closing:
			return
		case <-time.After(interval):
		}
		err := s.Log.MaintainArchive(ctx, s.getArchivePolicy())
		if err == nil || ctx.Err() != nil {
			interval = archiveInterval
			continue
		}
		interval = min(2*interval, maxArchiveRetryInterval)
		alerts.Do(func() {
			s.config.Logger.Error("archive store fails", "damaged_count", s.Log.GetArchiveStatus().DamagedCount, "error", err)
		})
	}
}

// getArchivePolicy allows no change before the retention is known, or while it is frozen.
func (s *Storage) getArchivePolicy() roundlog.ArchivePolicy {
	policy := roundlog.ArchivePolicy{MinTimeUnixMs: math.MinInt64}
	switch retention, settings := s.retention.Load(), s.config.Retention.ArchiveStore; {
	case retention == nil || retention.IsFrozen:
	case !s.isArchive(retention):
		if time.Since(retention.BlockTime) < maxArchiveStatusAge {
			policy.MinTimeUnixMs = s.computeRetentionStart(retention)
		}
	case settings != nil:
		policy.MovesSegments, policy.DurableRound, policy.MaxLocalBytes = true, s.State.GetDurableNumber(), settings.GetLocalHistoryBytes()
	}
	return policy
}
