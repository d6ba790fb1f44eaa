package client

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A network may have tens of thousands of occasional clients, and a stall reaches all of them at once. Budgets for
// each client bound nothing then, and neither does the number of unanswered requests, which the stall itself raises.
// So such a Client is recognized by its rate, and adds almost no connections or requests. See journal/many-clients.md.

const (
	// A Client is occasional below maxOccasionalRate calls per second, averaged over callRatePeriod.
	maxOccasionalRate = 20
	callRatePeriod    = 5 * time.Second
	// These replace livenessCheckInterval and probeInterval.
	occasionalCheckInterval = time.Second
	occasionalProbeInterval = catchUpTime
	// minHedgeGap separates two hedges of one kind in a runtime. It is added again for each hedge since the last answer.
	minHedgeGap = time.Second
	// While receipts are usually slow, a transaction is hedged only after twice that latency, but at most maxHedgeWait. A
	// transaction that has had no turn by then may start a failover.
	maxHedgeWait = 4 * time.Second
	// After suspiciousHedgeCount hedges without an unhedged receipt between them, the next one goes to the proposer.
	// Unless that demotes the host, a further excusedHedgeCount do not.
	suspiciousHedgeCount = 2
	excusedHedgeCount    = 8
	// A session ends after replacedSessionTimeout without an answer, if new requests go to another host.
	replacedSessionTimeout = 3 * time.Second
	// A Client measures up to measurementBurst hosts at once, and then one in each measurementInterval. On a busy
	// machine all measurements are slow, and each would start the next.
	measurementBurst    = 4
	measurementInterval = 3 * time.Second
	// maxOccasionalReadWork replaces maxReadWork. In a peak the reads of every host are slower than that, and each client
	// would connect to one host after another.
	maxOccasionalReadWork = 500 * time.Millisecond
	// crowdingCost exceeds the round trip between sites.
	crowdingCost = 100 * time.Millisecond
	// maxAvoidedHosts bounds the handshakes of a Client while all hosts are crowded.
	maxAvoidedHosts = 3
)

// callRate counts calls with exponential decay. It changes only with a call, so a busy Client whose callers all wait
// stays busy. It is safe for concurrent use.
type callRate struct {
	isFrequent atomic.Bool

	mutex      sync.Mutex
	count      float64
	updateTime time.Time
}

func (r *callRate) recordCall(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.After(r.updateTime) {
		r.count *= math.Exp(-now.Sub(r.updateTime).Seconds() / callRatePeriod.Seconds())
		r.updateTime = now
	}
	r.count++
	r.isFrequent.Store(r.count >= maxOccasionalRate*callRatePeriod.Seconds())
}

func (r *callRate) isOccasional() bool { return !r.isFrequent.Load() }

// isOccasional takes any of the route's hosts.
func (r *route) isOccasional(h *host) bool { return r.links.getLinkStatus(h.link).isClientOccasional }

func (r *route) isProcessLate(h *host) bool { return r.links.getLinkStatus(h.link).isProcessLate }

// excuseDelay reports whether a late process may be why h has not answered a request since startTime. The excuse ends
// maxLateProcessWait after the first of consecutive such requests, whose callers may each give up sooner.
func (r *route) excuseDelay(now time.Time, kind requestKind, h *host, startTime time.Time) (isExcused bool) {
	if !r.isProcessLate(h) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if h.excusedSince[kind].IsZero() || startTime.Before(h.excusedSince[kind]) {
		h.excusedSince[kind] = startTime
	}
	return now.Sub(h.excusedSince[kind]) < maxLateProcessWait
}

// hedgeSchedule spaces the hedges of an occasional Client.
type hedgeSchedule struct {
	lastTime time.Time
	// unansweredCount counts the hedges since the last answer.
	unansweredCount int
	// answeredCount counts the answers that have followed a hedge, since a request last needed none.
	answeredCount int
}

func (s *hedgeSchedule) takeHedge(now time.Time) (isTaken bool) {
	if now.Sub(s.lastTime) < time.Duration(max(s.unansweredCount, 1))*minHedgeGap {
		return false
	}
	s.lastTime = now
	s.unansweredCount++
	return true
}

// recordAnswer takes the time at which the answered attempt was written.
func (s *hedgeSchedule) recordAnswer(writeTime, now time.Time) {
	switch {
	case s.unansweredCount > 0 && s.answeredCount >= suspiciousHedgeCount:
		s.answeredCount = -excusedHedgeCount
	case s.unansweredCount > 0:
		s.answeredCount++
	case writeTime.After(s.lastTime) && now.Sub(writeTime) < minConnectingHedgeDelay:
		s.answeredCount = 0
	}
	s.unansweredCount = 0
}

// takeHedge reports whether a request that has waited for h since startTime may go to another host, and otherwise
// whether the Client may leave h for that reason.
func (r *route) takeHedge(now time.Time, kind requestKind, h *host, startTime time.Time) (isTaken, allowsFailover bool) {
	if !r.isOccasional(h) {
		return r.budget.takeToken(now), true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state, age := &r.kinds[kind], now.Sub(startTime)
	if kind == submitKind && state.latency.Mean >= slowReceiptLatency && age < min(2*state.latency.Mean, maxHedgeWait) {
		return false, false
	}
	return state.hedges.takeHedge(now), state.hedges.unansweredCount == 0 && age >= maxHedgeWait
}

// passOverHost makes an occasional Client prefer the host of a hedge to the slow one, if both cost the same. Another
// member's receipt does not show whether the first has withheld the transaction, but the change needs no connection.
func (r *route) passOverHost(now time.Time, slow, next *host) {
	if !r.isOccasional(slow) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slow.passOverTime = now
	if next.region == slow.region && next.seatRole == roleMember && next.name != r.proposer {
		// endReplacedSessions would otherwise close the new connection of a Client that pauses.
		r.kinds[submitKind].hostInUse = next
	}
	r.discardRankings()
}

// sparesProposer keeps the first hedge of a transaction from the proposer, to which all occasional clients would
// connect in a stall. It requires the mutex.
func (r *route) sparesProposer(open []*attempt) bool {
	return len(open) == 1 && r.isOccasional(open[0].host) && r.kinds[submitKind].hedges.answeredCount < suspiciousHedgeCount
}

// measurementBudget is full at first. The route's mutex guards it.
type measurementBudget struct{ limiter *rate.Limiter }

func (b *measurementBudget) takeMeasurement(now time.Time) (isTaken bool) {
	if b.limiter == nil {
		b.limiter = rate.NewLimiter(rate.Every(measurementInterval), measurementBurst)
	}
	return b.limiter.AllowN(now, 1)
}

// stopRedialing follows a failure. gRPC would repeat the handshake every second, also once the Client uses another host.
func (c *Client) stopRedialing(l *link) {
	if c.callRate.isOccasional() && !c.connections.IsReady(l.node) {
		c.disconnectIfUnused(l)
	}
}

// avoidCrowdedHosts spreads occasional clients over more hosts than the near members.
func avoidCrowdedHosts(candidates []candidate) {
	crowdedCount := 0
	for _, c := range candidates {
		if c.isCrowded {
			crowdedCount++
		}
	}
	for index, c := range candidates {
		candidates[index].isAvoided = c.isCrowded && c.isClientOccasional && crowdedCount <= maxAvoidedHosts
	}
}

// endReplacedSessions leaves an occasional Client one connection for each runtime after a hedge or an election.
func (c *Client) endReplacedSessions(now time.Time) {
	if !c.callRate.isOccasional() {
		return
	}
	isInUse, isBest := map[*link]bool{}, map[*link]bool{}
	for _, value := range c.routes.Range {
		r := value.(*route)
		r.mutex.Lock()
		for _, state := range r.kinds {
			if state.hostInUse != nil {
				isInUse[state.hostInUse.link] = true
			}
			if state.bestHost != nil {
				isBest[state.bestHost.link] = true
			}
		}
		r.mutex.Unlock()
	}
	for _, value := range c.links.Range {
		l := value.(*link)
		l.mutex.Lock()
		switch s, silence := l.session, now.Sub(l.responseTime); {
		case isInUse[l]:
		case s != nil && len(s.pending) == 0 && silence >= replacedSessionTimeout:
			s.end(errSessionIdle)
			c.connections.Disconnect(l.node)
		case s == nil && !isBest[l] && min(silence, now.Sub(l.measurement.startTime)) >= replacedSessionTimeout:
			// It has served a measurement or a ping.
			c.connections.Disconnect(l.node)
		}
		l.mutex.Unlock()
	}
}
