package round

import (
	"fmt"
	"math"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// complaintMonitor compares the proposer's speed with that of the other members, and exchanges complaints about it.
//
// Only the complaints of the current committee's members count, and all samples are reset in every epoch.
type complaintMonitor struct {
	*sharedState
	blocks *blockIntervalEstimator
	local  *localHealth

	slowness liveness.SlownessMonitor
}

// findSlowSeats returns the seats that a quorum complains about, or all other members if those are fewer.
func (c *complaintMonitor) findSlowSeats() (slow protocol.SeatSet, deadline time.Time) {
	current := &c.membership
	return c.slowness.FindSlowSeats(c.now, min(current.getQuorum(), current.members.Len()-1))
}

// sampleProposerSpeed measures one applied round at a node other than the proposer. forwardedAt is the result of
// Pool.FindOldestForwardTime from before the round's transactions left the pool.
func (c *complaintMonitor) sampleProposerSpeed(applied *result, forwardedAt time.Time, term liveness.Term) {
	current := &c.membership
	if !c.local.mayVote() || !current.isMember() || term.Epoch != current.committee.Epoch {
		return
	}
	c.slowness.HandleAppliedRound(applied.certifiedAt, c.findWaitStart(applied, forwardedAt, term))
	if !c.slowness.IsSampleDue(c.now) {
		return
	}
	c.slowness.EndSample(c.now, term.Seat, max(c.blocks.getSmallBatchInterval(), c.local.getRoundInterval()))
	if c.slowness.ShouldComplain(term.Seat) {
		c.recordMark(MarkComplained)
		c.slowness.HandleComplaint(c.now, current.seat, term.Seat)
		complaint := &pb.Complaint{Epoch: term.Epoch, ProposerSeat: term.Seat}
		c.sendMessage(current.activePeers, &pb.PeerMessage{Kind: &pb.PeerMessage_Complaint{Complaint: complaint}})
	}
	sequence, recipients := c.slowness.StartProbes(c.now, term.Seat, current.members.Without(term.Seat)&^current.self)
	c.sendProbe(current.listPeers(recipients), &pb.Probe{Sequence: sequence})
}

// findWaitStart returns the start of the wait for which a round's proposer is responsible, or zero.
func (c *complaintMonitor) findWaitStart(applied *result, forwardedAt time.Time, term liveness.Term) time.Time {
	if forwardedAt.IsZero() {
		return time.Time{}
	}
	// A full pipeline delays a round. It is no reason to leave a transaction out of one.
	start := liveness.FindLatestTime(forwardedAt, applied.pipelineFullAt)
	omittedSince := c.pool.FindOldestForwardTime()
	if applied.header.Output.Full {
		start = liveness.FindLatestTime(start, c.window.applied.certifiedAt)
	} else if !omittedSince.IsZero() && omittedSince.Before(start) {
		start = omittedSince
	}
	return liveness.FindLatestTime(start, term.StartedAt)
}

// handleProbe answers a seat's probe, or takes its reply.
func (c *complaintMonitor) handleProbe(sender string, seat uint32, probe *pb.Probe) {
	if probe.GetIsReply() {
		executionTime := time.Duration(probe.ExecutionTimeUs) * time.Microsecond
		c.slowness.HandleProbeReply(c.now, seat, probe.Sequence, executionTime)
		return
	}
	executionTimeUs := uint32(min(c.local.getReportedExecutionTime().Microseconds(), math.MaxUint32))
	c.sendProbe([]string{sender}, &pb.Probe{Sequence: probe.GetSequence(), IsReply: true, ExecutionTimeUs: executionTimeUs})
}

func (c *complaintMonitor) handleComplaint(sender string, complaint *pb.Complaint) error {
	current := &c.membership
	if complaint.GetEpoch() != current.committee.GetEpoch() {
		return nil
	}
	seat, hasSeat := findSeat(current.committee, sender)
	accused := complaint.GetProposerSeat()
	memberSeats := protocol.GetMemberSeats(current.committee)
	if !hasSeat || !memberSeats.Has(seat) || !memberSeats.Has(accused) {
		return fmt.Errorf("epoch=%d: sender=%s or proposer_seat=%d of a complaint is no member",
			complaint.GetEpoch(), sender, accused)
	}
	c.slowness.HandleComplaint(c.now, seat, accused)
	return nil
}

func (c *complaintMonitor) startEpoch() { c.slowness = liveness.SlownessMonitor{} }

func (c *complaintMonitor) recordExecution(duration time.Duration) {
	c.slowness.HandleExecution(duration)
}

func (c *complaintMonitor) recordReplay(duration time.Duration) { c.slowness.HandleReplay(duration) }

func (c *complaintMonitor) recordSave(duration time.Duration) { c.slowness.HandleSave(duration) }
