package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

type heartbeatState struct {
	// recipients is that of the latest ScheduleHeartbeats action.
	recipients []string
	// isBusy and busyAt say whether, and when last, the node had work for a proposer.
	isBusy bool
	busyAt time.Time
	// hasBroadcast is set if a vote or a commitment has gone to all seats since the last Advance.
	hasBroadcast bool
}

// NewHeartbeat returns the message of a ScheduleHeartbeats action.
func NewHeartbeat() *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Heartbeat{Heartbeat: &pb.Heartbeat{}}}
}

// scheduleHeartbeats runs the heartbeats whenever the runtime is busy. An alert would start them too
// late, since it waits behind the signature checks of the very backlog that has caused it.
func (m *Machine) scheduleHeartbeats() {
	state := &m.heartbeat
	wasBusy := state.isBusy
	state.isBusy = m.pool.FindOldestEligible() != nil || len(m.branch) > 0 || m.applied.header == nil
	if wasBusy || state.isBusy {
		state.busyAt = m.now
	}
	var recipients []string
	if endsAt := state.busyAt.Add(liveness.HeartbeatLinger); m.isProposer() && m.mayVote() && !m.hasPassed(endsAt) {
		recipients = m.membership.activePeers
		m.scheduleWakeup(endsAt)
	}
	if len(state.recipients) == 0 {
		m.sendMessage(recipients, NewHeartbeat())
	}
	isPostponed := state.hasBroadcast && len(recipients) > 0
	if isPostponed || !slices.Equal(recipients, state.recipients) {
		m.emitAction(ScheduleHeartbeats{To: recipients})
	}
	state.recipients = recipients
	state.hasBroadcast = false
}
