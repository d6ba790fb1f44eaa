package round

import (
	"time"

	"github.com/maren-ledger/maren/protocol"
)

// largeBatchTransactions is the size from which a batch costs more than its round's messages and
// commitment, so that waiting longer would only delay its execution.
const largeBatchTransactions = 128

// maxBatchInterval bounds the wait for a batch while validators are slow.
const maxBatchInterval = 200 * time.Millisecond

// blockIntervalEstimator measures the validators' block interval, which no executor can influence.
// Batches and retries follow it, so slow validators get less work instead of more.
type blockIntervalEstimator struct {
	interval durationEstimate
	// height is that of the latest block with a round of this runtime, and arrivedAt its local time.
	height    uint64
	arrivedAt time.Time
}

func (c *blockIntervalEstimator) observeBlock(now time.Time, height uint64) {
	if height <= c.height {
		return
	}
	// A block with commitments is followed at once. A longer gap may include idle time, so it is
	// only an upper bound.
	blockCount := height - c.height
	sample := now.Sub(c.arrivedAt) / time.Duration(blockCount)
	if c.height > 0 && (blockCount == 1 || sample < c.interval.mean) {
		c.interval.addSample(min(sample, protocol.IdleBlockInterval))
	}
	c.height = height
	c.arrivedAt = now
}

func (m *Machine) getBatchInterval() time.Duration {
	if m.pool.Backlog().Count >= largeBatchTransactions {
		return m.Tuning.BatchInterval
	}
	return m.getSmallBatchInterval()
}

// getSmallBatchInterval gives every block a round or two.
func (m *Machine) getSmallBatchInterval() time.Duration {
	return max(m.Tuning.BatchInterval, min(m.blockIntervalEstimator.interval.mean*3/4, maxBatchInterval))
}

// getOverdueTimeout covers the wait for a batch, for the next proposal and for its block.
func (m *Machine) getOverdueTimeout() time.Duration {
	// Without a round in progress, the wait cannot be one for the validators.
	if len(m.window.rounds) == 0 {
		return m.Tuning.OverdueTimeout / 2
	}
	return max(m.Tuning.OverdueTimeout, m.blockIntervalEstimator.interval.mean*7/2)
}

// getSubmissionTimeout covers the wait for the next proposal and for its block.
func (m *Machine) getSubmissionTimeout() time.Duration {
	return max(m.Tuning.RetryInterval, 3*m.blockIntervalEstimator.interval.mean)
}
