package round

import (
	"maps"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func encodePace(pace liveness.Pace) *pb.Pace {
	return &pb.Pace{ExecutionTimeUs: uint32(pace.ExecutionTime.Microseconds()), FinalizationTimeUs: uint32(pace.FinalizationTime.Microseconds())}
}

// recordPace takes what came with a vote, which is nil from a host of an earlier release.
func (r *result) recordPace(seat uint32, pace *pb.Pace) {
	if pace == nil {
		return
	}
	if r.paces == nil {
		r.paces = map[uint32]liveness.Pace{}
	}
	r.paces[seat] = liveness.Pace{
		ExecutionTime:    time.Duration(pace.ExecutionTimeUs) * time.Microsecond,
		FinalizationTime: time.Duration(pace.FinalizationTimeUs) * time.Microsecond,
	}
}

func (m *Machine) getOwnPace(executed *candidate) liveness.Pace {
	return liveness.Pace{ExecutionTime: executed.executionTime, FinalizationTime: m.membership.pace.GetFinalizationTime()}
}

// recordFinalizationTime takes a round at its first proof.
func (m *Machine) recordFinalizationTime(finalized *round) {
	if held := finalized.findCandidate(finalized.finalized.inputHash); held != nil && m.membership.isCurrent(held.proposal.Input) {
		m.membership.pace.HandleFinalizedRound(m.now.Sub(held.receivedAt))
	}
}

// compareWithLeader takes any result when it has reached a quorum.
func (m *Machine) compareWithLeader(certified *result) {
	if leaderPace, found := certified.paces[certified.header.Input.ProposerSeat]; found && certified.executed != nil {
		m.membership.pace.HandleVotedRound(m.now, m.getOwnPace(certified.executed), leaderPace)
	}
}

// compareWithVoters takes one of the node's own proposals when it has reached a quorum. A minority of the
// voters does not decide.
func (m *Machine) compareWithVoters(own *candidate, certified *result) {
	if m.membership.isCurrent(own.proposal.Input) && 2*len(certified.paces) >= m.membership.getQuorum() {
		pace := m.getOwnPace(own)
		// The voters have stated their means in between, and a late block raises those of all members.
		pace.FinalizationTime = min(pace.FinalizationTime, own.meanFinalizationTime)
		pace.TripTime = m.leader.roundTrip.duration / 2
		m.membership.pace.HandleProposedRound(pace, slices.Collect(maps.Values(certified.paces)))
	}
}
