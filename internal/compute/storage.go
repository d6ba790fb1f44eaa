package compute

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxUncommittedRounds bounds the rounds that wait for the log, and those that wait for the
	// state. A full queue blocks the replica.
	maxUncommittedRounds = 4 * protocol.MaxPipelineDepth
	// commitInterval spreads one fsync over many rounds. Clients do not wait for it: until then, the
	// voters' proposals make a round durable.
	commitInterval = 250 * time.Millisecond
)

// storage is a replica's disk. Finalized rounds go to the round log, and then to the state.
type storage struct {
	node  *node
	log   *roundlog.Log
	state *store.Store

	queue   chan queuedRound
	closing chan struct{}
	writers sync.WaitGroup
	// committedUnixMs is the time of the newest committed round.
	committedUnixMs atomic.Int64
}

// queuedRound holds a reference to its snapshot.
type queuedRound struct {
	snapshot *snapshot
	round    roundlog.Round
}

// openStorage also returns the newest stored round, to which the caller holds a reference.
// synced is the store that a sync has left open, or nil.
func openStorage(n *node, runtime string, synced *store.Store, logger *slog.Logger) (_ *storage, _ *snapshot, err error) {
	logPath, statePath := n.directory.GetRuntimePaths(runtime)
	options := n.getStoreOptions(logger)
	s := &storage{node: n, state: synced, queue: make(chan queuedRound, maxUncommittedRounds), closing: make(chan struct{})}
	if synced == nil {
		if s.state, err = store.Open(statePath, n.chain, options); err != nil {
			return nil, nil, err
		}
	}
	if s.log, err = roundlog.Open(logPath, n.chain, options); err != nil {
		return nil, nil, errors.Join(err, s.state.Close())
	}
	tip, err := s.recoverTip()
	if err != nil {
		return nil, nil, errors.Join(err, s.close())
	}
	s.committedUnixMs.Store(tip.header.GetInput().GetTimeUnixMs())
	for _, write := range []func() error{s.writeRounds, s.pruneUntilClosed} {
		s.writers.Go(func() {
			if err := write(); err != nil {
				n.stop(fmt.Errorf("storage of runtime=%s: %w", runtime, err))
			}
		})
	}
	return s, tip, nil
}

func (n *node) getStoreOptions(logger *slog.Logger) store.Options {
	return store.Options{Cache: n.blockCache, Logger: logger, PageCacheBytes: n.directory.Config.GetPageCacheBytes()}
}

// close stores the queued rounds first.
func (s *storage) close() error {
	close(s.queue)
	close(s.closing)
	s.writers.Wait()
	return errors.Join(s.state.Close(), s.log.Close())
}

func (s *storage) queueRound(finalized *snapshot, action round.Finalize) {
	s.queue <- queuedRound{snapshot: finalized.retain(), round: roundlog.Round{Data: action.Data, Proof: action.Proof, Outcomes: action.Outcomes}}
}

func (s *storage) writeRounds() error {
	for first := range s.queue {
		newest, err := s.appendRounds(first)
		if err == nil {
			err = s.commitState(newest)
		}
		if err != nil {
			// The replica must not block on the queue while the node stops.
			go func() {
				for queued := range s.queue {
					queued.snapshot.release()
				}
			}()
			return err
		}
	}
	return nil
}

// appendRounds logs queued and the rounds that follow it within one commit, and returns the last.
func (s *storage) appendRounds(queued queuedRound) (*snapshot, error) {
	deadline := time.After(commitInterval)
	for roundCount, sizeBytes := 1, 0; ; roundCount++ {
		if err := s.log.AppendRound(queued.round); err != nil {
			return nil, err
		}
		close(queued.snapshot.logged)
		if sizeBytes += len(queued.round.Data.WriteLog); roundCount == maxUncommittedRounds || sizeBytes >= protocol.MaxBatchBytes {
			return queued.snapshot, nil
		}
		select {
		case <-deadline:
			return queued.snapshot, nil
		case next, isOpen := <-s.queue:
			if !isOpen {
				return queued.snapshot, nil
			}
			queued.snapshot.release()
			queued = next
		}
	}
}

// commitState syncs the log first, so that the state is never ahead of it after a power loss.
func (s *storage) commitState(newest *snapshot) error {
	defer newest.release()
	if err := s.log.Sync(); err != nil {
		return err
	}
	s.committedUnixMs.Store(newest.header.Input.TimeUnixMs)
	return s.state.Commit(newest.version)
}

func ignoreNotFound(err error) error {
	if errors.Is(err, roundlog.ErrNotFound) {
		return nil
	}
	return err
}
