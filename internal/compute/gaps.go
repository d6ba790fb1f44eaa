package compute

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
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

// isPending reports whether the node may lack receipts that it can get. It is not ready until then,
// so that an operator who replaces one host after another loses none.
func (s *backfillStatus) isPending() bool { return !s.isComplete.Load() && !s.isSuspended.Load() }

// gapFiller fetches the receipts of the rounds that a sync skipped, newest first, back to the
// retention limit or, in archive mode, to round 1.
type gapFiller struct {
	*replica
	fetcher      *roundFetcher
	reports      rate.Sometimes
	alerts       rate.Sometimes
	roundCount   int
	progressTime time.Time
}

func (r *replica) fillGaps() {
	f := &gapFiller{
		replica: r, fetcher: newRoundFetcher(r.peers), progressTime: time.Now(),
		reports: rate.Sometimes{Interval: backfillReportInterval},
		alerts:  rate.Sometimes{Interval: alertInterval},
	}
	var backoff transport.Backoff
	for err := f.fillAllGaps(); err != nil; err = f.fillAllGaps() {
		f.recordFailure(err)
		if backoff.Wait(r.ctx) != nil {
			return
		}
	}
	if r.backfill.missingRound.Swap(0) > 0 {
		r.logger.Info("receipt backfill complete", "round_count", f.roundCount)
	}
	r.backfill.isComplete.Store(true)
}

func (f *gapFiller) recordFailure(err error) {
	if !f.peers.hasHosts() {
		f.progressTime = time.Now()
	}
	if time.Since(f.progressTime) < backfillTimeout && !errors.Is(err, errRoundAbsent) {
		return
	}
	if !errors.Is(err, errRoundMostlyAbsent) && !errors.Is(err, errNoSource) {
		f.alerts.Do(func() { f.logger.Warn("receipt backfill waits for hosts that do not answer", "error", err) })
		return
	}
	if wasSuspended := f.backfill.isSuspended.Swap(true); !wasSuspended {
		f.logger.Warn("receipt backfill suspended until a host has the round", "error", err)
	}
}

// fillAllGaps continues after a gap that it cannot fill, since other hosts may hold the older ones.
func (f *gapFiller) fillAllGaps() error {
	marks, err := f.storage.log.ListGaps()
	if err != nil || len(marks) == 0 {
		return err
	}
	var failures []error
	for _, mark := range slices.Backward(marks) {
		failures = append(failures, f.fillGap(mark))
	}
	if err := f.storage.log.Sync(); err != nil {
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
			return f.storage.log.UnmarkGap(mark)
		}
		if err := f.storage.log.FillGap(fetched[0]); err != nil {
			return err
		}
		f.roundCount++
		mark--
	}
}

// fetchEarlierRounds returns no rounds if those from mark on fill the size limit, or every host has pruned the next one.
func (f *gapFiller) fetchEarlierRounds(mark uint64) ([]roundlog.Round, error) {
	config := f.node.directory.Config.Compute
	sizeBytes, err := f.storage.log.EstimateRoundBytes(mark)
	if err != nil || !config.Archive && sizeBytes > config.GetMaxReceiptBytes() {
		return nil, err
	}
	f.backfill.missingRound.Store(mark - 1)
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
	f.reports.Do(func() { f.logger.Info("backfilling receipts", "round", mark-1) })
	return rounds, nil
}

// fetchUnprovedRound returns the round below mark without a proof. The earlier rounds may still have receipts.
func (f *gapFiller) fetchUnprovedRound(mark uint64) ([]roundlog.Round, error) {
	child, proof, err := f.storage.log.GetProof(mark)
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
	if _, _, err := f.storage.log.GetProof(mark - 1); mark == 1 || !errors.Is(err, roundlog.ErrNotFound) {
		return false, ignoreNotFound(err)
	}
	header, _, err := f.storage.log.GetProof(mark)
	if err != nil {
		return false, ignoreNotFound(err)
	}
	return f.node.directory.Config.Compute.Archive || header.Input.TimeUnixMs >= f.storage.getRetentionStart(), nil
}

// refuseMissingReceipt is retryable while the receipt may lie in a gap, so that the client asks
// another node.
func (r *replica) refuseMissingReceipt(transactionID []byte, account protocol.PublicKey, hadGaps bool) error {
	code := pb.RefusalCode_REFUSAL_CODE_NOT_FOUND
	if hadGaps {
		code = pb.RefusalCode_REFUSAL_CODE_PRUNED
	}
	return protocol.Refusef(code, "node=%s holds no receipt of transaction_id=%x that account=%s may read", r.node.name, transactionID, account)
}
