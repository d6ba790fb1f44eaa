package compute

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxUncommittedRounds bounds the rounds that wait for the log, and those of one commit of the
	// state. A full queue blocks the replica.
	maxUncommittedRounds = 4 * protocol.MaxPipelineDepth
	// commitInterval spreads one commit of the state over many rounds. Clients wait only for the log.
	commitInterval = 250 * time.Millisecond
)

// storage is a replica's disk. Finalized rounds go to the round log, and then to the state.
type storage struct {
	node      *node
	runtime   string
	logger    *slog.Logger
	directory nodedir.RuntimeDirectory
	log       *roundlog.Log
	state     *store.Store

	queue chan queuedRound
	// loggedQueue holds the rounds between the log and the state, so that a commit delays no answer.
	loggedQueue chan queuedRound
	durable     *durableRound
	closing     chan struct{}
	writers     sync.WaitGroup
	// committedUnixMs is the time of the newest committed round.
	committedUnixMs atomic.Int64
	pruning         pruningState
	// isDamaged is set once either database is known to be damaged.
	isDamaged, isLogDamaged atomic.Bool
}

// queuedRound holds a reference to its snapshot.
type queuedRound struct {
	snapshot *snapshot
	round    roundlog.Round
}

func newStorage(n *node, runtime string, logger *slog.Logger) *storage {
	return &storage{
		node: n, runtime: runtime, logger: logger, directory: n.directory.GetRuntimeDirectory(runtime),
		queue: make(chan queuedRound, maxUncommittedRounds), closing: make(chan struct{}),
		loggedQueue: make(chan queuedRound, protocol.MaxPipelineDepth), durable: newDurableRound(),
	}
}

// openDatabases returns the newest stored round. After a failure nothing is open.
func (s *storage) openDatabases() (tip *snapshot, err error) {
	if err := s.directory.CompleteChanges(); err != nil {
		return nil, err
	}
	options := s.node.getStoreOptions(s.logger)
	options.ReportCorruption = s.reportStateDamage
	if s.state, err = store.Open(s.directory.GetStatePath(), s.node.chain, options); err != nil {
		return nil, err
	}
	options.ReportCorruption = s.reportLogDamage
	if s.log, err = roundlog.Open(s.directory.GetLogPath(), s.node.chain, options); err != nil {
		if store.IsCorrupt(err) {
			s.reportLogDamage(err)
		}
		return nil, errors.Join(err, s.state.Close())
	}
	if err := s.log.RecordRetention(s.getRetention()); err != nil {
		return nil, errors.Join(err, s.close())
	}
	var copiedBytes uint64
	if err := s.salvageTip(s.node.chain, options, func(roundBytes int) error {
		copiedBytes += uint64(roundBytes)
		return checkCopySpace(s.directory, copiedBytes)
	}); err != nil {
		return nil, errors.Join(err, s.close())
	}
	if tip, err = s.recoverTip(); err != nil {
		return nil, errors.Join(err, s.close())
	}
	s.committedUnixMs.Store(tip.header.GetInput().GetTimeUnixMs())
	// Otherwise a node that crashes before each second pruning would replay ever more rounds.
	s.pruning.flushRound = tip.round
	s.durable.setRound(tip.round)
	s.writers.Go(func() { s.runWriter(s.queue, s.logRounds) })
	s.writers.Go(func() { s.runWriter(s.loggedQueue, s.commitRounds) })
	s.writers.Go(func() { s.handleFailure(s.pruneUntilClosed()) })
	return tip, nil
}

func (n *node) getStoreOptions(logger *slog.Logger) store.Options {
	return store.Options{
		Cache: n.blockCache, FileCache: n.fileCache, Logger: logger, PageCacheBytes: n.directory.Config.GetPageCacheBytes(),
	}
}

// close stores the queued rounds first.
func (s *storage) close() error {
	close(s.queue)
	close(s.closing)
	s.writers.Wait()
	stateErr := s.state.Close()
	logErr := s.log.Close()
	if store.IsCorrupt(stateErr) {
		s.reportStateDamage(stateErr)
		return logErr
	}
	return errors.Join(stateErr, logErr)
}

func (s *storage) queueRound(finalized *snapshot, action round.Finalize) {
	s.queue <- queuedRound{snapshot: finalized.retain(), round: roundlog.Round{Data: action.Data, Proof: action.Proof, Outcomes: action.Outcomes}}
}

// runWriter empties the queue of a writer that has failed, since the replica must not block on it.
func (s *storage) runWriter(queue <-chan queuedRound, write func() error) {
	s.handleFailure(write())
	for queued := range queue {
		queued.snapshot.release()
	}
}

// logRounds syncs the log whenever no further round is waiting.
func (s *storage) logRounds() error {
	defer close(s.loggedQueue)
	defer s.durable.close()
	for queued := range s.queue {
		if err := s.logRound(queued); err != nil {
			queued.snapshot.release()
			return err
		}
		s.loggedQueue <- queued
	}
	return nil
}

func (s *storage) logRound(queued queuedRound) error {
	if err := s.log.AppendRound(queued.round); err != nil {
		return err
	}
	close(queued.snapshot.logged)
	if len(s.queue) > 0 && queued.snapshot.round%protocol.MaxPipelineDepth != 0 {
		return nil
	}
	if err := s.log.Sync(); err != nil {
		return err
	}
	s.durable.setRound(queued.snapshot.round)
	return nil
}

func (s *storage) commitRounds() error {
	for first := range s.loggedQueue {
		if err := s.commitState(s.collectRounds(first)); err != nil {
			return err
		}
	}
	return nil
}

// collectRounds returns the last of the rounds that follow queued within one commit.
func (s *storage) collectRounds(queued queuedRound) *snapshot {
	deadline := time.After(commitInterval)
	for roundCount, sizeBytes := 1, 0; ; roundCount++ {
		if sizeBytes += len(queued.round.Data.WriteLog); roundCount == maxUncommittedRounds || sizeBytes >= protocol.MaxBatchBytes {
			return queued.snapshot
		}
		select {
		case <-deadline:
			return queued.snapshot
		case next, isOpen := <-s.loggedQueue:
			if !isOpen {
				return queued.snapshot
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
