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
func (m *Machine) mayMergeRounds() bool {
	if !m.isSynced() {
		return true
	}
	hasReadDemand := !m.hasPassed(m.laziness.readDemandEndsAt)
	isCurrentOrNextMember := isMember(m.view.Committees.GetCurrent(), m.Node) || isMember(m.view.Committees.GetNext(), m.Node)
	return !isCurrentOrNextMember && !hasReadDemand && !m.isCalled() && !m.needsAccountRoles()
}

// startFinalizedReplay derives one state for a finalized round and as many of the next ones as it can.
func (m *Machine) startFinalizedReplay(first *result) {
	if !first.isReplayable() || !m.hasParentState(first) {
		return
	}
	if !m.mayMergeRounds() {
		m.startReplay(first)
		return
	}
	var merged []*result
	last := first
	for sizeBytes := len(first.data.WriteLog); sizeBytes < maxMergedBytes; sizeBytes += len(last.data.WriteLog) {
		next := m.window.rounds[last.getRound()+1]
		if next == nil || next.finalized == nil {
			break
		}
		if m.isAnswerPending(next.finalized) {
			return
		}
		if !next.finalized.isReplayable() {
			break
		}
		merged = append(merged, last)
		last = next.finalized
	}
	m.startMergedReplay(merged, last)
}

func (r *result) isReplayable() bool {
	return r.isCertified() && r.data != nil && !r.hasState && !r.isMerged && !r.replaying
}

func (m *Machine) hasParentState(child *result) bool {
	previous := m.window.rounds[child.getRound()-1]
	if previous == nil {
		return child.getRound() == m.applied.getRound()+1
	}
	parent := previous.findResult(protocol.Hash(child.header.Input.ParentHash))
	return parent != nil && parent.hasState
}

// startMergedReplay takes the finalized results before last that get no state of their own.
func (m *Machine) startMergedReplay(merged []*result, last *result) {
	all := append(slices.Clip(merged), last)
	job, started := m.startJob(all[0].header.Input, runningJob{result: last, merged: merged})
	if !started {
		return
	}
	data := make([]*pb.RoundData, len(all))
	for index, replayed := range all {
		replayed.replaying = true
		data[index] = replayed.data
	}
	m.emitAction(Replay{Job: job, Merged: data[:len(merged)], Data: last.data})
}

// endMergedReplay settles the results that a replay has passed over.
func (m *Machine) endMergedReplay(merged []*result, succeeded bool) {
	for _, replayed := range merged {
		replayed.isMerged = m.endReplay(replayed, succeeded) != nil
	}
}
