package liveness

import "time"

const (
	// HeartbeatLateness is the silence after which a seat probes the sender's region.
	HeartbeatLateness = HeartbeatInterval * 3 / 2
	// A region has minProbeTimeout to answer, or twice the longer of its latest round trip and another region's.
	minProbeTimeout = 80 * time.Millisecond
	// minProbeInterval bounds the probes that one late or faulty node can cause.
	minProbeInterval = 200 * time.Millisecond
)

// RegionMonitor finds the regions from which no node answers. One silent node may only be paused, and gets
// SilenceTimeout. All nodes of a region are not paused at once, so that verdict can be quick. It requires a
// reply from a third region, since the node itself may be isolated, or every link slow.
//
// The zero value is ready for use. It holds one record for each region that it has probed.
type RegionMonitor struct {
	regions map[string]*regionRecord
}

type regionRecord struct {
	probedAt time.Time
	// isSilent is set from a probe until any message of the region.
	isSilent bool
	// lostAt is the deadline of that probe. It is zero unless isSilent is set and another region has replied.
	lostAt time.Time
	// isReplyAwaited is set until the region's first reply, which gives roundTrip.
	isReplyAwaited bool
	roundTrip      time.Duration
}

// StartProbe reports whether the caller should send a probe to the seats of a region, and to one of each other region.
func (m *RegionMonitor) StartProbe(now time.Time, region string) (isStarted bool) {
	if m.regions == nil {
		m.regions = map[string]*regionRecord{}
	}
	if m.regions[region] == nil {
		m.regions[region] = &regionRecord{}
	}
	record := m.regions[region]
	if now.Sub(record.probedAt) < minProbeInterval || now.Before(record.lostAt.Add(SuspicionLifetime)) {
		return false
	}
	*record = regionRecord{probedAt: now, isSilent: true, isReplyAwaited: true, roundTrip: record.roundTrip}
	return true
}

// HandleMessage takes any message from a node of the region.
func (m *RegionMonitor) HandleMessage(region string) {
	if record := m.regions[region]; record != nil {
		record.isSilent, record.lostAt = false, time.Time{}
	}
}

// HandleReply takes a reply to a probe, after HandleMessage. It ignores one that has waited for an outage.
func (m *RegionMonitor) HandleReply(now time.Time, region string) {
	for probed, record := range m.regions {
		switch elapsed := now.Sub(record.probedAt); {
		case elapsed >= SilenceTimeout:
		case probed == region && record.isReplyAwaited:
			record.isReplyAwaited, record.roundTrip = false, elapsed
		case record.isSilent && record.lostAt.IsZero():
			record.lostAt = record.probedAt.Add(max(minProbeTimeout, 2*elapsed, 2*record.roundTrip))
		}
	}
}

// IsLost reports whether the region has missed the deadline of a probe within the last SuspicionLifetime, and has
// sent nothing since. changesAt is when that can next change without a message, or a time that has passed.
func (m *RegionMonitor) IsLost(now time.Time, region string) (isLost bool, changesAt time.Time) {
	record := m.regions[region]
	switch {
	case record == nil || record.lostAt.IsZero():
		return false, time.Time{}
	case now.Before(record.lostAt):
		return false, record.lostAt
	}
	expiresAt := record.lostAt.Add(SuspicionLifetime)
	return now.Before(expiresAt), expiresAt
}
