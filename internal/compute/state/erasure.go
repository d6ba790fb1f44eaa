package state

import (
	"math"
	"time"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
)

// The steps of erasure take these parts of the deadline.
const (
	// A state file is rewritten about a quarter of the deadline before it expires.
	rewriteLeadDivisor = 4
	// Files that expire together, as after a sync, are rewritten over an eighth of the deadline.
	rewritePassDivisor = 8
	// maxOverduePassTime replaces that for files that have expired, as after an outage or the first vote.
	maxOverduePassTime = time.Hour
	tickDivisor        = 8
	// The segment at the start of the retention is copied without its expired rounds this many times per deadline.
	segmentRewriteDivisor = 4
	// rewritePauseFactor keeps the rewriting below a quarter of the time, however short the deadline is.
	rewritePauseFactor = 3
)

// computePruningInterval keeps pruning and commits well within a short deadline.
func computePruningInterval(deadline time.Duration) time.Duration {
	if deadline == 0 {
		return pruningInterval
	}
	return min(pruningInterval, deadline/tickDivisor)
}

// computeMaxErasureDelay bounds the time from a deadline to the erasure on a healthy replica.
func computeMaxErasureDelay(deadline time.Duration) time.Duration {
	return min(2*roundlog.MaxRewriteInterval, 2*deadline)
}

// limitStateFileTimes precedes a commit. The rows that it deletes expire with its first round, however late a lagging
// replica or a restore has written their files.
func (s *Storage) limitStateFileTimes(firstRound uint64) error {
	header, _, err := s.Log.GetProof(firstRound)
	if err == nil {
		s.State.LimitFileTimes(time.UnixMilli(header.Input.TimeUnixMs))
	}
	return roundlog.IgnoreNotFound(err)
}

// rewriteStateUntilClosed erases deleted and overwritten rows. It loses no live row, so it can trust the local clock.
func (s *Storage) rewriteStateUntilClosed() error {
	// The hosts of a runtime have files of the same age, and must not all rewrite them at once.
	leadShare := float64(addJitter(100)) / 100 / rewriteLeadDivisor
	for pause := time.Duration(0); ; {
		select {
		case <-s.closing:
			return nil
		case <-s.hasNewDeadline:
		case <-time.After(pause):
		}
		deadline := s.GetErasureDeadline()
		pause = computePruningInterval(deadline)
		if deadline == 0 {
			pause = math.MaxInt64
			continue
		}
		startTime, totalBytes := time.Now(), s.State.GetDiskUsage().TotalBytes
		maxAge := deadline - time.Duration(leadShare*float64(deadline))
		retiredBytes, oldestTime, err := s.State.RewriteOldestFile(startTime.Add(-maxAge))
		if err != nil {
			return err
		}
		s.oldestFileUnixMs.Store(oldestTime.UnixMilli())
		if retiredBytes > 0 {
			share := float64(retiredBytes) / float64(max(totalBytes, retiredBytes))
			passTime := deadline / rewritePassDivisor
			if time.Since(oldestTime) > deadline {
				passTime = min(passTime, maxOverduePassTime)
			}
			pause = max(time.Duration(share*float64(passTime)), rewritePauseFactor*time.Since(startTime))
		}
	}
}
