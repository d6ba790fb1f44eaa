package round

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
)

// updateAllowance extends the timeouts while the node's own rounds are slow. A seat cannot expect more of the
// proposer than it does itself, and in a committee that is slow as a whole each takeover only adds work.
func (m *Machine) updateAllowance() {
	allowance, expiresAt := m.work.GetAllowance(m.now)
	m.scheduleWakeup(expiresAt)
	for _, job := range m.jobs.running {
		if job.persisted && m.isProposerWork(job) {
			allowance = max(allowance, liveness.ComputeAllowance(m.now.Sub(job.startedAt)))
		}
	}
	if len(m.disk.waitingSince) > 0 {
		allowance = max(allowance, liveness.ComputeAllowance(m.now.Sub(m.disk.waitingSince[0])))
	}
	m.allowance = allowance
}

// isProposerWork is false for a challenger's round, with which any member could extend the proposer's time.
func (m *Machine) isProposerWork(job runningJob) bool {
	return job.candidate == nil || job.candidate.proposal.Input.ProposerSeat == m.detector.Term().Seat
}

// recordWork takes a job that has succeeded. A backup that executes nothing must wait as long as the primaries.
func (m *Machine) recordWork(job runningJob) {
	duration := m.now.Sub(job.startedAt)
	if job.candidate == nil {
		duration = duration * liveness.ReplaysPerExecution / time.Duration(1+len(job.merged))
	}
	if m.isProposerWork(job) {
		m.work.HandleWork(m.now, duration)
	}
}

// recordSaveTime takes the time by which a save has outlasted its execution.
func (m *Machine) recordSaveTime(duration time.Duration) {
	m.work.HandleWork(m.now, duration)
	m.membership.slowness.HandleSave(duration)
}

func (m *Machine) extendTimeout(timeout time.Duration) time.Duration {
	return liveness.ExtendTimeout(timeout, m.allowance)
}
