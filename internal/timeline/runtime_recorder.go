package timeline

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	maxRounds = 16384
	maxEvents = 4096
	// minEventInterval separates two records of one event, so that a burst does not evict the others.
	minEventInterval = 100 * time.Millisecond
)

// RuntimeRecorder holds one node's records of one runtime. It is safe for concurrent use.
type RuntimeRecorder struct {
	durations *prometheus.HistogramVec

	mutex  sync.Mutex
	rounds ring[Round]
	events ring[Event]
	// eventTimes holds the time of each name's latest record. The names are constants, which bounds it.
	eventTimes map[string]time.Time
}

// NewRuntimeRecorder registers the histogram of the stages with metrics, unless that is nil.
func NewRuntimeRecorder(metrics prometheus.Registerer) *RuntimeRecorder {
	return &RuntimeRecorder{
		durations: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name:    "maren_round_stage_duration_seconds",
			Help:    "Time of each stage from admission to answer, per round with transactions that this node proposed.",
			Buckets: prometheus.ExponentialBuckets(0.001, 1.5, 22),
		}, []string{"stage"}),
		rounds:     ring[Round]{capacity: maxRounds},
		events:     ring[Event]{capacity: maxEvents},
		eventTimes: map[string]time.Time{},
	}
}

// RecordRound adds the next finalized round.
func (r *RuntimeRecorder) RecordRound(round Round) {
	if round.hasProposerStages() {
		for _, measured := range round.listSpans(round.MeanAdmittedAt) {
			r.observeSpan(measured)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rounds.addItem(round)
}

// RecordAnswers notes that the node has queued all of its answers from a recorded round.
func (r *RuntimeRecorder) RecordAnswers(now time.Time, number uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latest := r.rounds.findRecent(0)
	if latest == nil {
		return
	}
	round := r.rounds.findRecent(latest.Number - number)
	if round == nil || round.Number != number {
		return
	}
	round.AnsweredAt = NewTimestamp(now)
	if round.hasProposerStages() {
		r.observeSpan(span{StageBlockToAnswer, measureInterval(round.FinalizedAt, round.AnsweredAt)})
	}
}

func (r *Round) hasProposerStages() bool { return r.IsProposer && r.TransactionCount > 0 }

func (r *RuntimeRecorder) observeSpan(measured span) {
	r.durations.WithLabelValues(string(measured.stage)).Observe(measured.duration.Seconds())
}

// RecordEvent adds an event, unless it has recorded one of that name within minEventInterval.
func (r *RuntimeRecorder) RecordEvent(now time.Time, name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.eventTimes[name]) >= minEventInterval {
		r.eventTimes[name] = now
		r.events.addItem(Event{Name: name, Time: NewTimestamp(now)})
	}
}

// TakeSnapshot copies the records.
func (r *RuntimeRecorder) TakeSnapshot() RuntimeSnapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return RuntimeSnapshot{Rounds: r.rounds.listItems(), Events: r.events.listItems()}
}
