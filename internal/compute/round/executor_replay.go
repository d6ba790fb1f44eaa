package round

import (
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxMergedBytes ends a merged replay, which bounds its memory and the time for which it delays a call.
const maxMergedBytes = protocol.MaxBatchBytes

// mayMergeRounds reports whether the node can do without the state of each finalized round. A voter
// needs them to judge the proposer. Attestations and paged reads use a round that another host has chosen.
func (e *executor) mayMergeRounds() bool {
	if !e.window.isSynced() {
		return true
	}
	isCurrentOrNextMember := isMember(e.membership.view.Committees.GetCurrent(), e.Node) || isMember(e.membership.view.Committees.GetNext(), e.Node)
	return !isCurrentOrNextMember && !e.laziness.needsEveryState() && !e.leadership.needsAccountRoles()
}

// startFinalizedReplay derives one state for a finalized round and as many of the next ones as it can.
func (e *executor) startFinalizedReplay(first *result) {
	if !first.isReplayable() || !e.hasParentState(first) {
		return
	}
	if !e.mayMergeRounds() {
		e.startReplay(first)
		return
	}
	var merged []*result
	last := first
	for sizeBytes := len(first.data.WriteLog); sizeBytes < maxMergedBytes; sizeBytes += len(last.data.WriteLog) {
		next := e.window.rounds[last.getRound()+1]
		if next == nil || next.finalized == nil {
			break
		}
		if e.fetcher.isAnswerPending(next.finalized) {
			return
		}
		if !next.finalized.isReplayable() {
			break
		}
		merged = append(merged, last)
		last = next.finalized
	}
	e.startMergedReplay(merged, last)
}

func (e *executor) hasParentState(child *result) bool {
	previous := e.window.rounds[child.getRound()-1]
	if previous == nil {
		return child.getRound() == e.window.applied.getRound()+1
	}
	parent := previous.findResult(protocol.Hash(child.header.Input.ParentHash))
	return parent != nil && parent.hasState
}

// startMergedReplay takes the finalized results before last that get no state of their own.
func (e *executor) startMergedReplay(merged []*result, last *result) {
	all := append(slices.Clip(merged), last)
	job, started := e.startJob(all[0].header.Input, runningJob{result: last, merged: merged})
	if !started {
		return
	}
	data := make([]*pb.RoundData, len(all))
	for index, replayed := range all {
		replayed.replaying = true
		data[index] = replayed.data
	}
	e.emitAction(Replay{Job: job, Merged: data[:len(merged)], Data: last.data})
}

// endReplays settles the results that a replay has passed over, and returns that of endReplay for the last one.
func (e *executor) endReplays(job runningJob, succeeded bool) *result {
	for _, replayed := range job.merged {
		replayed.isMerged = e.endReplay(replayed, succeeded) != nil
	}
	return e.endReplay(job.result, succeeded)
}

// startReplay waits for a quorum, because any seat can push data, and a state takes many times the
// memory of its write log.
func (e *executor) startReplay(result *result) {
	if result.isReplayable() {
		e.startMergedReplay(nil, result)
	}
}

// endReplay returns the result that the job's state belongs to, or nil if there is none.
func (e *executor) endReplay(replayed *result, succeeded bool) *result {
	replayed.replaying = false
	if round := e.window.rounds[replayed.getRound()]; round == nil || !slices.Contains(round.results, replayed) {
		return nil
	}
	if succeeded {
		return replayed
	}
	if !replayed.hasState {
		e.window.dropData(replayed)
	}
	return nil
}
