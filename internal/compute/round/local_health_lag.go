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

func (l *localHealth) updateLag() {
	lag := &l.lag
	if l.window.applied.getRound() >= lag.targetRound {
		// A node that is catching up stays behind for several targets.
		lag.isLagging = lag.isLagging && l.hasPassed(lag.deadline)
		lag.targetRound = l.window.finalizedRound
		lag.deadline = l.now.Add(l.extendTimeout(maxApplyDelay))
	}
	if l.window.applied.getRound() >= l.window.finalizedRound {
		*lag = lagMonitor{}
		return
	}
	l.scheduleWakeup(lag.deadline)
	lag.isLagging = lag.isLagging || l.hasPassed(lag.deadline) || l.window.finalizedRound-l.window.applied.getRound() > maxLagRounds
}

func (l *localHealth) isLagging() bool { return l.lag.isLagging }
