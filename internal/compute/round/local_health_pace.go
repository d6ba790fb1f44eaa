package round

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func encodePace(pace liveness.Pace) *pb.Pace {
	return &pb.Pace{
		ExecutionTimeUs: uint32(pace.ExecutionTime.Microseconds()), FinalizationTimeUs: uint32(pace.FinalizationTime.Microseconds()),
		RoundIntervalUs: uint32(pace.RoundInterval.Microseconds()), CoreCount: uint32(pace.CPU.CoreCount),
	}
}

func (l *localHealth) getOwnPace(executed *candidate) liveness.Pace {
	return liveness.Pace{
		ExecutionTime: executed.executionTime, FinalizationTime: l.pace.GetFinalizationTime(), RoundInterval: l.roundInterval, CPU: l.cpu,
	}
}

// getContentionAllowance is the extra wait for votes and rounds on a nearly saturated machine with many runtimes. Every
// member is then late at times, and calls of further seats and alerts would take the CPU time that is left.
func (l *localHealth) getContentionAllowance() time.Duration {
	return max(0, 2*l.roundInterval-protocol.MaxRoundInterval)
}

// hasManyRuntimes reports whether whatever the runtime does after a late block happens in several runtimes of the node.
func (l *localHealth) hasManyRuntimes() bool { return l.roundInterval > 0 }

func (l *localHealth) setCPUUsage(usage liveness.CPUUsage) { l.cpu = usage }

func (l *localHealth) getCPUUsage() liveness.CPUUsage { return l.cpu }

func (l *localHealth) setRoundInterval(interval time.Duration) { l.roundInterval = interval }

func (l *localHealth) getRoundInterval() time.Duration { return l.roundInterval }

// recordFinalizationTime takes a round at its first proof.
func (l *localHealth) recordFinalizationTime(finalized *round) {
	if held := finalized.findCandidate(finalized.finalized.inputHash); held != nil && l.membership.isCurrent(held.proposal.Input) {
		l.pace.HandleFinalizedRound(l.now.Sub(held.receivedAt))
	}
}

// recordVoterPace takes what came with a valid commitment from the proposer.
func (l *localHealth) recordVoterPace(header *pb.RoundHeader, pace *pb.Pace) {
	round := l.window.rounds[header.Input.Round]
	if pace == nil || round == nil {
		return
	}
	if reported := round.findResult(l.Chain.HashHeader(header)); reported != nil && reported.voterTime == 0 {
		reported.voterTime = time.Duration(pace.ExecutionTimeUs) * time.Microsecond
		l.compareWithReportedVoters(reported)
	}
}

// recordOwnTime takes the job that has produced a result's state.
func (l *localHealth) recordOwnTime(produced *result, job runningJob) {
	produced.ownTime = l.now.Sub(job.startedAt)
	if job.candidate == nil {
		produced.ownTime = produced.ownTime * minReplaysPerExecution / time.Duration(1+len(job.merged))
	}
	l.compareWithReportedVoters(produced)
}

func (l *localHealth) compareWithReportedVoters(followed *result) {
	if followed.ownTime > 0 && followed.voterTime > 0 {
		l.pace.HandleFollowedRound(followed.ownTime, followed.voterTime)
	}
}
