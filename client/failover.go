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
func (r *route) takeFailover(now time.Time) (isTaken bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usualLatency := r.kinds[submitKind].latency.Mean
	hasBacklog := usualLatency == 0 || usualLatency >= slowReceiptLatency || now.Before(r.saturationEnd)
	if hasBacklog || r.failover.awaitsReceipt || now.Sub(r.failover.lastTime) < failoverInterval {
		return false
	}
	r.failover = failoverState{lastTime: now, awaitsReceipt: true}
	return true
}
