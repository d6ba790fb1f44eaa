package round

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// pacePollInterval applies while a proposer's execution outlasts those of its voters.
	pacePollInterval = 50 * time.Millisecond
	// A successor takes about 0.1 s to admit backlogRoundTransactions again, however many a round may hold.
	backlogRoundTransactions = 1024
	minVotersForShortestTrip = 3
	// minReplaysPerExecution gives a seat that executes nothing a low estimate of its execution time.
	minReplaysPerExecution = 2
)

// withdrawalPolicy decides when the proposer gives up its role, because its disk has stalled or its voters are faster.
//
// Slow execution causes no withdrawal during a handover, nor if the quorum is known to need the node's own vote.
type withdrawalPolicy struct {
	*sharedState
	pace       *liveness.PaceMonitor
	local      *localHealth
	leadership *leadership
	handover   *handover
	executor   *executor

	// isSlow asks the next Advance for a withdrawal. Only a new round sets it, so no old verdict outlasts a backoff.
	isSlow bool
	// lastQuorumTime is the time from the latest certified proposal to its quorum.
	lastQuorumTime time.Duration
}

// compareWithVoters takes one of the node's own proposals when it has reached a quorum. A minority of the
// voters does not decide. roundTrip is the shortest quorumTime of the epoch.
func (w *withdrawalPolicy) compareWithVoters(own *candidate, certified *result, quorumTime, roundTrip time.Duration) {
	w.lastQuorumTime = quorumTime
	if w.membership.isCurrent(own.proposal.Input) && 2*len(certified.paces) >= w.membership.getQuorum() {
		pace := w.local.getOwnPace(own)
		// The voters have stated their means in between, and a late block raises those of all members.
		pace.FinalizationTime = min(pace.FinalizationTime, own.meanFinalizationTime)
		pace.TripTime = roundTrip / 2
		// One of so few voters decides, and it may be more distant than those of the fastest quorum.
		if len(certified.paces) < minVotersForShortestTrip {
			pace.TripTime = max(pace.TripTime, w.lastQuorumTime/2)
		}
		pace.BacklogRounds = w.countBacklogRounds()
		w.pace.HandleProposedRound(pace, listComparablePaces(certified.paces, w.membership.getPrimaries()))
		if w.isSlow = w.pace.ShouldWithdraw(w.now); w.isSlow {
			w.requestAdvance()
		}
	}
}

// listComparablePaces raises the finalization time of each seat outside primaries to the primaries' median, and drops
// it if none of those has voted. Such a seat gets a proposal only once it is called, and so measures from a later start.
func listComparablePaces(paces map[uint32]liveness.Pace, primaries protocol.SeatSet) (adjusted []liveness.Pace) {
	var primaryTimes []time.Duration
	for seat, pace := range paces {
		if primaries.Has(seat) {
			primaryTimes = append(primaryTimes, pace.FinalizationTime)
		}
	}
	slices.Sort(primaryTimes)
	for seat, pace := range paces {
		if len(primaryTimes) == 0 {
			pace.FinalizationTime = 0
		} else if !primaries.Has(seat) {
			pace.FinalizationTime = max(pace.FinalizationTime, primaryTimes[len(primaryTimes)/2])
		}
		adjusted = append(adjusted, pace)
	}
	return adjusted
}

func (w *withdrawalPolicy) countBacklogRounds() int {
	return w.pool.Backlog().Count / min(max(w.membership.getBatchCapacity().Count, 1), backlogRoundTransactions)
}

// isExecutionOverdue judges an execution that a quorum's other voters have finished. The rounds of a backlog
// can take a starved machine seconds.
func (w *withdrawalPolicy) isExecutionOverdue() bool {
	for job := range w.executor.listOwnExecutions {
		for _, voted := range cmp.Or(w.window.rounds[job.candidate.proposal.Input.Round], &round{}).results {
			if voted.inputHash != job.candidate.inputHash || len(voted.paces) < max(w.membership.getQuorum()-1, 1) {
				continue
			}
			w.startTimer(pacePollInterval)
			own := liveness.Pace{ExecutionTime: w.now.Sub(job.startedAt), BacklogRounds: w.countBacklogRounds(), CPU: w.local.getCPUUsage()}
			if w.pace.ShouldWithdrawDuring(w.now, own, slices.Collect(maps.Values(voted.paces))) {
				return true
			}
		}
	}
	return false
}

// withdrawIfSlow passes the proposer's role on before any seat has to wait for a timeout.
func (w *withdrawalPolicy) withdrawIfSlow() {
	w.local.scheduleReturn()
	isSlow := w.isSlow
	w.isSlow = false
	if !w.leadership.isProposer() || !w.local.mayVote() {
		return
	}
	switch {
	case w.local.hasDiskStalled(w.lastQuorumTime):
		w.local.resetDisk()
	case !w.handover.isWithholdingView() && (isSlow || w.isExecutionOverdue()) && w.local.hasQuorumWithoutSelf():
		w.pace.RecordWithdrawal(w.now)
	default:
		return
	}
	w.local.withdraw()
}
