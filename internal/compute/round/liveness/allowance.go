package liveness

import "time"

const (
	// progressTimeoutFactor allows for a transaction that waits for two rounds before its own, on a slower machine.
	progressTimeoutFactor = 4
	// MaxProgressTimeout bounds what a proposer gains by batches that keep the seats busy. It leaves time for a
	// takeover before a round is too old for a vote.
	MaxProgressTimeout = 5 * ProgressTimeout
)

// ComputeAllowance returns how much a seat adds to ProgressTimeout if its own execution or save of a round takes
// workTime. It is zero up to 750 ms. No message counts, so a member can raise it only by causing that work.
func ComputeAllowance(workTime time.Duration) time.Duration {
	return min(max(progressTimeoutFactor*workTime, ProgressTimeout), MaxProgressTimeout) - ProgressTimeout
}

// ExtendTimeout lets a timeout grow in the same proportion as ProgressTimeout does with allowance.
func ExtendTimeout(timeout, allowance time.Duration) time.Duration {
	return timeout + time.Duration(int64(timeout)*allowance.Milliseconds()/ProgressTimeout.Milliseconds())
}

// WorkMonitor remembers a node's slowest recent execution or save. The zero value is ready for use.
type WorkMonitor struct {
	allowance time.Duration
	expiry    timer
}

// HandleWork takes work that has just ended. It counts for as long as the timeout that it causes.
func (m *WorkMonitor) HandleWork(now time.Time, duration time.Duration) {
	if allowance := ComputeAllowance(duration); allowance >= m.allowance || !m.expiry.isRunning(now) {
		m.allowance = allowance
		m.expiry.start(now, ProgressTimeout+allowance)
	}
}

// GetAllowance returns the allowance for the recorded work, and when it expires.
func (m *WorkMonitor) GetAllowance(now time.Time) (allowance time.Duration, expiresAt time.Time) {
	if m.allowance == 0 || !m.expiry.isRunning(now) {
		return 0, time.Time{}
	}
	return m.allowance, m.expiry.deadline
}
