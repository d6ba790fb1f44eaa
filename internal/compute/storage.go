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
	// maxUncommittedRounds bounds the rounds that wait for the log, and those that wait for the
	// state. A full queue blocks the replica.
	maxUncommittedRounds = 4 * protocol.MaxPipelineDepth
	// commitInterval spreads one fsync over many rounds. Clients do not wait for it: until then, the
	// voters' proposals make a round durable.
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

	queue   chan queuedRound
	closing chan struct{}
	writers sync.WaitGroup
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
	if tip, err = s.recoverTip(); err != nil {
		return nil, errors.Join(err, s.close())
	}
	s.committedUnixMs.Store(tip.header.GetInput().GetTimeUnixMs())
	// Otherwise a node that crashes before each second pruning would replay ever more rounds.
	s.pruning.flushRound = tip.round
	s.writers.Go(func() { s.handleFailure(s.writeRounds()) })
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
