package state

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// The log is synced about syncInterval after a round, or once syncRounds wait for that. Clients do not
	// wait for it: until then, the voters' proposals make a round durable.
	syncInterval = 5 * time.Second
	syncRounds   = maxUnsyncedRounds / 2
	// maxUnsyncedRounds and two pipelines' worth of rounds give the distance by which a node's votes can be
	// ahead of its log after a power loss.
	maxUnsyncedRounds = 2*protocol.MaxFetchRounds - 2*protocol.MaxPipelineDepth
)

// signal wakes one goroutine. It holds at most one notification.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// addJitter varies a limit by a quarter. All replicas of a machine get their rounds from the same block,
// and all voters of a runtime get the same rounds, so they would otherwise write at the same moment.
func addJitter[T int | time.Duration](limit T) T { return limit*3/4 + rand.N(limit/2+1) }

// QueueRounds stores consecutive finalized rounds, of which tip is the last, in the background. It never
// blocks: the caller bounds the queue through WaitForCapacity. Calls must be in the order of the rounds.
func (s *Storage) QueueRounds(tip *Snapshot, rounds ...roundlog.Round) {
	s.queue.addRounds(tip.Retain(), rounds)
	s.hasUnloggedRounds.notify()
}

// WaitForCapacity returns once the disk keeps up with the queued rounds. Call it, with no lock held, before
// deriving a further state.
func (s *Storage) WaitForCapacity(ctx context.Context) error {
	for {
		advanced := s.queue.getCapacitySignal()
		if advanced == nil {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// appendUntilClosed has its own goroutine, so that a reader of the log waits for no sync.
func (s *Storage) appendUntilClosed() error {
	for {
		select {
		case <-s.closing:
			return nil
		case <-s.hasUnloggedRounds:
		}
		if err := s.appendQueuedRounds(); err != nil {
			return err
		}
	}
}

func (s *Storage) appendQueuedRounds() error {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	for _, queued := range s.queue.takeUnlogged() {
		if err := s.Log.AppendRounds(queued.rounds); err != nil {
			return err
		}
		s.loggedRound = queued.tip.Round
		superseded := s.queue.recordLogged(queued)
		close(queued.tip.logged)
		if superseded != nil {
			superseded.Release()
		}
		s.scheduleSync()
		if s.isCommitFull() {
			s.hasFullCommit.notify()
		}
	}
	return nil
}

func (s *Storage) scheduleSync() {
	wasScheduled := s.isSyncScheduled.Swap(true)
	if s.queue.getBacklog().unsyncedRoundCount >= syncRounds {
		s.syncTimer.Reset(0)
	} else if !wasScheduled {
		s.syncTimer.Reset(addJitter(syncInterval))
	}
}

func (s *Storage) syncUntilClosed() error {
	for {
		select {
		case <-s.closing:
			return nil
		case <-s.syncTimer.C:
		}
		// A round that this sync does not cover then schedules the next one.
		s.isSyncScheduled.Store(false)
		if err := s.syncLog(s.queue.getBacklog().end); err != nil {
			return err
		}
	}
}

func (s *Storage) syncLog(logged queuePosition) error {
	if err := s.Log.Sync(); err != nil {
		return err
	}
	s.queue.advanceStage(&s.queue.synced, logged)
	return nil
}
