package byzantine

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/testing/fault"
)

// heartbeats turns the heartbeats of a slow or silent node into Send actions. The caller would
// otherwise send them on time.
type heartbeats struct {
	// schedule is the honest Machine's latest one.
	schedule      round.ScheduleHeartbeats
	nextAt        time.Time
	isIntercepted bool
}

func (h *heartbeats) isSending() bool { return h.isIntercepted && len(h.schedule.To) > 0 }

func (h *heartbeats) interceptSchedule(now time.Time, kind fault.Kind, honest []round.Action) (actions []round.Action) {
	wasIntercepted := h.isIntercepted
	h.isIntercepted = kind == fault.Slow || kind == fault.Silent
	if h.isIntercepted && !wasIntercepted {
		actions = append(actions, round.ScheduleHeartbeats{})
	} else if wasIntercepted && !h.isIntercepted {
		actions = append(actions, h.schedule)
	}
	for _, action := range honest {
		schedule, isSchedule := action.(round.ScheduleHeartbeats)
		if isSchedule {
			h.schedule = schedule
			h.nextAt = now.Add(liveness.HeartbeatInterval)
		}
		if !isSchedule || !h.isIntercepted {
			actions = append(actions, action)
		}
	}
	if h.isSending() && !now.Before(h.nextAt) {
		actions = append(actions, round.Send{To: h.schedule.To, Message: round.NewHeartbeat()})
		h.nextAt = now.Add(liveness.HeartbeatInterval)
	}
	return actions
}
