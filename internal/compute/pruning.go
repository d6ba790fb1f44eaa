package compute

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/protocol"
)

const (
	pruningInterval = 15 * time.Second
	// flushInterval bounds the time for which a round's state is only in a memtable. The log keeps
	// such rounds for replay whatever their size, and small writes take hours to fill a memtable.
	flushInterval = 30 * time.Second
	// A sync costs more for a larger state, so more write logs are worth keeping to avoid one.
	stateBytesPerLogByte = 16
)

// pruningState belongs to the holder of its mutex, who alone deletes from the round log.
type pruningState struct {
	mutex sync.Mutex
	// flushRound must be durable by flushDeadline. Round time would let a proposer postpone that.
	flushRound    uint64
	flushDeadline time.Time
	// spoolRound is the first round that a sync needs, or 0.
	spoolRound uint64
}

func (s *storage) pruneUntilClosed() error {
	for ticks := time.Tick(pruningInterval); ; {
		if err := s.log.MergeIndex(); err != nil {
			return err
		}
		if err := s.pruneLog(time.Now()); err != nil {
			return err
		}
		select {
		case <-s.closing:
			return nil
		case <-ticks:
		}
	}
}

func (s *storage) pruneLog(now time.Time) error {
	s.pruning.mutex.Lock()
	defer s.pruning.mutex.Unlock()
	if err := s.flushOldState(now); err != nil {
		return err
	}
	firstNeededRound := s.state.GetDurableNumber()
	if s.pruning.spoolRound > 0 {
		firstNeededRound = min(firstNeededRound, s.pruning.spoolRound)
	}
	stateBytes, err := s.state.EstimateBytes(protocol.KeyRange{})
	if err != nil {
		return err
	}
	config := s.node.directory.Config.Compute
	maxWriteLogBytes := max(uint64(config.WriteLogRetentionMiB)<<20, stateBytes/stateBytesPerLogByte)
	if err := s.log.PruneWriteLogs(firstNeededRound, maxWriteLogBytes); err != nil || config.Archive {
		return err
	}
	return s.log.PruneRounds(firstNeededRound, s.getRetentionStart(), config.GetMaxReceiptBytes())
}

func (s *storage) getRetention() roundlog.Retention {
	config := s.node.directory.Config.Compute
	if config.Archive {
		return roundlog.Retention{MaxAge: math.MaxInt64, MaxBytes: math.MaxUint64}
	}
	return roundlog.Retention{MaxAge: config.ReceiptRetention.Duration, MaxBytes: config.GetMaxReceiptBytes()}
}

// getRetentionStart returns the time, in Unix milliseconds, before which receipts have expired by both
// the round time and the local clock. Either alone can be wrong by years.
func (s *storage) getRetentionStart() int64 {
	retention := s.node.directory.Config.Compute.ReceiptRetention
	return min(s.committedUnixMs.Load(), time.Now().UnixMilli()) - retention.Milliseconds()
}

func (s *storage) flushOldState(now time.Time) error {
	if now.Before(s.pruning.flushDeadline) {
		return nil
	}
	if s.state.GetDurableNumber() < s.pruning.flushRound {
		if err := s.state.Flush(); err != nil {
			return err
		}
	}
	s.pruning.flushRound = s.getCommittedRound()
	s.pruning.flushDeadline = now.Add(flushInterval)
	return nil
}

func (s *storage) getCommittedRound() uint64 {
	committed := s.state.AcquireLatest()
	defer committed.Release()
	return committed.Number()
}

// startSpool keeps the rounds from baseRound on until endSpool, and deletes the write logs of the sync's
// previous pass, except for the rounds on their way into the state. Earlier write logs stay until a state
// has passed them: after damage to the state, they may be the only copy of their rounds.
func (s *storage) startSpool(baseRound uint64) error {
	s.pruning.mutex.Lock()
	defer s.pruning.mutex.Unlock()
	previousBaseRound := cmp.Or(s.pruning.spoolRound, baseRound)
	s.pruning.spoolRound = baseRound
	return s.log.DeleteWriteLogs(max(previousBaseRound, s.getCommittedRound()+2*maxUncommittedRounds+1), baseRound)
}

func (s *storage) endSpool() {
	s.pruning.mutex.Lock()
	defer s.pruning.mutex.Unlock()
	s.pruning.spoolRound = 0
}
