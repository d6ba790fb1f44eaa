package round

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxRunningJobs bounds the concurrent jobs for unfinalized rounds. Only forks run concurrently.
const maxRunningJobs = 4

// executor derives the states of the window's rounds, by Execute and Replay actions.
//
// A job starts only from the state of its input's parent. Every state that a job produces goes to one result or is
// discarded. An execution that contradicts a finalized header halts the node. It owns candidate.phase, apart from the
// voter's retry of a failure.
type executor struct {
	*sharedState
	local      *localHealth
	complaints *complaintMonitor
	leadership *leadership
	voter      *voter
	laziness   *laziness
	fetcher    *fetcher

	running   map[StateID]runningJob
	lastState StateID
}

// runningJob is an Execute action if candidate is set, and otherwise the Replay of result.
type runningJob struct {
	candidate   *candidate
	persisted   bool
	result      *result
	merged      []*result
	startedAt   time.Time
	isCancelled bool
	// parentState is parent.state as of startedAt.
	parent      *result
	parentState StateID
}

// hasParentState is false if the state from which the job started has been discarded since.
func (j runningJob) hasParentState() bool {
	return j.parent.hasState && j.parent.state == j.parentState
}

// startJobs starts every replay and execution whose parent state is available.
func (e *executor) startJobs() {
	// A member's view of the finalized round may lag the proposer's by a whole pipeline.
	lastNumber := e.window.finalizedRound + 2*protocol.MaxPipelineDepth
	for number := e.window.applied.getRound() + 1; number <= lastNumber && e.window.rounds[number] != nil; number++ {
		round := e.window.rounds[number]
		if round.finalized != nil {
			e.startFinalizedJob(round)
			continue
		}
		for _, candidate := range round.listPendingCandidates() {
			if len(e.running) < maxRunningJobs && e.voter.shouldVoteFor(round, candidate) {
				e.startExecution(candidate, nil, true)
			}
		}
		for _, result := range round.results {
			if len(e.running) < maxRunningJobs {
				e.startReplay(result)
				e.startAudit(round, result)
			}
		}
	}
}

func (e *executor) startFinalizedJob(round *round) {
	if round.finalized.data != nil {
		e.startFinalizedReplay(round.finalized)
		return
	}
	candidate := round.findCandidate(round.finalized.inputHash)
	if candidate != nil && candidate.phase == executionPending {
		e.startExecution(candidate, nil, false)
	}
}

// startAudit replaces the replay by which a member gets the parent of its next vote.
func (e *executor) startAudit(round *round, certified *result) {
	if !e.Audit || !certified.isCertified() {
		return
	}
	if candidate := round.findCandidate(certified.inputHash); candidate != nil && candidate.phase == executionPending {
		e.startExecution(candidate, nil, false)
	}
}

func (e *executor) startExecution(candidate *candidate, transactions []*protocol.Transaction, persist bool) {
	input := candidate.proposal.Input
	if job, started := e.startJob(input, runningJob{candidate: candidate, persisted: persist}); started {
		candidate.phase = executionRunning
		e.window.rounds[input.Round].executionCounts[input.ProposerSeat]++
		if !persist {
			e.recordMark(MarkFinalizedReexecuted)
		}
		e.emitAction(Execute{Job: job, Proposal: candidate.proposal, Transactions: transactions, Persist: persist})
	}
}

// startJob registers a job if the node holds the state of a parent that input may follow.
func (e *executor) startJob(input *pb.RoundInput, running runningJob) (job Job, started bool) {
	parent := e.window.applied
	if previous := e.window.rounds[input.Round-1]; previous != nil {
		parent = previous.findResult(protocol.Hash(input.ParentHash))
	}
	if parent == nil || !parent.hasState || parent.getRound()+1 != input.Round ||
		!parent.hash.Equal(input.ParentHash) || input.TimeUnixMs < parent.header.GetInput().GetTimeUnixMs() {
		return Job{}, false
	}
	e.lastState++
	running.startedAt = e.now
	running.parent, running.parentState = parent, parent.state
	e.running[e.lastState] = running
	return Job{State: e.lastState, Parent: parent.state, needsAccountRoles: e.leadership.needsAccountRoles()}, true
}

// endJob removes a job and records its duration. The caller continues with endExecution or endReplays, and then adoptState.
func (e *executor) endJob(ended Result) runningJob {
	job, found := e.running[ended.State]
	if !found {
		panic(fmt.Sprintf("round: state=%d belongs to no running job", ended.State))
	}
	delete(e.running, ended.State)
	// A proposer cannot speculate, and would otherwise seem slower than voters that are behind.
	job.startedAt = job.startedAt.Add(-ended.SpeculationTime)

	if ended.InvalidBatch != nil && !job.persisted {
		e.haltRuntime(fmt.Errorf("runtime=%s: a quorum voted for an invalid batch: %w", e.Runtime, ended.InvalidBatch))
	}
	if ended.Data != nil {
		e.recordJobTime(job)
		e.recordWork(job)
	}
	return job
}

// adoptState gives a job's state to produced, which may be nil, or else discards it.
func (e *executor) adoptState(job runningJob, produced *result, ended Result) {
	if produced != nil && !produced.hasState && job.hasParentState() {
		produced.state = ended.State
		produced.hasState = true
		e.local.recordOwnTime(produced, job)
		produced.adoptOutcomes(ended.Outcomes)
		produced.unprivileged, produced.channels = ended.Unprivileged, ended.Channels
	} else if ended.Data != nil {
		e.emitAction(Discard{State: ended.State})
	}
}

// endExecution returns the result that the job's state belongs to, or nil if there is none.
func (e *executor) endExecution(job runningJob, ended Result) *result {
	data := ended.Data
	candidate := job.candidate
	candidate.executedAt = e.now
	if data == nil {
		candidate.phase = executionFailed
		if job.isCancelled {
			candidate.phase = executionPending // It may still be finalized.
		}
		return nil
	}
	candidate.phase = executionDone
	e.window.checkOwnExecution(data.Header)
	round := e.window.openRound(data.Header.Input.Round)
	if round == nil {
		return nil
	}
	executed := e.window.openResult(round, data.Header)
	executed.executed = candidate
	executed.data = data
	executed.adoptOutcomes(ended.Outcomes)
	return executed
}

// findCandidate returns what a running job executes, or nil.
func (e *executor) findCandidate(state StateID) *candidate { return e.running[state].candidate }

// findSuccessor returns the proposal that startJobs would execute next if it names the result of a running job, or nil.
func (e *executor) findSuccessor(state StateID) *pb.Proposal {
	running := e.findCandidate(state)
	if running == nil {
		return nil
	}
	input := running.proposal.Input
	round := e.window.rounds[input.Round+1]
	if round == nil || round.finalized != nil {
		return nil
	}
	for _, candidate := range round.listPendingCandidates() {
		if candidate.proposal.Input.TimeUnixMs >= input.TimeUnixMs && e.voter.shouldVoteFor(round, candidate) {
			return candidate.proposal
		}
	}
	return nil
}

// isExecutingChild reports whether a seat's proposal on parent is being executed, or will be in this Advance.
func (e *executor) isExecutingChild(parent *result, seat uint32) bool {
	round := e.window.rounds[parent.getRound()+1]
	return round != nil && slices.ContainsFunc(round.candidates, func(child *candidate) bool {
		input := child.proposal.Input
		isUnfinished := child.phase == executionRunning || child.phase == executionPending
		return isUnfinished && input.ProposerSeat == seat && parent.hash.Equal(input.ParentHash) && e.voter.shouldVoteFor(round, child)
	})
}

// listOwnExecutions yields the running jobs of the node's own proposals, in any order.
func (e *executor) listOwnExecutions(yield func(runningJob) bool) {
	for _, job := range e.running {
		if job.candidate != nil && e.membership.isOwn(job.candidate.proposal.Input) && !yield(job) {
			return
		}
	}
}
