package follower

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

// syncer builds the next state of a runtime by checkpoint sync, beside the replica's own. The two
// share the round log.
type syncer struct {
	*Config
	headers *finalizedHeaders
	// fetcher serves every pass, so that a slow link's timeouts keep growing.
	fetcher  *roundFetcher
	disk     *state.DiskGuard
	progress *statesync.Progress
	// minRound is the round after the replica's.
	minRound uint64
	cancel   context.CancelFunc
	done     chan struct{}
}

// startSync does nothing while a sync runs. Only the goroutine of watchLag calls it and stopSync.
func (f *Follower) startSync() {
	if f.syncer.Load() != nil {
		return
	}
	metrics := prometheus.NewRegistry()
	ctx, cancel := context.WithCancel(f.ctx)
	s := &syncer{
		Config:   &f.Config,
		minRound: f.appliedRound.Load() + 1,
		headers:  &finalizedHeaders{Config: &f.Config},
		fetcher:  newRoundFetcher(&f.Config),
		disk:     state.NewDiskGuard(f.Storage.Directory, f.Logger),
		progress: statesync.NewProgress(metrics),
		cancel:   cancel, done: make(chan struct{}),
	}
	options := prometheus.GaugeOpts{Name: "maren_sync_disk_full", Help: "1 while the sync waits for disk space."}
	metrics.MustRegister(prometheus.NewGaugeFunc(options, func() float64 {
		if s.disk.IsFull() {
			return 1
		}
		return 0
	}))
	s.fetcher.findUnproved = s.headers.findRound
	f.syncer.Store(s)
	s.headers.recordTip(f.Replica.GetProgress().LedgerTip)
	f.Replica.HandleSyncChange()
	go func() {
		defer close(s.done)
		f.Metrics.MustRegister(metrics)
		defer f.Metrics.Unregister(metrics)
		syncedRound, err := s.buildNextState(ctx)
		if err == nil {
			f.syncedRound.Store(syncedRound)
		} else if ctx.Err() == nil {
			f.Storage.HandleFailure(fmt.Errorf("checkpoint sync: %w", err))
		}
	}()
}

func (f *Follower) stopSync() {
	if s := f.syncer.Swap(nil); s != nil {
		s.cancel()
		<-s.done
		f.Storage.EndSpool()
	}
}

// buildNextState returns the finalized round at which the next state is durable, and whose proof the round
// log holds. It starts from a clone of the state, so that only the rows that differ are downloaded.
func (s *syncer) buildNextState(ctx context.Context) (uint64, error) {
	if err := s.disk.WaitForSpace(ctx); err != nil {
		return 0, err
	}
	if err := s.Storage.Directory.CreateNextState(s.Storage.State.Clone); err != nil {
		return 0, err
	}
	round, err := s.restoreNextState(ctx)
	if !store.IsCorrupt(err) {
		return round, err
	}
	s.Logger.Warn("the next state is damaged; downloading all of it", "error", err)
	if err := s.Storage.Directory.DeleteNextState(); err != nil {
		return 0, err
	}
	return s.restoreNextState(ctx)
}

func (s *syncer) restoreNextState(ctx context.Context) (round uint64, err error) {
	restorer, err := store.OpenRestorer(s.Storage.Directory.GetNextStatePath(), s.Chain, s.getCopyOptions())
	if err != nil {
		return 0, err
	}
	defer func() {
		closeErr := restorer.Close()
		err = errors.Join(err, closeErr)
	}()

	startTime := time.Now()
	round, err = s.downloadState(ctx, restorer)
	for errors.Is(err, errRoundPruned) || errors.Is(err, errSpoolFull) {
		s.Logger.Warn("write logs have a gap; comparing the restored rows with a newer round", "error", err)
		if err := restorer.ForgetRanges(); err != nil {
			return 0, err
		}
		round, err = s.downloadState(ctx, restorer)
	}
	if err != nil {
		return 0, err
	}
	downloadDuration := time.Since(startTime)
	if err := s.rollForward(restorer, round); err != nil {
		return 0, err
	}
	s.Logger.Info("synced", "round", round, "restored_bytes", s.progress.GetRestoredBytes(),
		"downloaded_bytes", s.progress.GetDownloadedBytes(), "download_duration", downloadDuration,
		"duration", time.Since(startTime))
	return round, nil
}

func (s *syncer) rollForward(restorer *store.Restorer, round uint64) error {
	log := s.Storage.Log
	header, _, err := log.GetStateProof(round)
	if err != nil {
		return err
	}
	// The state must never be ahead of the log after a power loss.
	if err := log.Sync(); err != nil {
		return err
	}
	state, err := restorer.Finish(round, protocol.Hash(header.Output.StateRoot), log.GetWriteLog)
	if err != nil {
		return err
	}
	return state.Close()
}

// downloadState fills the restorer and, meanwhile, the log. It returns a round to which the log
// can roll every range forward.
func (s *syncer) downloadState(ctx context.Context, restorer *store.Restorer) (uint64, error) {
	baseRound, err := s.selectBaseRound(ctx, restorer)
	if err != nil {
		return 0, err
	}
	s.Logger.Info("checkpoint sync started", "base_round", baseRound)
	rounds := &spool{syncer: s, baseRound: baseRound, nextRound: baseRound}
	tasks, tasksCtx := errgroup.WithContext(ctx)
	spoolCtx, stopSpool := context.WithCancel(tasksCtx)
	tasks.Go(func() error {
		defer stopSpool()
		return statesync.Download(tasksCtx, restorer, statesync.Config{
			Chain: s.Chain, Runtime: s.Runtime, MinVersion: baseRound, Progress: s.progress, Logger: s.Logger,
			ListPeers: s.Peers.ListSources, Connect: s.Connections.Get, GetRoot: s.headers.getRoot,
			GetOperator: s.getOperator, WaitForSpace: s.disk.WaitForSpace, Verifiers: s.BackfillLimits.verifiers,
		})
	})
	tasks.Go(func() error {
		if err := rounds.followTip(spoolCtx); !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return 0, err
	}
	ranges, err := restorer.ListRanges()
	if err != nil {
		return 0, err
	}
	if err := rounds.fetchThrough(ctx, restorer.FindNewestNumber(ranges)); err != nil {
		return 0, err
	}
	return rounds.nextRound - 1, nil
}

// selectBaseRound returns the round from which on the spool needs every round: that of the oldest
// restored range, or else the tip.
func (s *syncer) selectBaseRound(ctx context.Context, restorer *store.Restorer) (uint64, error) {
	ranges, err := restorer.ListRanges()
	if err != nil {
		return 0, err
	}
	// The ranges of an unfinished initial state only save downloads, because round 0 has no proof to start the spool.
	if slices.ContainsFunc(ranges, func(restored store.RestoredRange) bool { return restored.MinNumber == 0 }) {
		if err := restorer.ForgetRanges(); err != nil {
			return 0, err
		}
		ranges = nil
	}
	baseRound, err := s.headers.waitForTip(ctx, max(s.minRound, restorer.FindNewestNumber(ranges)))
	if err != nil {
		return 0, err
	}
	for _, restored := range ranges {
		baseRound = min(baseRound, restored.MinNumber)
	}
	return baseRound, s.Storage.StartSpool(baseRound)
}
