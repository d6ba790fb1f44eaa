package state

import (
	"context"
	"time"
)

// A commit frees its part of the queue only when it ends. Rounds that filled the queue at full speed would then stop
// for the rest of the commit, which is seconds if that cleans. The last part of the queue therefore fills ever more slowly.
const (
	// These are backlogs in percent of a commit's limits.
	pacedPercent, maxBacklogPercent = 100 * (maxQueuedCommits - 1), 100 * maxQueuedCommits
	// Half of the paced part is available after pacingHalfTime, two thirds after twice that time, and so on.
	pacingHalfTime = 2 * time.Second
)

// pacing starts when new work first finds a backlog of at least pacedPercent.
type pacing struct {
	startTime    time.Time
	startPercent int
}

// computeDelay returns the time until a backlog below maxBacklogPercent admits new work.
func (p *pacing) computeDelay(backlogPercent int) time.Duration {
	usedPercent, freePercent := backlogPercent-p.startPercent, maxBacklogPercent-backlogPercent
	return time.Until(p.startTime.Add(pacingHalfTime * time.Duration(usedPercent) / time.Duration(freePercent)))
}

func (q *roundQueue) waitForCapacity(ctx context.Context) error {
	for {
		advanced, delayed := q.getCapacitySignals()
		if advanced == nil {
			return nil
		}
		select {
		case <-advanced:
		case <-delayed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// getCapacitySignals returns nil channels if the queue has capacity. Otherwise either one signals that this may have changed.
func (q *roundQueue) getCapacitySignals() (advanced <-chan struct{}, delayed <-chan time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if percent := q.measureCommit(q.queued); q.queued.roundCount-q.synced.roundCount < maxUnsyncedRounds && percent < maxBacklogPercent {
		if percent < pacedPercent {
			return nil, nil
		}
		if q.pacing == nil {
			q.pacing = &pacing{startTime: time.Now(), startPercent: percent}
		}
		delay := q.pacing.computeDelay(percent)
		if delay <= 0 {
			return nil, nil
		}
		delayed = time.After(delay)
	}
	if q.advanced == nil {
		q.advanced = make(chan struct{})
	}
	return q.advanced, delayed
}
