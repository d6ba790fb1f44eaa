package runner

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/wait"
)

const connectionPollInterval = 10 * time.Millisecond

// connectionRamp spaces the starts of clients and subscribers, and counts those that have had an answer.
type connectionRamp struct {
	interval       time.Duration
	origin         time.Time
	startedCount   int64
	connectedCount atomic.Int64
}

// waitForTurn returns once the next client may start. That client must increment connectedCount once.
func (c *connectionRamp) waitForTurn(ctx context.Context) error {
	if c.startedCount == 0 {
		c.origin = time.Now()
	}
	startTime := c.origin.Add(time.Duration(c.startedCount) * c.interval)
	c.startedCount++
	return wait.Sleep(ctx, time.Until(startTime))
}

// waitForConnections does not fail at deadline, because a network that cannot serve the clients is a result of the run.
func (c *connectionRamp) waitForConnections(ctx context.Context, deadline time.Time, logger *slog.Logger) {
	for c.connectedCount.Load() < c.startedCount {
		if time.Until(deadline) < connectionPollInterval || wait.Sleep(ctx, connectionPollInterval) != nil {
			logger.Warn("clients have no answer at the start of the timed phase", "started", c.startedCount, "answered", c.connectedCount.Load())
			return
		}
	}
}
