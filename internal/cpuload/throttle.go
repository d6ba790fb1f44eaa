package cpuload

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// fullSlowdown divides the share of a Throttle on a full machine. journal/full-state.md has the measurements.
	fullSlowdown = 4
	// maxPause keeps one stalled task from causing timeouts of the next ones.
	maxPause = 250 * time.Millisecond
)

// Throttle limits background work to a number of cores, and to fewer as the machine runs out of idle time. It is safe
// for concurrent use.
type Throttle struct {
	contention *ContentionMeter
	slots      *semaphore.Weighted
	// idleSlowdown is above 1 if the limit is not a whole number of cores.
	idleSlowdown float64
}

// NewThrottle takes a positive coreCount. A nil contention means a constant limit.
func NewThrottle(coreCount float64, contention *ContentionMeter) *Throttle {
	slotCount := math.Ceil(coreCount)
	return &Throttle{contention: contention, slots: semaphore.NewWeighted(int64(slotCount)), idleSlowdown: slotCount / coreCount}
}

// BeginTask waits for a slot, or until ctx ends. The caller calls endTask once. That does not block, but the slot
// stays taken for a pause in proportion to the task's duration.
func (t *Throttle) BeginTask(ctx context.Context) (endTask func(), err error) {
	if err := t.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	startTime := time.Now()
	return func() {
		if pause := t.computePause(time.Since(startTime)); pause > 0 {
			time.AfterFunc(pause, func() { t.slots.Release(1) })
		} else {
			t.slots.Release(1)
		}
	}, nil
}

func (t *Throttle) computePause(taskDuration time.Duration) time.Duration {
	slowdown := max(t.idleSlowdown, math.Pow(fullSlowdown, float64(t.contention.MeasureContention())))
	return min(time.Duration((slowdown-1)*float64(taskDuration)), maxPause)
}
