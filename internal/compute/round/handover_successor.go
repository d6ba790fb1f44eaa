package round

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/protocol"
)

// The successor is the first proposer of the next committee. Hosts watch its heartbeats while the old committee
// still works, so one that has failed by then is replaced without a pause.

// findNextMember names the next committee's first active member that matches, or returns "".
func (h *handover) findNextMember(matches func(node string) bool) string {
	committees := h.getNewestView().Committees
	next := committees.GetNext()
	if h.view != nil {
		next = committees.GetCurrent()
	}
	for seat := range protocol.FindActiveMembers(committees, next).All() {
		if node := next.Members[seat].Node; matches(node) {
			return node
		}
	}
	return ""
}

// findSuccessor names the first proposer of the next committee, or returns "".
func (h *handover) findSuccessor() string {
	return h.findNextMember(func(string) bool { return true })
}

// findNextLeader names the member that will propose the new epoch's first round: the successor or, if that is
// absent, its first challenger. It requires a withheld view.
func (h *handover) findNextLeader() string {
	successor := h.findSuccessor()
	if !h.isSuccessorAbsent() {
		return successor
	}
	return h.findNextMember(func(node string) bool { return node != successor && !h.peers.isInLostRegion(node) })
}

// findSuccessorAwaitTime returns since when the successor has owed a heartbeat. It requires a withheld view.
func (h *handover) findSuccessorAwaitTime() time.Time {
	return liveness.FindLatestTime(h.startedAt, h.successorLastHeardAt)
}

// isSuccessorAbsent needs no alert, because a successor that has nothing to wait for sends a Handover.
func (h *handover) isSuccessorAbsent() bool {
	isAwaited := h.view != nil && !h.hasSuccessorStarted
	return isAwaited && h.hasPassed(h.findSuccessorAwaitTime().Add(liveness.HandoverSilenceTimeout))
}

// recordProposerMessage takes a heartbeat or a round message of the current proposer.
func (h *handover) recordProposerMessage() {
	h.proposerHeardAt = h.now
}

func (h *handover) handleHeartbeat(sender string) {
	h.recordSuccessorHeartbeat(sender)
	h.releasePreviousCommittee()
	if sender == h.leadership.getProposer() {
		h.recordProposerMessage()
	}
}

// isWaitingSuccessor reports whether the node will be the proposer once the old committee has finished.
func (h *handover) isWaitingSuccessor() bool {
	return h.view != nil && h.findSuccessor() == h.Node && !h.local.isDeparting() && !h.isDeclining
}

// recordSuccessorHeartbeat also takes one that precedes the node's own view of the new epoch.
func (h *handover) recordSuccessorHeartbeat(sender string) {
	if sender != h.findSuccessor() {
		return
	}
	h.successorLastHeardAt = h.now
	if !h.hasHeardSuccessor() {
		h.successorHeardAt = h.now
	}
}

// hasHeardSuccessor ignores the heartbeats that the successor has sent in an earlier role.
func (h *handover) hasHeardSuccessor() bool {
	return h.view != nil && h.successorHeardAt.After(h.startedAt.Add(-liveness.HeartbeatInterval))
}

// probeSilentLeaders probes the region of an old proposer or a successor whose heartbeat is late during a handover.
func (h *handover) probeSilentLeaders() {
	if h.view != nil && !h.hasSuccessorStarted {
		h.peers.probeRegionAfterSilence(h.leadership.getProposer(), liveness.FindLatestTime(h.startedAt, h.proposerHeardAt))
		h.peers.probeRegionAfterSilence(h.findSuccessor(), h.findSuccessorAwaitTime())
	}
}
