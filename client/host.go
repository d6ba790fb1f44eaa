package client

import (
	"cmp"
	"time"
)

// A host that has not forwarded a transaction still answers a probe correctly, so only time restores it.
// Its exclusion doubles if it fails again soon.
const (
	minExclusion = 30 * time.Second
	maxExclusion = time.Hour
)

// A host that was silent for catchUpTime has to catch up, which takes all of its cores. It gets requests again only once
// it has given timely answers that far apart.
const catchUpTime = 5 * time.Second

// host is one node's record in one runtime.
type host struct {
	name, operator, region string
	link                   *link

	// The mutex of the route guards the remaining fields. seatRole is never roleProposer.
	seatRole    hostRole
	readLatency latencyEstimate
	receipts    receiptCounter
	readTime    time.Time
	// passOverTime is when an occasional Client last hedged a transaction that only this host had.
	passOverTime time.Time
	// silenceTime is when a liveness check last found the host silent.
	silenceTime time.Time
	// A host that answers reads may still drop transactions, so each kind has its own record.
	health [requestKindCount]hostHealth
	// excusedSince is the start of the oldest request that excuseDelay has seen since the last answer, or zero.
	excusedSince [requestKindCount]time.Time
	// These describe the latest exclusion, and are zero without one.
	exclusionStart time.Time
	exclusion      time.Duration
}

type hostHealth struct {
	// demotionTime is zero unless the host's latest result was a failure.
	demotionTime time.Time
	// exclusionEnd is set if the demotion ends at that time, and not with a valid answer.
	exclusionEnd time.Time
	// outageStart is set if the host was found silent during this demotion, and returnTime at its first timely answer since.
	outageStart, returnTime time.Time
	// demoted is closed while demotionTime is set.
	demoted chan struct{}
}

func newHost(name, operator string) *host {
	h := &host{name: name, operator: operator}
	for kind := range requestKindCount {
		h.restore(kind)
	}
	return h
}

func (h *host) isDemoted(kind requestKind) bool { return !h.health[kind].demotionTime.IsZero() }

func (h *host) isExcluded(kind requestKind) bool { return !h.health[kind].exclusionEnd.IsZero() }

func (h *host) restore(kind requestKind) { h.health[kind] = hostHealth{demoted: make(chan struct{})} }

func (h *host) demote(now time.Time, kind requestKind) {
	if !h.isDemoted(kind) {
		close(h.health[kind].demoted)
	}
	h.health[kind].demotionTime = now
}

// recordOutage requires a demoted host.
func (h *host) recordOutage(now time.Time, kind requestKind) {
	health := &h.health[kind]
	health.outageStart = cmp.Or(health.outageStart, now)
	health.returnTime = time.Time{}
}

// recordReturn takes a timely answer of a demoted host.
func (h *host) recordReturn(now time.Time, kind requestKind) (hasRecovered bool) {
	health := &h.health[kind]
	health.returnTime = cmp.Or(health.returnTime, now)
	return health.outageStart.IsZero() || health.returnTime.Sub(health.outageStart) < catchUpTime || now.Sub(health.returnTime) >= catchUpTime
}

// startExclusion requires a host that is demoted for transactions.
func (h *host) startExclusion(now time.Time) {
	if now.Sub(h.exclusionStart) > 2*h.exclusion {
		h.exclusion = 0
	}
	h.exclusionStart = now
	h.exclusion = min(max(2*h.exclusion, minExclusion), maxExclusion)
	h.health[submitKind].exclusionEnd = now.Add(h.exclusion)
}

func (h *host) recordRead(now time.Time, latency time.Duration) {
	if now.Sub(h.readTime) >= retrialDelay {
		h.readLatency = latencyEstimate{}
	}
	h.readLatency.StartOrAddSample(latency)
	h.readTime = now
}
