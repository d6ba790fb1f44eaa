package follower

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/transport"
)

const (
	// backfillTimeout is how long a minority of hosts that do not answer keep the node unready. They may
	// never return. A majority keeps it unready without a limit, since nothing shows that the round is pruned.
	backfillTimeout = 10 * time.Second
	// backfillReportInterval is the time between the log records of a backfill.
	backfillReportInterval = 5 * time.Second
)

// backfillStatus describes the receipts that a sync has skipped.
type backfillStatus struct {
	// isComplete is true once the round log is known to hold every receipt within the retention that any host has.
	isComplete atomic.Bool
	// isSuspended is true while most hosts lack the next round, and no other delivers it.
	isSuspended atomic.Bool
	// missingRound is the newest round that is still to be fetched, or 0.
	missingRound atomic.Uint64
}

// IsBackfillPending reports whether the node may lack receipts that it can get. It is not ready until then,
// so that an operator who replaces one host after another loses none.
func (f *Follower) IsBackfillPending() bool { return f.HasGaps() && !f.backfill.isSuspended.Load() }

// HasGaps reports whether the round log may lack a receipt within the retention.
func (f *Follower) HasGaps() bool { return !f.backfill.isComplete.Load() }

// GetBackfillRound returns the newest round whose receipts are still to be fetched, or 0.
func (f *Follower) GetBackfillRound() uint64 { return f.backfill.missingRound.Load() }

// gapFiller fetches the receipts of the rounds that a sync skipped, newest first, back to the
// retention limit or, in archive mode, to round 1.
type gapFiller struct {
	*Follower
	fetcher      *roundFetcher
	reports      rate.Sometimes
	alerts       rate.Sometimes
	roundCount   int
	progressTime time.Time
}

func (f *Follower) fillGaps() {
	filler := &gapFiller{
		Follower: f, fetcher: newRoundFetcher(&f.Config), progressTime: time.Now(),
		reports: rate.Sometimes{Interval: backfillReportInterval},
		alerts:  rate.Sometimes{Interval: alertInterval},
	}
	var backoff transport.Backoff
	for err := filler.fillAllGaps(); err != nil; err = filler.fillAllGaps() {
		filler.recordFailure(err)
		if backoff.Wait(f.ctx) != nil {
			return
		}
	}
	if f.backfill.missingRound.Swap(0) > 0 {
		f.Logger.Info("receipt backfill complete", "round_count", filler.roundCount)
	}
	f.backfill.isComplete.Store(true)
}

func (f *gapFiller) recordFailure(err error) {
	if errors.Is(err, roundlog.ErrLowDiskSpace) {
		f.progressTime = time.Now()
		f.alerts.Do(func() { f.Logger.Error("receipt backfill waits for disk space", "error", err) })
		return
	}
	if !f.Peers.HasHosts() {
		f.progressTime = time.Now()
	}
	if time.Since(f.progressTime) < backfillTimeout && !errors.Is(err, errRoundAbsent) {
		return
	}
	if !errors.Is(err, errRoundMostlyAbsent) && !errors.Is(err, errNoSource) {
		f.alerts.Do(func() { f.Logger.Warn("receipt backfill waits for hosts that do not answer", "error", err) })
		return
	}
	if wasSuspended := f.backfill.isSuspended.Swap(true); !wasSuspended {
		f.Logger.Warn("receipt backfill suspended until a host has the round", "error", err)
	}
}

// fillAllGaps continues after a gap that it cannot fill, since other hosts may hold the older ones.
func (f *gapFiller) fillAllGaps() error {
	marks, err := f.Storage.Log.ListGaps()
	if err != nil || len(marks) == 0 {
		return err
	}
	var failures []error
	for _, mark := range slices.Backward(marks) {
		failures = append(failures, f.fillGap(mark))
	}
	if err := f.Storage.Log.Sync(); err != nil {
		return err
	}
	return errors.Join(failures...)
}

func (f *gapFiller) fillGap(mark uint64) error {
	for fetched := []roundlog.Round{}; ; fetched = fetched[1:] {
		isOpen, err := f.isGapOpen(mark)
		if err != nil {
			return err
		}
		if isOpen && len(fetched) == 0 {
			if fetched, err = f.fetchEarlierRounds(mark); err != nil {
				return err
			}
		}
		if !isOpen || len(fetched) == 0 {
			return f.closeGap(mark)
		}
		if err := f.Storage.Log.FillGap(fetched[0]); err != nil {
			return err
		}
		f.roundCount++
		mark--
	}
}

// closeGap keeps a mark above the applied round, because a running sync sets it before it stores that round.
func (f *gapFiller) closeGap(mark uint64) error {
	if mark > f.appliedRound.Load() {
		return nil
	}
	return f.Storage.Log.UnmarkGap(mark)
}

// fetchEarlierRounds returns no rounds if those from mark on fill the size limit, or every host has pruned the next one.
func (f *gapFiller) fetchEarlierRounds(mark uint64) ([]roundlog.Round, error) {
	config := f.Settings
	sizeBytes, err := f.Storage.Log.EstimateRoundBytes(mark)
	if err != nil || !config.Archive && sizeBytes > config.GetMaxReceiptBytes() {
		return nil, err
	}
	f.backfill.missingRound.Store(mark - 1)
	if err := roundlog.CheckDiskReserve(f.Storage.Directory.FS, f.Storage.Directory.Path); err != nil {
		return nil, err
	}
	rounds, err := f.fetcher.fetchRounds(f.ctx, mark-1, mark-1, true)
	if errors.Is(err, errRoundMostlyAbsent) {
		rounds, err = f.fetchUnprovedRound(mark)
	}
	if errors.Is(err, errRoundAbsent) && !config.Archive {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	f.progressTime = time.Now()
	f.backfill.isSuspended.Store(false)
	f.reports.Do(func() { f.Logger.Info("backfilling receipts", "round", mark-1) })
	return rounds, nil
}

// fetchUnprovedRound returns the round below mark without a proof. The earlier rounds may still have receipts.
func (f *gapFiller) fetchUnprovedRound(mark uint64) ([]roundlog.Round, error) {
	child, proof, err := f.Storage.Log.GetProof(mark)
	if err != nil {
		return nil, err
	}
	round, err := f.fetcher.fetchUnprovedParent(f.ctx, child, proof.Block)
	if err != nil {
		return nil, err
	}
	return []roundlog.Round{round}, nil
}

// isGapOpen reports whether the round below mark is missing and may be within the retention.
func (f *gapFiller) isGapOpen(mark uint64) (bool, error) {
	if _, _, err := f.Storage.Log.GetProof(mark - 1); mark == 1 || !errors.Is(err, roundlog.ErrNotFound) {
		return false, roundlog.IgnoreNotFound(err)
	}
	header, _, err := f.Storage.Log.GetProof(mark)
	if err != nil {
		return false, roundlog.IgnoreNotFound(err)
	}
	return f.Settings.Archive || header.Input.TimeUnixMs >= f.Storage.GetRetentionStart(), nil
}
