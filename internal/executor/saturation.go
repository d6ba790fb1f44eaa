package executor

import "time"

// isSaturated reports whether rounds take this node longer than a proposer waits between them. They then
// queue at every member, and the wait in that queue is no fault of the proposer or of any member.
func (m *Machine) isSaturated() bool { return m.isLongRound(m.estimateRoundTime()) }

func (m *Machine) isLongRound(duration time.Duration) bool {
	return duration >= slowRoundIntervals*m.Tuning.BatchInterval
}

// excuseQueuedRound restarts the stall timers of the transactions whose alert came too late for a finalized
// round. The timeout then covers one queued round, and not the whole queue.
func (m *Machine) excuseQueuedRound(number uint64) {
	if !m.isSaturated() {
		return
	}
	for entry := range m.pool.watched.all() {
		if number <= entry.lastQueuedRound && m.now.Sub(entry.firstWatchedAt) < m.Tuning.RefusalTimeout {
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
