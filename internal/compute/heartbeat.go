package compute

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
)

// heartbeatSender performs round.ScheduleHeartbeats. It never takes the replica's lock, so a proposer
// that waits for its disk or works through a backlog is not mistaken for a dead one.
type heartbeatSender struct {
	ticker     *time.Ticker
	recipients atomic.Pointer[[]string]
}

func newHeartbeatSender() *heartbeatSender {
	sender := &heartbeatSender{ticker: time.NewTicker(liveness.HeartbeatInterval)}
	sender.setSchedule(nil)
	return sender
}

func (s *heartbeatSender) setSchedule(recipients []string) {
	s.recipients.Store(&recipients)
	if len(recipients) == 0 {
		s.ticker.Stop()
	} else {
		s.ticker.Reset(liveness.HeartbeatInterval)
	}
}

func (s *heartbeatSender) sendUntilDone(ctx context.Context, send func(recipients []string)) {
	for {
		select {
		case <-s.ticker.C:
			send(*s.recipients.Load())
		case <-ctx.Done():
			return
		}
	}
}
