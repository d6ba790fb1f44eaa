package round

import (
	"time"

	"github.com/maren-ledger/maren/protocol"
)

const (
	// minQuantumDuration keeps a round's fixed cost small against its execution.
	minQuantumDuration = 10 * time.Millisecond
	// With two quanta, the voters execute one while the next is on its way. More would only queue there,
	// ahead of the other accounts' transactions.
	maxUncertifiedQuanta = 2
	// maxUnfinalizedQuanta leaves a part of the pipeline to the other accounts.
	maxUnfinalizedQuanta = protocol.MaxPipelineDepth * 3 / 4
)

// targetExecutionTime is enough for maxUncertifiedRounds to cover the wait for votes. A longer round adds no
// throughput, but delays every account and makes the slower members miss their vote timeouts.
const targetExecutionTime = 100 * time.Millisecond

// roundTripEstimate is the shortest time from a proposal to its quorum in one epoch, or zero.
type roundTripEstimate struct {
	epoch    uint64
	duration time.Duration
}

func (e *roundTripEstimate) addSample(epoch uint64, duration time.Duration) {
	if epoch != e.epoch || duration < e.duration {
		*e = roundTripEstimate{epoch: epoch, duration: duration}
	}
}

// getQuantumDuration is the shortest with which the quanta in flight cover the wait for votes and for blocks.
// Voters can delay a quorum, so the block interval bounds it.
func (p *proposer) getQuantumDuration() time.Duration {
	blockInterval := p.blocks.getMeanInterval()
	return max(minQuantumDuration, blockInterval/4, min(p.roundTrip.duration, blockInterval/2))
}

func (p *proposer) isQuantumWindowFull() bool {
	unfinalizedCount := countFunc(p.proposals, func(own ownProposal) bool { return own.batch.HasQuantum })
	uncertifiedCount := countFunc(p.proposals, func(own ownProposal) bool {
		return own.batch.HasQuantum && !own.certified
	})
	return uncertifiedCount >= maxUncertifiedQuanta || unfinalizedCount >= maxUnfinalizedQuanta
}

func (Cancel) isAction() {}

// slowExecution is the first of the node's consecutive slow executions, or zero.
type slowExecution struct {
	transactionCount int
	duration         time.Duration
	// isFixedCost is set once a batch of a quarter of that size has taken over half as long. The machine is then
	// what is slow, and smaller batches would only lower the throughput.
	isFixedCost bool
}

// recordExecution reports whether a smaller batch may be faster.
func (e *slowExecution) recordExecution(transactionCount int, duration time.Duration) bool {
	if e.transactionCount == 0 || duration > 2*e.duration || transactionCount > e.transactionCount && !e.isFixedCost {
		*e = slowExecution{transactionCount: transactionCount, duration: duration}
	} else if 4*transactionCount <= max(e.transactionCount, 4) && 2*duration > e.duration {
		e.isFixedCost = true
	}
	return !e.isFixedCost
}

// limitBatchesAfter halves the node's batches after a slow execution of its own proposal. It counts the executed
// transactions, since the round may have reached a limit long before the batch's end.
func (p *proposer) limitBatchesAfter(job runningJob, ended Result) {
	own := p.findOwnProposal(job.candidate)
	if own == nil {
		return
	}
	duration := p.now.Sub(job.startedAt)
	if duration < maxPromptExecutionTime {
		p.slowExecution = slowExecution{}
		return
	}
	count := len(own.batch.Entries)
	if ended.Data != nil {
		count = len(ended.Data.Outcomes)
	}
	switch {
	case count == 0:
	case p.slowExecution.recordExecution(count, duration):
		own.isSlow = true
		p.batchLimit = min(p.batchLimit, max(1, count/2))
	default:
		p.batchLimit = protocol.MaxBatchTransactions
	}
}

// recordBatchSpeed takes an executed proposal of the node.
func (p *proposer) recordBatchSpeed(batchBytes int, executionTime time.Duration) {
	// The time of a smaller round is mostly its fixed cost.
	if batchBytes >= protocol.MinBatchBytes/4 {
		p.affordableBytes = int(int64(batchBytes) * targetExecutionTime.Milliseconds() / max(executionTime.Milliseconds(), 1))
	}
}

// getTargetBytes exceeds the size of a full round by a margin for transactions without an outcome, because members
// excuse the omission of a transaction only from a full round.
func (p *proposer) getTargetBytes() int {
	fullBytes := protocol.ComputeFullBatchBytes(p.membership.view.Descriptor)
	return max(p.affordableBytes, fullBytes+fullBytes/8)
}
