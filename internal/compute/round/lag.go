package round

import (
	"time"

	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxApplyDelay is how long a node that can lead may take to apply a finalized round.
	maxApplyDelay = time.Second
	// maxLagRounds is the most that one block can finalize. A node that lacks more has missed an outage.
	maxLagRounds = protocol.MaxPipelineDepth
)

// lagMonitor times one finalized round after the other until the node has applied it.
type lagMonitor struct {
	targetRound uint64
	// deadline is zero while the node has applied every finalized round.
	deadline time.Time
	// isLagging stops all heartbeats, so that the other seats pass over the node as if it had crashed.
	isLagging bool
}

func (m *Machine) updateLag() {
	lag := &m.lag
	if m.applied.getRound() >= lag.targetRound {
		// A node that is catching up stays behind for several targets.
		lag.isLagging = lag.isLagging && m.hasPassed(lag.deadline)
		lag.targetRound = m.finalizedRound
		lag.deadline = m.now.Add(m.extendTimeout(maxApplyDelay))
	}
	if m.applied.getRound() >= m.finalizedRound {
		*lag = lagMonitor{}
		return
	}
	m.scheduleWakeup(lag.deadline)
	lag.isLagging = lag.isLagging || m.hasPassed(lag.deadline) || m.finalizedRound-m.applied.getRound() > maxLagRounds
}
