package client

import (
	"sync"
	"time"
)

// requestKind groups requests with similar latency.
type requestKind int

const (
	submitKind requestKind = iota
	readKind
	// pollKind is a request for a round that may not exist yet, which a node holds for a second.
	pollKind
	requestKindCount
)

// The upper bounds limit the stall from one unresponsive node. That of transactions exceeds the usual
// latency of a loaded network, where hedging every request would add to the load.
var hedgeDelayBounds = [requestKindCount]struct{ lower, initial, upper time.Duration }{
	submitKind: {200 * time.Millisecond, 500 * time.Millisecond, 900 * time.Millisecond},
	readKind:   {50 * time.Millisecond, 250 * time.Millisecond, 250 * time.Millisecond},
	pollKind:   {1250 * time.Millisecond, 1250 * time.Millisecond, 1250 * time.Millisecond},
}

// latencyEstimate is the estimator of TCP's retransmission timer (RFC 6298). It is zero without samples.
type latencyEstimate struct {
	mean, deviation time.Duration
}

func (e *latencyEstimate) addSample(latency time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = latency, latency/2
		return
	}
	e.deviation += ((latency - e.mean).Abs() - e.deviation) / 4
	e.mean += (latency - e.mean) / 8
}

func (e *latencyEstimate) computeHedgeDelay(kind requestKind) time.Duration {
	bounds := hedgeDelayBounds[kind]
	if e.mean == 0 {
		return bounds.initial
	}
	return min(max(e.mean+max(4*e.deviation, e.mean/2), bounds.lower), bounds.upper)
}

// A token pays for one hedge, or for one retry after an overload refusal.
const (
	maxTokens        = 64
	tokensPerSecond  = 20
	tokensPerSuccess = 0.05
	// A retry that succeeds after an overload pays for two more, so a backlog drains exponentially.
	tokensPerRecovery = 2
)

// retryBudget bounds the load that a client adds to a runtime which is slow as a whole.
// The zero value is full.
type retryBudget struct {
	mutex      sync.Mutex
	tokens     float64
	refillTime time.Time
}

func (b *retryBudget) takeToken(now time.Time) (taken bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.After(b.refillTime) {
		b.addCapped(now.Sub(b.refillTime).Seconds() * tokensPerSecond)
		b.refillTime = now
	}
	if b.tokens < 1 {
		return false
	}
	b.tokens--
	return true
}

func (b *retryBudget) recordSuccess(afterOverload bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if afterOverload {
		// The backlog's timers fire seconds apart, so its tokens may exceed maxTokens.
		b.tokens = min(b.tokens+tokensPerRecovery, maxTokens*maxTokens)
	}
	b.addCapped(tokensPerSuccess)
}

func (b *retryBudget) addCapped(tokens float64) {
	b.tokens = max(b.tokens, min(b.tokens+tokens, maxTokens))
}
