package client

import "time"

// A host that has not forwarded a transaction still answers a probe correctly, so only time restores it.
// Its exclusion doubles if it fails again soon.
const (
	minExclusion = 30 * time.Second
	maxExclusion = time.Hour
)

// host is one node's record in one runtime.
type host struct {
	name, operator, region string
	link                   *link

	// The mutex of the route guards the remaining fields. seatRole is never roleProposer.
	seatRole    hostRole
	readLatency latencyEstimate
	receipts    receiptCounter
	readTime    time.Time
	// silenceTime is when a liveness check last found the host silent.
	silenceTime time.Time
	// A host that answers reads may still drop transactions, so each kind has its own record.
	health [requestKindCount]hostHealth
	// These describe the latest exclusion, and are zero without one.
	exclusionStart time.Time
	exclusion      time.Duration
}

type hostHealth struct {
	// demotionTime is zero unless the host's latest result was a failure.
	demotionTime time.Time
	// exclusionEnd is set if the demotion ends at that time, and not with a valid answer.
	exclusionEnd time.Time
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
