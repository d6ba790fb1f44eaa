package report

import (
	"fmt"
	"slices"
)

// Reconnection summarizes the time after new clients have replaced all others.
type Reconnection struct {
	StartSeconds int `json:"start_s"`
	// Baseline is the median, over the earlier seconds, of the worst runtime's p99.
	Baseline Latency `json:"baseline_ms"`
	// WorstP99 is the highest p99 of any runtime in any later second.
	WorstP99 Latency `json:"worst_p99_ms"`
	// Recovery is the time until latency is normal. It is Infinite if that is not within the run, or Baseline is.
	Recovery Latency `json:"recovery_ms"`
}

// addReconnection returns the earlier of known, which may be nil, and one at startSeconds.
func addReconnection(known *Reconnection, startSeconds int) *Reconnection {
	if known != nil && known.StartSeconds <= startSeconds {
		return known
	}
	return &Reconnection{StartSeconds: startSeconds}
}

func (r *Reconnection) computeFigures(intervals []Interval) {
	var before, after []Latency
	for index, interval := range intervals {
		switch {
		case interval.Count == 0:
			// Such as the seconds after the timed phase, in which a backlog drains.
		case index < r.StartSeconds:
			before = append(before, interval.WorstP99)
		default:
			after = append(extendSlice(after, index-r.StartSeconds), interval.WorstP99)
			r.WorstP99 = max(r.WorstP99, interval.WorstP99)
		}
	}
	r.Baseline, r.Recovery = Infinite, Infinite
	if len(before) > 0 {
		slices.Sort(before)
		r.Baseline = before[len(before)/2]
	}
	if r.Baseline != Infinite {
		r.Recovery = findRecovery(after, normalFactor*r.Baseline)
	}
}

// String returns the figures in one line.
func (r *Reconnection) String() string {
	text := fmt.Sprintf("reconnection at %d s: a second's worst p99 %s ms before, at most %s ms after", r.StartSeconds, r.Baseline, r.WorstP99)
	if r.Recovery == Infinite {
		return text + ", not normal within the run"
	}
	return fmt.Sprintf("%s, normal after %d s", text, r.Recovery/1e6)
}
