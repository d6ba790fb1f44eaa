package attestation

import (
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/estimate"
)

const (
	// A hedge asks many more seats, so its delay is twice the typical answer time, within these bounds.
	minHedgeDelay = 50 * time.Millisecond
	maxHedgeDelay = reserveDelay / 2

	demotionLifetime = 30 * time.Second
	// Under the margin quorum each demoted seat costs a further one in every read, and a reserve seat must become eager
	// to attest. So an answer ends a demotion, unless more than maxLateShare of the latest ones were late or invalid.
	maxLateShare    = 0.25
	lateShareWeight = 1.0 / 8
)

// answerTimer estimates how long half a quorum takes to attest, which the faulty seats alone cannot prolong.
// It is safe for concurrent use.
type answerTimer struct {
	contention *cpuload.ContentionMeter

	mutex    sync.Mutex
	estimate estimate.Duration
}

func (t *answerTimer) addSample(duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.estimate.AddSample(duration)
}

func (t *answerTimer) getMean() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.estimate.Mean
}

func (t *answerTimer) getHedgeDelay() time.Duration {
	return t.extendDelay(min(max(2*t.getMean(), minHedgeDelay), maxHedgeDelay))
}

// extendDelay doubles a wait for seats on a full machine. Every seat is late at times there, and each further one
// would have to apply the rounds at once and to index them.
func (t *answerTimer) extendDelay(delay time.Duration) time.Duration {
	return t.contention.MeasureContention().Interpolate(delay, 2*delay)
}

// link leads to one node. It is safe for concurrent use.
type link struct {
	smallReads, largeReads, bulkReads, polls, fetchingReads batcher

	mutex sync.Mutex
	// missedAt is the start of the latest read whose quorum formed without the node, although it was asked.
	missedAt time.Time
	// answeredAt is the send time of the latest request that the node has attested.
	answeredAt time.Time
	lateShare  float64
}

func (l *link) recordMissedQuorum(startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if startTime.After(l.missedAt) {
		l.missedAt = startTime
	}
}

// recordRequest takes the end of a request for at least one attestation.
func (l *link) recordRequest(sendTime time.Time, hasAttested, isLate bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if hasAttested && sendTime.After(l.answeredAt) {
		l.answeredAt = sendTime
	}
	l.lateShare *= 1 - lateShareWeight
	if isLate || !hasAttested {
		l.lateShare += lateShareWeight
	}
}

// findDemotion returns the start of the node's demotion, if it has one.
func (l *link) findDemotion(now time.Time) (startTime time.Time, isDemoted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasRecovered := !l.answeredAt.Before(l.missedAt) && l.lateShare <= maxLateShare
	return l.missedAt, now.Sub(l.missedAt) < demotionLifetime && !hasRecovered
}
