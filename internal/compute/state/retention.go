package state

import (
	"math"
	"time"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
)

// Retention is what a verified state of the ledger says about a replica's history.
type Retention struct {
	// Duration is the descriptor's. With 0, the node's settings limit the history, and nothing has a deadline.
	Duration time.Duration
	// IsArchive is set if the descriptor exempts the node's operator from Duration.
	IsArchive bool
	// IsFrozen suspends all deletion, because the replica may hold the only copy of rounds that the others lack.
	IsFrozen bool
	// IsRetired is set once no round can replace the newest one.
	IsRetired bool
	// BlockTime is the time of the block that proves the other fields.
	BlockTime time.Time
}

// SetRetention takes each verified state of the ledger. It does not block.
func (s *Storage) SetRetention(retention Retention) {
	previous := s.retention.Swap(&retention)
	if previous == nil || s.getLimits(previous) != s.getLimits(&retention) || previous.getDeadline() != retention.getDeadline() {
		s.hasNewRetention.notify()
		s.hasNewDeadline.notify()
	}
}

// getDeadline returns the time within which deleted data must leave the disk, or 0.
func (r *Retention) getDeadline() time.Duration {
	if r == nil || r.IsArchive || r.IsFrozen {
		return 0
	}
	return r.Duration
}

// GetErasureDeadline returns the time within which deleted data must leave the disk, or 0 if it may stay.
func (s *Storage) GetErasureDeadline() time.Duration { return s.retention.Load().getDeadline() }

var unlimitedRetention = roundlog.Retention{MaxAge: math.MaxInt64, MaxBytes: math.MaxUint64}

// getLimits omits the disk share, which changes with the free space.
func (s *Storage) getLimits(retention *Retention) roundlog.Retention {
	switch settings := s.config.Retention; {
	case retention == nil || s.isArchive(retention):
		return unlimitedRetention
	case retention.Duration > 0:
		return roundlog.Retention{MaxAge: retention.Duration, MaxBytes: math.MaxUint64}
	default:
		return roundlog.Retention{MaxAge: settings.ReceiptRetention.Duration, MaxBytes: settings.GetMaxReceiptBytes()}
	}
}

func (s *Storage) isArchive(retention *Retention) bool {
	if retention != nil && retention.Duration > 0 {
		return retention.IsArchive
	}
	return s.config.Retention.Archive
}

// IsArchive reports whether the replica keeps its history for ever.
func (s *Storage) IsArchive() bool { return s.isArchive(s.retention.Load()) }

// MayDropChanges reports whether the runtime has no retention, so that its hosts may hold receipts without their changes.
func (s *Storage) MayDropChanges() bool {
	retention := s.retention.Load()
	return retention != nil && retention.Duration == 0
}

// GetRetentionStart returns the time, in Unix milliseconds, before which rounds have expired.
func (s *Storage) GetRetentionStart() int64 { return s.computeRetentionStart(s.retention.Load()) }

// computeRetentionStart requires both the ledger's time and the local clock to have passed a round. Either alone can
// be wrong by years.
func (s *Storage) computeRetentionStart(retention *Retention) int64 {
	limits := s.getLimits(retention)
	if limits == unlimitedRetention {
		return math.MinInt64
	}
	ledgerUnixMs := s.committedUnixMs.Load()
	if retention.Duration > 0 {
		ledgerUnixMs = retention.BlockTime.UnixMilli()
	}
	return min(ledgerUnixMs, time.Now().UnixMilli()) - limits.MaxAge.Milliseconds()
}

// GetMaxRoundBytes returns the size of the receipts beyond which a backfill would be pruned again.
func (s *Storage) GetMaxRoundBytes() (uint64, error) {
	switch retention := s.retention.Load(); {
	case retention == nil || s.isArchive(retention):
		return math.MaxUint64, nil
	case retention.Duration > 0:
		return s.GetHistory().ShareBytes, nil
	default:
		return s.computeMaxBytesBySettings(s.GetHistory().ShareBytes)
	}
}

// ApplyRetention returns once the round log has been pruned by the latest limits, and marks the rounds that a higher
// limit asks for.
func (s *Storage) ApplyRetention() error {
	if applied := s.appliedLimits.Load(); applied != nil && *applied == s.getLimits(s.retention.Load()) {
		return nil
	}
	return s.pruneLog()
}
