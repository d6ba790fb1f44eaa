package state

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Rounds of 2% of a commit arrive every 10 ms, and the disk commits 100% in 2 s. So the disk is the bottleneck.
func TestSaturatedDiskSlowsRoundsInsteadOfStoppingThem(t *testing.T) {
	const roundPercent, roundInterval, commitTimePerPercent = 2, 10 * time.Millisecond, 20 * time.Millisecond
	const duration = time.Minute
	synctest.Test(t, func(t *testing.T) {
		// A byte of pages is one percent.
		q := &roundQueue{commitPageBytes: 100}
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		go func() {
			for ctx.Err() == nil {
				next, delay := q.getBacklog(), roundInterval
				if next.commitPercent >= 100 {
					delay = time.Duration(next.commitPercent) * commitTimePerPercent
				}
				select {
				case <-time.After(delay):
				case <-ctx.Done():
				}
				if next.commitPercent >= 100 {
					q.advanceStage(&q.committed, next.end)
				}
			}
		}()

		var longestWait time.Duration
		for startTime := time.Now(); q.waitForCapacity(ctx) == nil && ctx.Err() == nil; startTime = time.Now() {
			longestWait = max(longestWait, time.Since(startTime))
			time.Sleep(roundInterval)
			q.mutex.Lock()
			q.queued.roundCount++
			q.queued.pageBytes += roundPercent
			q.logged, q.synced = q.queued, q.queued
			q.mutex.Unlock()
			require.LessOrEqual(t, q.getBacklog().commitPercent, maxBacklogPercent)
		}
		require.Less(t, longestWait, 500*time.Millisecond)
		require.GreaterOrEqual(t, q.queued.pageBytes, int(duration/commitTimePerPercent), "the disk was idle")
	})
}
