package round

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/estimate"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// withdrawalDuration leaves time for a takeover, which any vote or proposal of the node would call off.
const withdrawalDuration = time.Second

// maxExecutionAllowance caps the extra wait for members that execute more slowly than the leader.
const maxExecutionAllowance = 400 * time.Millisecond

// localHealth measures the node's own speed, and decides whether the node takes part in rounds.
//
// mayVote holds only with an active seat, from the verified tip on. A departure is permanent, and a withdrawal ends
// after withdrawalDuration. Both are announced to all hosts.
type localHealth struct {
	*sharedState
	pace  *liveness.PaceMonitor
	peers *peerHealth

	departing bool
	// withdrawnUntil is the end of the time in which the node neither votes nor proposes.
	withdrawnUntil time.Time
	// isReturnUnannounced is set from a withdrawal until the node's next vote as a leader.
	isReturnUnannounced bool
	// allowance extends liveness.ProgressTimeout, and the timeouts that depend on it. It is as of the last Advance.
	allowance time.Duration
	work      liveness.WorkMonitor
	// executionTime extends the vote timeout, so that large batches cause no backup call.
	executionTime estimate.Duration
	// lastExecutionTime is the latest sample of executionTime.
	lastExecutionTime time.Duration
	// roundInterval is the time between small rounds that the node asks for.
	roundInterval time.Duration
	cpu           liveness.CPUUsage
	disk          diskMonitor
	lag           lagMonitor
}

// updateAllowance extends the timeouts while the node's own rounds are slow. A seat cannot expect more of the
// proposer than it does itself, and in a committee that is slow as a whole each takeover only adds work.
func (l *localHealth) updateAllowance(jobAllowance time.Duration) {
	allowance, expiresAt := l.work.GetAllowance(l.now)
	l.scheduleWakeup(expiresAt)
	if len(l.disk.waitingSince) > 0 {
		allowance = max(allowance, liveness.ComputeAllowance(l.now.Sub(l.disk.waitingSince[0])))
	}
	l.allowance = max(allowance, jobAllowance)
}

func (l *localHealth) extendTimeout(timeout time.Duration) time.Duration {
	return liveness.ExtendTimeout(timeout, l.allowance)
}

func (l *localHealth) announceDeparture() {
	l.sendMessage(l.removeSelf(l.membership.view.Hosts), &pb.PeerMessage{Kind: &pb.PeerMessage_Departure{Departure: &pb.Departure{}}})
}

// findDepartedSeats includes the node's own seat after BeginShutdown, and while it is withdrawn.
func (l *localHealth) findDepartedSeats() protocol.SeatSet {
	departed := l.peers.findDrainingSeats()
	if l.departing || l.isWithdrawn() {
		departed |= l.membership.self
	}
	return departed
}

func (l *localHealth) isWithdrawn() bool { return !l.hasPassed(l.withdrawnUntil) }

func (l *localHealth) withdraw() {
	l.withdrawnUntil = l.startTimer(withdrawalDuration)
	l.isReturnUnannounced = true
	l.recordMark(MarkWithdrawn)
	l.announceDeparture()
}

// hasQuorumWithoutSelf is false if the node knows that the quorum depends on its own vote.
func (l *localHealth) hasQuorumWithoutSelf() bool {
	current := &l.membership
	return protocol.CanCertifyRounds(current.committee, current.active&^(current.self|current.faultySeats|l.peers.getLostSeats()|l.findDepartedSeats()))
}

// isUnfitToLead reports whether the node should decline the first term of an epoch. No other member declines its
// turn, so a committee that is slow as a whole has one takeover, and a false report causes no more than that.
func (l *localHealth) isUnfitToLead() bool { return l.lag.isLagging || l.pace.IsStarved() }

// getExecutionAllowance follows a sudden backlog at once, which the mean alone would not.
func (l *localHealth) getExecutionAllowance() time.Duration {
	return min(max(l.executionTime.Mean, l.lastExecutionTime), maxExecutionAllowance)
}

// mayVote reports whether the node takes part in the current epoch's rounds.
func (l *localHealth) mayVote() bool {
	return l.membership.self != 0 && l.window.isSynced() && !l.departing && !l.isWithdrawn()
}

func (l *localHealth) getAllowance() time.Duration { return l.allowance }

// recordWorkTime takes the duration of a job that counts toward the allowance.
func (l *localHealth) recordWorkTime(duration time.Duration) { l.work.HandleWork(l.now, duration) }

// recordExecutionTime takes an execution that has succeeded.
func (l *localHealth) recordExecutionTime(executed *candidate, duration time.Duration) {
	l.lastExecutionTime = min(duration, liveness.ProgressTimeout)
	l.executionTime.AddSample(l.lastExecutionTime)
	executed.executionTime = l.lastExecutionTime
	executed.meanFinalizationTime = l.pace.GetFinalizationTime()
}

// getReportedExecutionTime answers a probe. The mean alone would report one slow round for many more, which takes
// minutes at a low rate.
func (l *localHealth) getReportedExecutionTime() time.Duration {
	return min(l.executionTime.Mean, l.lastExecutionTime)
}

// takeReturnAnnouncement reports true once after each withdrawal.
func (l *localHealth) takeReturnAnnouncement() bool {
	isDue := l.isReturnUnannounced
	l.isReturnUnannounced = false
	return isDue
}

func (l *localHealth) isDeparting() bool { return l.departing }

func (l *localHealth) beginDeparture() {
	l.departing = true
	l.announceDeparture()
}

// scheduleReturn makes the current Advance return the end of a withdrawal.
func (l *localHealth) scheduleReturn() { l.scheduleWakeup(l.withdrawnUntil) }
