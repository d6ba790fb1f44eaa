package round

import (
	"maps"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/protocol"
)

// maxPromptExecutionTime is how long members wait for a round before they propose their own. Each of them then
// executes all of those proposals, one after another.
const maxPromptExecutionTime = liveness.ProgressTimeout

// targetExecutionTime is enough for maxUncertifiedRounds to cover the wait for votes. A longer round adds no
// throughput, but delays every account and makes the slower members miss their vote timeouts.
const targetExecutionTime = 100 * time.Millisecond

// Cancel asks the caller to end an Execute action early. The caller still reports the job's Result.
type Cancel struct {
	State StateID
}

func (Cancel) isAction() {}

// cancelAbandonedExecutions frees the engine for the executions that can still lead to a vote. It lets a short
// one finish, because a cancellation can cost the engine's process.
func (m *Machine) cancelAbandonedExecutions() {
	for _, state := range slices.Sorted(maps.Keys(m.jobs.running)) {
		job := m.jobs.running[state]
		if !job.persisted || job.isCancelled || !m.isAbandoned(job.candidate) {
			continue
		}
		if cancelAt := job.startedAt.Add(maxPromptExecutionTime); !m.hasPassed(cancelAt) {
			m.scheduleWakeup(cancelAt)
			continue
		}
		job.isCancelled = true
		m.jobs.running[state] = job
		m.emitAction(Cancel{State: state})
	}
}

// isAbandoned reports whether the node can neither vote for a proposal nor expect to need its state.
func (m *Machine) isAbandoned(executing *candidate) bool {
	input := executing.proposal.Input
	round := m.window.rounds[input.Round]
	switch {
	case round == nil || input.Round <= m.applied.getRound():
		return true
	case round.finalized != nil:
		return round.finalized.inputHash != executing.inputHash
	case input.Round == m.applied.getRound()+1 && !m.applied.hash.Equal(input.ParentHash):
		return true
	}
	return !m.membership.isCurrent(input) && !slices.ContainsFunc(round.results, func(other *result) bool {
		return other.inputHash == executing.inputHash && other.isCertified()
	})
}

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
func (m *Machine) limitBatchesAfter(job runningJob, ended Result) {
	own := m.findOwnProposal(job.candidate)
	if own == nil {
		return
	}
	duration := m.now.Sub(job.startedAt)
	if duration < maxPromptExecutionTime {
		m.leader.slowExecution = slowExecution{}
		return
	}
	count := len(own.batch.Entries)
	if ended.Data != nil {
		count = len(ended.Data.Outcomes)
	}
	switch {
	case count == 0:
	case m.leader.slowExecution.recordExecution(count, duration):
		own.isSlow = true
		m.leader.batchLimit = min(m.leader.batchLimit, max(1, count/2))
	default:
		m.leader.batchLimit = protocol.MaxBatchTransactions
	}
}

// recordBatchSpeed takes an executed proposal of the node.
func (m *Machine) recordBatchSpeed(batchBytes int, executionTime time.Duration) {
	// The time of a smaller round is mostly its fixed cost.
	if batchBytes >= protocol.MinBatchBytes/4 {
		m.leader.affordableBytes = int(int64(batchBytes) * targetExecutionTime.Milliseconds() / max(executionTime.Milliseconds(), 1))
	}
}

// getTargetBytes exceeds the size of a full round by a margin for transactions without an outcome, because members
// excuse the omission of a transaction only from a full round.
func (m *Machine) getTargetBytes() int {
	fullBytes := protocol.ComputeFullBatchBytes(m.view.Descriptor)
	return max(m.leader.affordableBytes, fullBytes+fullBytes/8)
}
