package compute

import (
	"cmp"
	"time"

	"github.com/maren-ledger/maren/protocol"
)

const (
	pruningInterval = 15 * time.Second
	// maxUnflushedAge bounds, in round time, the rounds whose state is only in a memtable. The log
	// keeps them for replay whatever their size, and small writes take hours to fill a memtable.
	maxUnflushedAge = time.Minute
	// A sync costs more for a larger state, so more write logs are worth keeping to avoid one.
	stateBytesPerLogByte = 16
)

func (s *storage) pruneUntilClosed() error {
	for ticks := time.Tick(pruningInterval); ; {
		if err := cmp.Or(s.log.MergeIndex(), s.pruneLog()); err != nil {
			return err
		}
		select {
		case <-s.closing:
			return nil
		case <-ticks:
		}
	}
}

func (s *storage) pruneLog() error {
	if err := s.flushOldState(); err != nil {
		return err
	}
	config, durableRound := s.node.directory.Config.Compute, s.state.GetDurableNumber()
	stateBytes, err := s.state.EstimateBytes(protocol.KeyRange{})
	if err == nil {
		err = s.log.PruneWriteLogs(durableRound, max(uint64(config.WriteLogRetentionMiB)<<20, stateBytes/stateBytesPerLogByte))
	}
	if err != nil || config.Archive {
		return err
	}
	return s.log.PruneRounds(durableRound, s.committedUnixMs.Load()-config.ReceiptRetention.Milliseconds(), config.GetMaxReceiptBytes())
}

func (s *storage) flushOldState() error {
	oldest, _, err := s.log.GetProof(s.state.GetDurableNumber() + 1)
	if err != nil || s.committedUnixMs.Load()-oldest.Input.TimeUnixMs < maxUnflushedAge.Milliseconds() {
		return ignoreNotFound(err)
	}
	return s.state.Flush()
}
