package compute

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// spoolInterval is the pause after the spool has reached the tip, so that a request covers several rounds.
const spoolInterval = 100 * time.Millisecond

var errSpoolFull = fmt.Errorf("spooled write logs exceed max_spool_bytes=%d", protocol.MaxSpoolBytes)

// syncState returns the runtime's store at a finalized round that the round log holds.
func (s *syncer) syncState(ctx context.Context) (_ *store.Store, err error) {
	logPath, statePath := s.node.directory.GetRuntimePaths(s.runtime)
	options := s.node.getStoreOptions(s.logger)
	log, err := roundlog.Open(logPath, s.node.chain, options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	restorer, err := store.OpenRestorer(statePath, s.node.chain, options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, restorer.Close()) }()

	startTime := time.Now()
	round, err := s.downloadState(ctx, log, restorer)
	for errors.Is(err, errRoundPruned) || errors.Is(err, errSpoolFull) {
		s.logger.Warn("write logs have a gap; comparing the restored rows with a newer round", "error", err)
		if err = restorer.ForgetRanges(); err == nil {
			round, err = s.downloadState(ctx, log, restorer)
		}
	}
	if err != nil {
		return nil, err
	}
	downloadDuration := time.Since(startTime)
	state, err := rollForward(log, restorer, round)
	if err == nil {
		s.logger.Info("synced", "round", round, "restored_bytes", s.progress.GetRestoredBytes(), "downloaded_bytes", s.progress.GetDownloadedBytes(),
			"download_duration", downloadDuration, "duration", time.Since(startTime))
	}
	return state, err
}

func rollForward(log *roundlog.Log, restorer *store.Restorer, round uint64) (*store.Store, error) {
	header, _, err := log.GetProof(round)
	// The state must never be ahead of the log after a power loss.
	if err := errors.Join(err, log.Sync()); err != nil {
		return nil, err
	}
	return restorer.Finish(round, protocol.Hash(header.Output.StateRoot), func(round uint64) (*pb.WriteLog, error) {
		data, err := log.GetData(round)
		writeLog := &pb.WriteLog{}
		return writeLog, errors.Join(err, proto.Unmarshal(data.WriteLog, writeLog))
	})
}

// downloadState fills the restorer and, meanwhile, the log. It returns a round to which the log
// can roll every range forward.
func (s *syncer) downloadState(ctx context.Context, log *roundlog.Log, restorer *store.Restorer) (uint64, error) {
	baseRound, err := s.selectBaseRound(ctx, log, restorer)
	if err != nil {
		return 0, err
	}
	s.logger.Info("checkpoint sync started", "base_round", baseRound)
	rounds := &spool{syncer: s, log: log, fetcher: newRoundFetcher(s.node, s.runtime), baseRound: baseRound, nextRound: baseRound}
	tasks, tasksCtx := errgroup.WithContext(ctx)
	spoolCtx, stopSpool := context.WithCancel(tasksCtx)
	tasks.Go(func() error {
		defer stopSpool()
		return statesync.Download(tasksCtx, restorer, statesync.Config{
			Chain: s.node.chain, Runtime: s.runtime, MinVersion: baseRound, Connect: s.node.syncPeers.Get, GetRoot: s.getRoot,
			ListPeers: func() []string { return s.node.listOtherHosts(s.runtime) }, Progress: s.progress, Logger: s.logger,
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
	if err == nil {
		err = rounds.fetchThrough(ctx, restorer.FindNewestNumber(ranges))
	}
	return rounds.nextRound - 1, err
}

// selectBaseRound returns the round from which on the spool needs every round: that of the oldest
// restored range, or else the tip.
func (s *syncer) selectBaseRound(ctx context.Context, log *roundlog.Log, restorer *store.Restorer) (uint64, error) {
	ranges, err := restorer.ListRanges()
	if err != nil {
		return 0, err
	}
	baseRound, err := s.waitForTip(ctx, max(1, restorer.FindNewestNumber(ranges)))
	if err != nil {
		return 0, err
	}
	for _, restored := range ranges {
		baseRound = min(baseRound, restored.MinNumber)
	}
	// Any older write log belongs to an abandoned spool, or to a state that is durable.
	return baseRound, log.DeleteWriteLogs(baseRound)
}

// spool appends consecutive finalized rounds to the round log before peers prune them.
type spool struct {
	*syncer
	log                  *roundlog.Log
	fetcher              *roundFetcher
	baseRound, nextRound uint64
	sizeBytes            int64
}

func (s *spool) followTip(ctx context.Context) error {
	for {
		tipRound, err := s.waitForTip(ctx, s.nextRound)
		if err == nil {
			err = s.fetchThrough(ctx, tipRound)
		}
		if err != nil {
			return err
		}
		if err := wait.Sleep(ctx, spoolInterval); err != nil {
			return err
		}
	}
}

func (s *spool) fetchThrough(ctx context.Context, lastRound uint64) error {
	for s.nextRound <= lastRound {
		// An interrupted sync has left the first rounds.
		if data, err := s.log.GetData(s.nextRound); err == nil {
			s.nextRound++
			s.sizeBytes += int64(len(data.WriteLog))
			continue
		} else if !errors.Is(err, roundlog.ErrNotFound) {
			return err
		}
		rounds, err := s.fetchWithRetries(ctx, lastRound)
		if err == nil && s.nextRound == s.baseRound {
			err = s.log.MarkGap(s.baseRound)
		}
		for _, round := range rounds {
			err = errors.Join(err, s.log.AppendRound(round))
			s.nextRound++
			s.sizeBytes += int64(len(round.Data.WriteLog))
		}
		if err != nil {
			return err
		} else if s.sizeBytes > protocol.MaxSpoolBytes {
			return errSpoolFull
		}
	}
	return nil
}

func (s *spool) fetchWithRetries(ctx context.Context, lastRound uint64) ([]roundlog.Round, error) {
	var backoff transport.Backoff
	for startTime := time.Now(); ; {
		// A gap costs a pass over the whole state, so the first such answer does not decide.
		isDecisive := time.Since(startTime) >= minPrunedAnswers*stallInterval
		rounds, err := s.fetcher.fetchRounds(ctx, s.nextRound, lastRound-s.nextRound+1, false)
		if err == nil || isDecisive && errors.Is(err, errRoundPruned) {
			return rounds, err
		}
		if err := backoff.Wait(ctx); err != nil {
			return nil, err
		}
	}
}
