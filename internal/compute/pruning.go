package compute

import (
	"time"

	"github.com/maren-ledger/maren/protocol"
)

const (
	pruningInterval = 15 * time.Second
	// pruningsPerFlush bounds the rounds whose state is only in a memtable. The log keeps them for
	// replay whatever their size, and small writes take hours to fill a memtable. The bound is in
	// local time, because a proposer chooses the round time.
	pruningsPerFlush = 4
	// A sync costs more for a larger state, so more write logs are worth keeping to avoid one.
	stateBytesPerLogByte = 16
)

func (s *storage) pruneUntilClosed() error {
	ticks := time.Tick(pruningInterval)
	for pruningCount := 0; ; pruningCount++ {
		if pruningCount%pruningsPerFlush == 0 {
			if err := s.state.Flush(); err != nil {
				return err
			}
		}
		if err := s.log.MergeIndex(); err != nil {
			return err
		}
		if err := s.pruneLog(); err != nil {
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
