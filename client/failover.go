package client

import (
	"errors"
	"time"
)

// A forwarding check needs a known proposer, and tells nothing about the proposer itself.
// So a Client also leaves a host without any evidence, once more transactions are overdue there than its budget
// can hedge. If the whole runtime has stalled, that repeats the transactions of one hedge delay in vain.
// See journal/faulty-proposer-at-a-handover.md.

// failoverInterval is the least time between two such demotions in a runtime.
const failoverInterval = 5 * time.Second

var errHedgesExhausted = errors.New("more transactions are overdue than the budget can hedge")

type failoverState struct {
	lastTime time.Time
	// awaitsReceipt limits a stall of any length to one failover.
	awaitsReceipt bool
}

// takeFailover reports false under a backlog, where the repeated transactions would be many and no host is faster.
// Nor would another host help if the proposer is silent, which a running check may show. A host can prolong
// every check, so awaitsCheck is set only at a request's first hedge.
func (r *route) takeFailover(now time.Time, awaitsCheck bool) (isTaken bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usualLatency := r.kinds[submitKind].latency.Mean
	hasBacklog := usualLatency == 0 || usualLatency >= slowReceiptLatency || now.Before(r.saturationEnd) || r.backlog.isHolding(now)
	proposer := r.findHost(r.proposer)
	mayLackProposer := awaitsCheck && r.isCheckRunning() || proposer != nil && proposer.link.getResponseTime().Before(proposer.silenceTime)
	if hasBacklog || mayLackProposer || r.failover.awaitsReceipt || now.Sub(r.failover.lastTime) < failoverInterval {
		return false
	}
	r.failover = failoverState{lastTime: now, awaitsReceipt: true}
	return true
}
