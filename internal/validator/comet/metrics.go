package comet

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// stepTimer divides all of a validator's time among the steps of consensus.
type stepTimer struct {
	durations *prometheus.HistogramVec
	startTime atomic.Pointer[time.Time]
}

func newStepTimer(metrics prometheus.Registerer) *stepTimer {
	return &stepTimer{durations: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "maren_consensus_step_duration_seconds",
		Help:    "The time until a checked proposal, a quorum of prevotes or an applied commit, and to record and sign a vote.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
	}, []string{"step"})}
}

// endStep also starts the next step.
func (t *stepTimer) endStep(name string) {
	now := time.Now()
	if startTime := t.startTime.Swap(&now); startTime != nil {
		t.durations.WithLabelValues(name).Observe(now.Sub(*startTime).Seconds())
	}
}
