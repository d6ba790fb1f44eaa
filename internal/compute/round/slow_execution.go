package round

import (
	"maps"
	"slices"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
)

// maxPromptExecutionTime is how long members wait for a round before they propose their own. Each of them then
// executes all of those proposals, one after another.
const maxPromptExecutionTime = liveness.ProgressTimeout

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

// limitBatchesAfter halves the node's batches after a slow execution of its own proposal. It counts the executed
// transactions, since the round may have reached a limit long before the batch's end.
func (m *Machine) limitBatchesAfter(job runningJob, ended Result) {
	own := m.findOwnProposal(job.candidate)
	if own == nil || m.now.Sub(job.startedAt) < maxPromptExecutionTime {
		return
	}
	count := len(own.batch.Entries)
	if ended.Data != nil {
		count = len(ended.Data.Outcomes)
	}
	if count > 0 {
		own.isSlow = true
		m.leader.batchLimit = min(m.leader.batchLimit, max(1, count/2))
	}
}
