package client

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// This file orders a runtime's hosts. It performs no I/O and reads no clock.

const (
	// Hosts whose round trips differ by at most nearRoundTrip count as equally near.
	nearRoundTrip = 5 * time.Millisecond
	// A host whose round trip exceeds its region's by at most regionTolerance counts as equally near, since
	// a busy machine delays a whole measurement by that much.
	regionTolerance = 20 * time.Millisecond
	// measurementLifetime is the time after which the best host is measured again, and, unless it is near, every region.
	measurementLifetime = 10 * time.Minute
	// retrialDelay is the time after which an unreachable host, or one with slow reads, is tried again.
	retrialDelay = time.Minute
	// maxConnectDelay is how long a measurement may run before the next host is measured too.
	maxConnectDelay = time.Second
	// maxReadWork is the time beyond the round trip within which a host's reads count as fast. It covers
	// the attestations from other regions.
	maxReadWork = 75 * time.Millisecond
)

// hostRole is a host's part in the current epoch, in the order of preference among equally near hosts.
type hostRole int

const (
	// A primary or backup has each round before it is finalized.
	roleMember hostRole = iota
	// The proposer is the busiest host, and its pool is lost if it fails.
	roleProposer
	// A follower has to apply each round at once only while it has clients.
	roleFollower
)

// roleCost separates consecutive roles. All of them together weigh less than nearRoundTrip.
const roleCost = time.Millisecond

// candidate is a host, with the facts that rank it.
type candidate struct {
	*host
	linkStatus
	role hostRole
	// distance is the round trip in excess of the nearest host's, or 0 for a near host.
	distance time.Duration
	// isNear means that the round trip to the host or its region is measured, and at most nearRoundTrip.
	isNear bool
	// skipsForwarding makes a proposer the first choice for transactions.
	skipsForwarding bool
	// isAvoided ranks a crowded host after those of other regions.
	isAvoided bool
}

// preferLocalProposer applies to a busy Client whose hosts are all in its own site. Forwarding would there
// gain no time for any transaction, and double the work of admitting each.
func preferLocalProposer(candidates []candidate) {
	if slices.ContainsFunc(candidates, func(c candidate) bool { return c.distance > 0 }) {
		return
	}
	for index, c := range candidates {
		candidates[index].skipsForwarding = c.role == roleProposer && c.roundTrip > 0
	}
}

// estimateDistances takes an unmeasured host to be as near as the nearest one of its region, and an
// unmeasured region to be as near as any. Such a host is thereby tried if its role is better. It returns
// the nearest host's round trip, or 0 unless a second region shows that the Client itself is that distant.
func estimateDistances(candidates []candidate) (minRoundTrip time.Duration) {
	byRegion := map[string]time.Duration{}
	nearest := time.Duration(math.MaxInt64)
	for _, c := range candidates {
		if c.roundTrip > 0 {
			byRegion[c.region] = min(cmp.Or(byRegion[c.region], c.roundTrip), c.roundTrip)
			nearest = min(nearest, c.roundTrip)
		}
	}
	for index, c := range candidates {
		roundTrip := cmp.Or(byRegion[c.region], nearest)
		if c.roundTrip-roundTrip > regionTolerance {
			roundTrip = c.roundTrip
		}
		candidates[index].isNear = byRegion[c.region] > 0 && roundTrip <= nearRoundTrip
		if excess := roundTrip - nearest; excess > nearRoundTrip {
			candidates[index].distance = excess
		}
	}
	if len(byRegion) < 2 {
		return 0
	}
	return nearest
}

// computeCost estimates how much later than the best possible host this one answers.
func (c candidate) computeCost(now time.Time, kind requestKind) time.Duration {
	cost := c.distance + time.Duration(c.role)*roleCost
	if c.isAvoided {
		cost += crowdingCost
	}
	switch {
	case kind == submitKind && c.skipsForwarding:
		return -roleCost
	case kind == submitKind && c.role != roleProposer:
		// The detour through a distant host adds about half a round trip.
		cost += c.distance / 2
	case kind == readKind && now.Sub(c.readTime) < retrialDelay:
		cost += max(0, c.readLatency.Mean-c.roundTrip-c.getMaxReadWork())
	}
	return cost
}

func (c candidate) getMaxReadWork() time.Duration {
	if c.isClientOccasional {
		return maxOccasionalReadWork
	}
	return maxReadWork
}

// sortByCost keeps the order of equal candidates, but puts connected ones first, and those passed over last.
func sortByCost(now time.Time, kind requestKind, candidates []candidate) {
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.computeCost(now, kind), b.computeCost(now, kind)), compareConnections(a, b),
			a.passOverTime.Compare(b.passOverTime))
	})
}

func compareConnections(a, b candidate) int {
	switch {
	case a.isConnected == b.isConnected:
		return 0
	case a.isConnected:
		return -1
	}
	return 1
}

// sortForRequests turns the order of sortByCost into that in which requests try the hosts. The best
// connected host comes first, so that no request waits for a handshake, or for a host that is down.
// Demoted hosts come last, the oldest failure first.
func sortForRequests(kind requestKind, candidates []candidate) {
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return a.health[kind].demotionTime.Compare(b.health[kind].demotionTime)
	})
	index := slices.IndexFunc(candidates, func(c candidate) bool { return c.isConnected && !c.isDemoted(kind) })
	if index > 0 {
		connected := candidates[index]
		copy(candidates[1:], candidates[:index])
		candidates[0] = connected
	}
}

// isNearMember reports whether the host is one of those over which a busy Client spreads its transactions.
func (c candidate) isNearMember() bool { return c.distance == 0 && c.role == roleMember }

func (c candidate) isUnreachable(now time.Time) bool {
	age := now.Sub(c.startTime)
	return !c.isComplete && age >= maxConnectDelay && age < retrialDelay
}

// isStandby reports whether a Client with requestCount unanswered requests at one host may soon need this one.
func (c candidate) isStandby(kind requestKind, requestCount int64) bool {
	if c.role == roleProposer {
		return kind == submitKind && requestCount >= standbyRequestCount
	}
	return c.isNearMember() && requestCount >= spreadRequestCount/2
}

// selectMeasurements returns the hosts to connect to and measure: the best ones, and, unless one of them
// is near, one in each other region. candidates are in the order of sortByCost.
func selectMeasurements(now time.Time, kind requestKind, candidates []candidate, requestCount int64) (selected []*host) {
	coveredRegions := map[string]bool{}
	hasNearHost := false
	for _, c := range candidates {
		if age := now.Sub(c.startTime); age < maxConnectDelay || c.isComplete && age < measurementLifetime {
			coveredRegions[c.region] = true
		}
		hasNearHost = hasNearHost || c.roundTrip > 0 && c.roundTrip <= nearRoundTrip
	}
	isBest := true
	for _, c := range candidates {
		if c.isDemoted(kind) || c.isUnreachable(now) {
			continue
		}
		age := now.Sub(c.startTime)
		isNeeded := isBest || c.isStandby(kind, requestCount)
		isOutdated := age >= measurementLifetime || !c.isConnected && age >= maxConnectDelay
		if isNeeded && isOutdated || !hasNearHost && !coveredRegions[c.region] {
			selected = append(selected, c.host)
			coveredRegions[c.region] = true
		}
		isBest = false
	}
	return selected
}
