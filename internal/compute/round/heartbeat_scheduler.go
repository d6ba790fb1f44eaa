package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// heartbeatScheduler tells the caller which nodes get heartbeats.
//
// Only a proposer or a waiting successor has recipients, and never while it lags. Outside a handover, they end
// liveness.HeartbeatLinger after the last work or alert.
type heartbeatScheduler struct {
	*sharedState
	local      *localHealth
	leadership *leadership
	handover   *handover

	// recipients is that of the latest ScheduleHeartbeats action.
	recipients []string
	// work covers anything that a proposer has to do, and alert a pending alert.
	work, alert activity
	// hasBroadcast is set if a vote or a commitment has gone to all members since the last Advance.
	hasBroadcast bool
}

// activity is a condition that calls for heartbeats until liveness.HeartbeatLinger after its end.
type activity struct {
	isActive bool
	endsAt   time.Time
}

func (a *activity) update(now time.Time, isActive bool) {
	if a.isActive || isActive {
		a.endsAt = now.Add(liveness.HeartbeatLinger)
	}
	a.isActive = isActive
}

// NewHeartbeat returns the message of a ScheduleHeartbeats action.
func NewHeartbeat() *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Heartbeat{Heartbeat: &pb.Heartbeat{}}}
}

func (h *heartbeatScheduler) scheduleHeartbeats() {
	isBeforeFirstRound := h.window.applied.header == nil
	h.work.update(h.now, h.pool.FindOldestEligible() != nil || len(h.window.branch) > 0)
	h.alert.update(h.now, h.pool.FindOldestAlerted() != nil || isBeforeFirstRound)
	recipients, endsAt := h.selectHeartbeatRecipients()
	h.scheduleWakeup(endsAt)
	hasChanged := !slices.Equal(recipients, h.recipients)
	if hasChanged {
		h.sendMessage(recipients, NewHeartbeat())
	}
	// A broadcast may have omitted the reserve seats.
	isPostponed := h.hasBroadcast && len(recipients) > 0 && len(recipients) == len(h.membership.memberPeers)
	if hasChanged || isPostponed {
		h.emitAction(ScheduleHeartbeats{To: recipients})
	}
	h.recipients = recipients
	h.hasBroadcast = false
}

// selectHeartbeatRecipients gives the members heartbeats whenever the runtime is busy, so that they know
// of a crash by the time of the first alert. The many reserve seats get them only after an alert.
func (h *heartbeatScheduler) selectHeartbeatRecipients() (recipients []string, endsAt time.Time) {
	switch {
	case h.local.isLagging():
	case h.handover.isWaitingSuccessor(), h.handover.isWithholdingView() && h.leadership.isProposer():
		return h.removeSelf(h.handover.getNewestView().Hosts), time.Time{}
	case !h.leadership.isProposer() || !h.local.mayVote():
	case !h.hasPassed(h.alert.endsAt):
		return h.membership.activePeers, h.alert.endsAt
	case !h.hasPassed(h.work.endsAt):
		return h.membership.memberPeers, h.work.endsAt
	}
	return nil, time.Time{}
}

func (h *heartbeatScheduler) isSending() bool { return len(h.recipients) > 0 }

// setBroadcast takes whether a message has just gone to all current members, which postpones their next heartbeat.
func (h *heartbeatScheduler) setBroadcast(hasBroadcast bool) { h.hasBroadcast = hasBroadcast }
