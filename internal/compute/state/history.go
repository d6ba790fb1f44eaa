package state

import (
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
)

// historyAlertInterval is the time between the log records of a condition of the history.
const historyAlertInterval = time.Hour

// History describes what a replica held after its latest pruning.
type History struct {
	roundlog.History
	// ShareBytes is the size from which the oldest rounds are deleted within the retention, unless the replica is an archive.
	ShareBytes uint64
	// CutCount counts the prunings that have done that since Open.
	CutCount uint64
	// ErasureDelay is the time since the deadline of the oldest data that is still in a file.
	ErasureDelay time.Duration
}

// GetHistory does not block.
func (s *Storage) GetHistory() History {
	if history := s.history.Load(); history != nil {
		return *history
	}
	return History{ShareBytes: math.MaxUint64}
}

type historyAlerts struct{ lowSpace, cut, overdue rate.Sometimes }

func newHistoryAlerts() historyAlerts {
	return historyAlerts{
		lowSpace: rate.Sometimes{Interval: historyAlertInterval}, cut: rate.Sometimes{Interval: historyAlertInterval},
		overdue: rate.Sometimes{Interval: historyAlertInterval},
	}
}

// publishHistory requires the mutex of pruning.
func (s *Storage) publishHistory(retention *Retention, isCut bool) (err error) {
	history := &History{CutCount: s.GetHistory().CutCount}
	if isCut {
		history.CutCount++
	}
	if history.History, err = s.Log.MeasureHistory(); err != nil {
		return err
	}
	if history.ShareBytes, err = s.measureShareBytes(history.SizeBytes); err != nil {
		return err
	}
	history.ErasureDelay = s.measureErasureDelay(retention)
	s.history.Store(history)

	alerts, logger := &s.pruning.alerts, s.config.Logger
	if isCut {
		alerts.cut.Do(func() {
			logger.Error("history is shorter than the retention, for lack of disk space",
				"oldest_time", time.UnixMilli(history.OldestUnixMs).UTC(), "history_bytes", history.SizeBytes, "retention", retention.Duration)
		})
	} else if history.SizeBytes > history.ShareBytes/2 {
		alerts.lowSpace.Do(func() {
			logger.Warn("history takes over half of its disk share", "history_bytes", history.SizeBytes, "share_bytes", history.ShareBytes)
		})
	}
	if deadline := retention.getDeadline(); history.ErasureDelay > computeMaxErasureDelay(deadline) {
		alerts.overdue.Do(func() { logger.Error("erasure is overdue", "delay", history.ErasureDelay, "retention", deadline) })
	}
	return nil
}

// measureErasureDelay uses the local clock, since block time stands still in an outage.
func (s *Storage) measureErasureDelay(retention *Retention) time.Duration {
	deadline := retention.getDeadline()
	if deadline == 0 {
		return 0
	}
	endRound := uint64(math.MaxUint64)
	if retention.IsRetired {
		endRound = s.State.GetDurableNumber()
	}
	oldestUnixMs := min(s.Log.FindOldestStoredTime(endRound), s.oldestFileUnixMs.Load(), time.Now().UnixMilli())
	return max(0, time.Since(time.UnixMilli(oldestUnixMs))-deadline)
}
