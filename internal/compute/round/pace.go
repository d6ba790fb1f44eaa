package round

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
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

// compareWithVoters takes one of the node's own proposals when it has reached a quorum. A minority of the
// voters does not decide.
func (m *Machine) compareWithVoters(own *candidate, certified *result) {
	if m.membership.isCurrent(own.proposal.Input) && 2*len(certified.paces) >= m.membership.getQuorum() {
		pace := m.getOwnPace(own)
		// The voters have stated their means in between, and a late block raises those of all members.
		pace.FinalizationTime = min(pace.FinalizationTime, own.meanFinalizationTime)
		pace.TripTime = m.leader.roundTrip.duration / 2
		// One of so few voters decides, and it may be more distant than those of the fastest quorum.
		if len(certified.paces) < minVotersForShortestTrip {
			pace.TripTime = max(pace.TripTime, m.leader.lastQuorumTime/2)
		}
		pace.BacklogRounds = m.countBacklogRounds()
		m.membership.pace.HandleProposedRound(pace, listComparablePaces(certified.paces, m.membership.getPrimaries()))
		if m.leader.isSlow = m.membership.pace.ShouldWithdraw(m.now); m.leader.isSlow {
			m.requestAdvance()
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

func (m *Machine) countBacklogRounds() int {
	return m.pool.Backlog().Count / min(max(m.getBatchCapacity().Count, 1), backlogRoundTransactions)
}

// isExecutionOverdue judges an execution that a quorum's other voters have finished. The rounds of a backlog
// can take a starved machine seconds.
func (m *Machine) isExecutionOverdue() bool {
	pace := &m.membership.pace
	for _, job := range m.jobs.running {
		if job.candidate == nil || !m.membership.isOwn(job.candidate.proposal.Input) {
			continue
		}
		for _, voted := range cmp.Or(m.window.rounds[job.candidate.proposal.Input.Round], &round{}).results {
			if voted.inputHash != job.candidate.inputHash || len(voted.paces) < max(m.membership.getQuorum()-1, 1) {
				continue
			}
			m.startTimer(pacePollInterval)
			own := liveness.Pace{ExecutionTime: m.now.Sub(job.startedAt), BacklogRounds: m.countBacklogRounds()}
			if pace.ShouldWithdrawDuring(m.now, own, slices.Collect(maps.Values(voted.paces))) {
				return true
			}
		}
	}
	return false
}

// encodeVoterPace returns what a proposer reports with a commitment, or nil.
func (m *Machine) encodeVoterPace(certified *result) *pb.Pace {
	if !m.isProposer() || !m.membership.isOwn(certified.header.Input) || 2*len(certified.paces) < m.membership.getQuorum() {
		return nil
	}
	// Only the execution times rank the voters of a node that has no finalization time.
	reference := liveness.SelectReference(liveness.Pace{ExecutionTime: time.Hour}, slices.Collect(maps.Values(certified.paces)))
	return encodePace(liveness.Pace{ExecutionTime: reference.ExecutionTime})
}

// recordVoterPace takes what came with a valid commitment.
func (m *Machine) recordVoterPace(sender string, header *pb.RoundHeader, pace *pb.Pace) {
	round := m.window.rounds[header.Input.Round]
	if pace == nil || round == nil || sender != m.leadership.proposer {
		return
	}
	if reported := round.findResult(m.Chain.HashHeader(header)); reported != nil && reported.voterTime == 0 {
		reported.voterTime = time.Duration(pace.ExecutionTimeUs) * time.Microsecond
		m.compareWithReportedVoters(reported)
	}
}

// recordOwnTime takes the job that has produced a result's state.
func (m *Machine) recordOwnTime(produced *result, job runningJob) {
	produced.ownTime = m.now.Sub(job.startedAt)
	if job.candidate == nil {
		produced.ownTime = produced.ownTime * minReplaysPerExecution / time.Duration(1+len(job.merged))
	}
	m.compareWithReportedVoters(produced)
}

func (m *Machine) compareWithReportedVoters(followed *result) {
	if followed.ownTime > 0 && followed.voterTime > 0 {
		m.membership.pace.HandleFollowedRound(followed.ownTime, followed.voterTime)
	}
}
