package compute

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// syncer builds the next state of a runtime by checkpoint sync, beside the replica's own. The two
// share the round log.
type syncer struct {
	node    *node
	runtime string
	logger  *slog.Logger
	peers   *peerSet
	storage *storage
	headers *finalizedHeaders
	// fetcher serves every pass, so that a slow link's timeouts keep growing.
	fetcher  *roundFetcher
	disk     *diskGuard
	progress *statesync.Progress
	// minRound is the round after the replica's.
	minRound uint64
	cancel   context.CancelFunc
	done     chan struct{}
}

// startSync does nothing while a sync runs. Only the goroutine of watchLag calls it and stopSync.
func (r *replica) startSync() {
	if r.syncer.Load() != nil {
		return
	}
	metrics := prometheus.NewRegistry()
	ctx, cancel := context.WithCancel(r.ctx)
	s := &syncer{
		node: r.node, runtime: r.runtime, logger: r.logger, peers: r.peers, storage: r.storage,
		headers:  newFinalizedHeaders(r.node.ledger, r.runtime),
		fetcher:  newRoundFetcher(r.peers),
		disk:     newDiskGuard(r.storage.directory, r.logger),
		progress: statesync.NewProgress(metrics),
		cancel:   cancel, done: make(chan struct{}),
	}
	s.fetcher.findUnproved = s.headers.findRound
	addFlag(metrics, "maren_sync_disk_full", "1 while the sync waits for disk space.", s.disk.isFull.Load)
	r.mutex.Lock()
	s.minRound = r.tip.round + 1
	s.headers.recordTip(r.ledgerTip)
	r.syncer.Store(s)
	if r.snapshots.isServing() {
		r.stopServing(pb.RefusalCode_REFUSAL_CODE_SYNCING, "has fallen behind its peers")
	}
	r.mutex.Unlock()
	go func() {
		defer close(s.done)
		defer r.node.registerRuntimeMetrics(r.runtime, metrics)()
		syncedRound, err := s.buildNextState(ctx)
		if err == nil {
			r.syncedRound.Store(syncedRound)
		} else if ctx.Err() == nil {
			r.storage.handleFailure(fmt.Errorf("checkpoint sync: %w", err))
		}
	}()
}

func (r *replica) stopSync() {
	if s := r.syncer.Swap(nil); s != nil {
		s.cancel()
		<-s.done
		r.storage.endSpool()
	}
}

// buildNextState returns the finalized round at which the next state is durable, and whose proof the round
// log holds. It starts from a clone of the state, so that only the rows that differ are downloaded.
func (s *syncer) buildNextState(ctx context.Context) (uint64, error) {
	if err := s.disk.waitForSpace(ctx); err != nil {
		return 0, err
	}
	if err := s.storage.directory.CreateNextState(s.storage.state.Clone); err != nil {
		return 0, err
	}
	round, err := s.restoreNextState(ctx)
	if !store.IsCorrupt(err) {
		return round, err
	}
	s.logger.Warn("the next state is damaged; downloading all of it", "error", err)
	if err := s.storage.directory.DeleteNextState(); err != nil {
		return 0, err
	}
	return s.restoreNextState(ctx)
}

func (s *syncer) restoreNextState(ctx context.Context) (round uint64, err error) {
	options := s.node.getStoreOptions(s.logger)
	// The damage also fails the read that needs the file.
	options.ReportCorruption = func(error) {}
	restorer, err := store.OpenRestorer(s.storage.directory.GetNextStatePath(), s.node.chain, options)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, restorer.Close()) }()

	startTime := time.Now()
	round, err = s.downloadState(ctx, restorer)
	for errors.Is(err, errRoundPruned) || errors.Is(err, errSpoolFull) {
		s.logger.Warn("write logs have a gap; comparing the restored rows with a newer round", "error", err)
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
	s.logger.Info("synced", "round", round, "restored_bytes", s.progress.GetRestoredBytes(),
		"downloaded_bytes", s.progress.GetDownloadedBytes(), "download_duration", downloadDuration,
		"duration", time.Since(startTime))
	return round, nil
}

func (s *syncer) rollForward(restorer *store.Restorer, round uint64) error {
	log := s.storage.log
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
	s.logger.Info("checkpoint sync started", "base_round", baseRound)
	rounds := &spool{syncer: s, baseRound: baseRound, nextRound: baseRound}
	tasks, tasksCtx := errgroup.WithContext(ctx)
	spoolCtx, stopSpool := context.WithCancel(tasksCtx)
	tasks.Go(func() error {
		defer stopSpool()
		return statesync.Download(tasksCtx, restorer, statesync.Config{
			Chain: s.node.chain, Runtime: s.runtime, MinVersion: baseRound, Progress: s.progress, Logger: s.logger,
			ListPeers: s.peers.listSources, Connect: s.node.syncPeers.Get, GetRoot: s.headers.getRoot,
			GetOperator: s.node.getOperator, WaitForSpace: s.disk.waitForSpace,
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
	baseRound, err := s.headers.waitForTip(ctx, max(s.minRound, restorer.FindNewestNumber(ranges)))
	if err != nil {
		return 0, err
	}
	for _, restored := range ranges {
		baseRound = min(baseRound, restored.MinNumber)
	}
	return baseRound, s.storage.startSpool(baseRound)
}
