package round

import (
	"fmt"
	"math"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// findSlowSeats returns the seats that a quorum complains about, or all other seats if those are fewer.
func (m *Machine) findSlowSeats() (slow protocol.SeatSet, deadline time.Time) {
	members := &m.membership
	return members.slowness.FindSlowSeats(m.now, min(members.getQuorum(), members.active.Len()-1))
}

// sampleProposerSpeed measures one applied round. forwardedAt is the result of Pool.FindOldestForwardTime
// from before the round's transactions left the pool.
func (m *Machine) sampleProposerSpeed(applied *result, forwardedAt time.Time) {
	members := &m.membership
	term := m.detector.Term()
	if !m.mayVote() || m.isProposer() || term.Epoch != members.committee.Epoch {
		return
	}
	members.slowness.HandleAppliedRound(applied.certifiedAt, m.findWaitStart(applied, forwardedAt))
	if !members.slowness.IsSampleDue(m.now) {
		return
	}
	members.slowness.EndSample(m.now, term.Seat, m.getSmallBatchInterval())
	if members.slowness.ShouldComplain(term.Seat) {
		m.recordMark(MarkComplained)
		members.slowness.HandleComplaint(m.now, members.seat, term.Seat)
		complaint := &pb.Complaint{Epoch: term.Epoch, ProposerSeat: term.Seat}
		m.sendMessage(members.activePeers, &pb.PeerMessage{Kind: &pb.PeerMessage_Complaint{Complaint: complaint}})
	}
	sequence, recipients := members.slowness.StartProbes(m.now, term.Seat, members.active.Without(term.Seat)&^members.self)
	m.sendProbe(members.listPeers(recipients), &pb.Probe{Sequence: sequence})
}

// findWaitStart returns the start of the wait for which a round's proposer is responsible, or zero.
func (m *Machine) findWaitStart(applied *result, forwardedAt time.Time) time.Time {
	if forwardedAt.IsZero() {
		return time.Time{}
	}
	// A full pipeline delays a round. It is no reason to leave a transaction out of one.
	start := liveness.FindLatestTime(forwardedAt, applied.pipelineFullAt)
	omittedSince := m.pool.FindOldestForwardTime()
	if applied.header.Output.Full {
		start = liveness.FindLatestTime(start, m.applied.certifiedAt)
	} else if !omittedSince.IsZero() && omittedSince.Before(start) {
		start = omittedSince
	}
	return liveness.FindLatestTime(start, m.detector.Term().StartedAt)
}

func (m *Machine) handleProbe(sender string, probe *pb.Probe) {
	seat, isMember := findSeat(m.membership.committee, sender)
	if !isMember {
		return
	}
	if probe.GetIsReply() {
		executionTime := time.Duration(probe.ExecutionTimeUs) * time.Microsecond
		m.membership.slowness.HandleProbeReply(m.now, seat, probe.Sequence, executionTime)
		return
	}
	// The mean alone would report one slow round for many more, which takes minutes at a low rate.
	executionTime := min(m.jobs.executionTime.mean, m.jobs.lastExecutionTime)
	executionTimeUs := uint32(min(executionTime.Microseconds(), math.MaxUint32))
	m.sendProbe([]string{sender}, &pb.Probe{Sequence: probe.GetSequence(), IsReply: true, ExecutionTimeUs: executionTimeUs})
}

func (m *Machine) sendProbe(to []string, probe *pb.Probe) {
	m.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Probe{Probe: probe}})
}

func (m *Machine) handleComplaint(sender string, complaint *pb.Complaint) error {
	members := &m.membership
	if complaint.GetEpoch() != members.committee.GetEpoch() {
		return nil
	}
	seat, isMember := findSeat(members.committee, sender)
	accused := complaint.GetProposerSeat()
	if !isMember || uint64(accused) >= uint64(len(members.committee.Members)) {
		return fmt.Errorf("epoch=%d: sender=%s or proposer_seat=%d of a complaint is no member", complaint.GetEpoch(), sender, accused)
	}
	members.slowness.HandleComplaint(m.now, seat, accused)
	return nil
}
