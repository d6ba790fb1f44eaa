package round

import "time"

// replaysPerExecution is the approximate cost of a vote, in replays of the same round.
const replaysPerExecution = 4

// estimateRoundTime follows a sudden backlog at once. The mean would take many rounds, and is stale in
// a new member, so each takeover would cause the next one.
func (m *Machine) estimateRoundTime() time.Duration {
	longest := max(m.jobs.executionTime.mean, m.jobs.lastExecutionTime)
	for _, job := range m.jobs.running {
		longest = max(longest, m.now.Sub(job.startedAt))
	}
	return min(longest, m.Tuning.RetryInterval)
}

// recordJobTime samples the jobs that show how long the proposer's rounds take.
func (m *Machine) recordJobTime(job runningJob) {
	duration := m.now.Sub(job.startedAt)
	if job.result != nil {
		// An idle backup has only its replays to learn of a backlog.
		if !job.result.isCertified() || !job.result.header.Output.Full {
			return
		}
		duration *= replaysPerExecution
	} else if job.candidate.proposal.Input.ProposerSeat != m.proposer.seat && m.isLongRound(m.jobs.lastExecutionTime) {
		// A challenger's small batches would shorten the timeouts, so that one stall would cause the next.
		return
	}
	m.jobs.lastExecutionTime = min(duration, m.Tuning.RetryInterval)
	m.jobs.executionTime.addSample(m.jobs.lastExecutionTime)
}

// isSaturated reports whether rounds take this node longer than a proposer waits between them. They then
// queue at every member, and the wait in that queue is no fault of the proposer or of any member.
func (m *Machine) isSaturated() bool { return m.isLongRound(m.estimateRoundTime()) }

func (m *Machine) isLongRound(duration time.Duration) bool {
	return duration >= slowRoundIntervals*m.Tuning.BatchInterval
}

// restartQueuedStallTimers restarts the stall timers of the transactions whose alert came too late for a finalized
// round. The timeout then covers one queued round, and not the whole queue.
func (m *Machine) restartQueuedStallTimers(number uint64) {
	if !m.isSaturated() {
		return
	}
	for entry := range m.pool.ListAlerted() {
		if number <= entry.LastQueuedRound && m.now.Sub(entry.AlertedAt()) < m.Tuning.RefusalTimeout {
			m.restartStallTimer(entry)
		}
	}
}

// findVoteTimerStart compares a saturated leader's members with each other. They all fall behind the leader,
// which checks no signatures, and backups would only take more of the CPU time that is short.
func (m *Machine) findVoteTimerStart(waiting *result, own *candidate) time.Time {
	switch {
	case !m.isSaturated():
		return own.executedAt
	case waiting.halfVotedAt.IsZero():
		// The members began this round after their votes for the previous one.
		return findLatestTime(own.executedAt, m.leader.halfVotedAt).Add(2 * m.estimateRoundTime())
	default:
		return findLatestTime(own.executedAt, waiting.halfVotedAt)
	}
}

// getRepetitionInterval is long for a saturated node, whose transactions are all overdue although the
// proposer holds them. The copies from every host would delay new transactions, alerts and votes there.
func (m *Machine) getRepetitionInterval() time.Duration {
	if m.isSaturated() {
		return maxUncertifiedRounds * m.estimateRoundTime()
	}
	return m.Tuning.OverdueTimeout / 4
}
