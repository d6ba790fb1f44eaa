package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
)

// maxPromptExecutionTime is how long members wait for a round before they propose their own. Each of them then
// executes all of those proposals, one after another.
const maxPromptExecutionTime = liveness.ProgressTimeout

// computeJobAllowance returns the allowance that the running executions call for.
func (e *executor) computeJobAllowance() (allowance time.Duration) {
	for _, job := range e.running {
		if job.persisted && e.isProposerWork(job) {
			allowance = max(allowance, liveness.ComputeAllowance(e.now.Sub(job.startedAt)))
		}
	}
	return allowance
}

// isProposerWork is false for a challenger's round, with which any member could extend the proposer's time.
func (e *executor) isProposerWork(job runningJob) bool {
	return job.candidate == nil || job.candidate.proposal.Input.ProposerSeat == e.leadership.getTerm().Seat
}

// recordWork takes a job that has succeeded. A backup that executes nothing must wait as long as the primaries.
func (e *executor) recordWork(job runningJob) {
	duration := e.now.Sub(job.startedAt)
	if job.candidate == nil {
		duration = duration * liveness.ReplaysPerExecution / time.Duration(1+len(job.merged))
	}
	if e.isProposerWork(job) {
		e.local.recordWorkTime(duration)
	}
}

func (e *executor) recordJobTime(job runningJob) {
	duration := e.now.Sub(job.startedAt)
	if job.candidate == nil {
		e.complaints.recordReplay(duration / time.Duration(1+len(job.merged)))
		return
	}
	e.complaints.recordExecution(duration)
	e.local.recordExecutionTime(job.candidate, duration)
}

// Cancel asks the caller to end an Execute action early. The caller still reports the job's Result.
type Cancel struct {
	State StateID
}

// cancelAbandonedExecutions frees the engine for the executions that can still lead to a vote. It lets a short
// one finish, because a cancellation can cost the engine's process.
func (e *executor) cancelAbandonedExecutions() {
	var cancelled []StateID
	for state, job := range e.running {
		if !job.persisted || job.isCancelled || !e.isAbandoned(job.candidate) {
			continue
		}
		if cancelAt := job.startedAt.Add(maxPromptExecutionTime); !e.hasPassed(cancelAt) {
			e.scheduleWakeup(cancelAt)
			continue
		}
		job.isCancelled = true
		e.running[state] = job
		cancelled = append(cancelled, state)
	}
	slices.Sort(cancelled)
	for _, state := range cancelled {
		e.emitAction(Cancel{State: state})
	}
}

// isAbandoned reports whether the node can neither vote for a proposal nor expect to need its state.
func (e *executor) isAbandoned(executing *candidate) bool {
	input := executing.proposal.Input
	round := e.window.rounds[input.Round]
	switch {
	case round == nil || input.Round <= e.window.applied.getRound():
		return true
	case round.finalized != nil:
		return round.finalized.inputHash != executing.inputHash
	case input.Round == e.window.applied.getRound()+1 && !e.window.applied.hash.Equal(input.ParentHash):
		return true
	}
	return !e.membership.isCurrent(input) && !round.hasCertifiedInput(executing.inputHash)
}
