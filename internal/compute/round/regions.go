package round

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// regionProbeSequence is not used by liveness.SlownessMonitor, whose sequences start at 1.
	regionProbeSequence = 0
	// minProbedSeats keeps the pause of one machine from counting as the loss of its region.
	minProbedSeats = 3
)

// updateLostSeats probes the region of a proposer or a successor whose heartbeat is late, and then determines
// which seats are in a region that does not answer.
func (m *Machine) updateLostSeats() {
	if m.membership.isMember() {
		m.probeRegionAfterSilence(m.leadership.proposer, m.detector.FindSilenceStart())
	}
	if m.handover.view != nil && !m.handover.hasSuccessorStarted {
		m.probeRegionAfterSilence(m.leadership.proposer, liveness.FindLatestTime(m.handover.startedAt, m.handover.proposerHeardAt))
		m.probeRegionAfterSilence(m.findSuccessor(), m.findSuccessorAwaitTime())
	}
	current := &m.membership
	current.lostSeats = 0
	for region, seats := range current.seatsByRegion {
		isLost, changesAt := m.regions.IsLost(m.now, region)
		m.scheduleWakeup(changesAt)
		if isLost {
			current.lostSeats |= seats
		}
	}
}

// probeRegionAfterSilence takes the time of a node's last message, or zero if it owes none. It sends no probe
// once the other rules apply, since an idle runtime would then repeat it for ever.
func (m *Machine) probeRegionAfterSilence(node string, silentSince time.Time) {
	probeAt := silentSince.Add(liveness.HeartbeatLateness)
	m.scheduleWakeup(probeAt)
	if m.hasPassed(probeAt) && !m.hasPassed(silentSince.Add(liveness.SilenceTimeout)) {
		m.probeRegionOf(node)
	}
}

// probeRegionsOf takes the seats whose votes are late. The earlier quorum needs no reserve seat for a lost region.
func (m *Machine) probeRegionsOf(late protocol.SeatSet) {
	if protocol.HasMarginQuorum(m.membership.committee) {
		for _, node := range m.membership.listPeers(late) {
			m.probeRegionOf(node)
		}
	}
}

func (m *Machine) probeRegionOf(node string) {
	current := &m.membership
	region := m.view.Regions[node]
	probed := current.seatsByRegion[region]
	// The proposer of an idle runtime is silent at every handover.
	isIdle := m.hasPassed(liveness.FindLatestTime(m.window.openedAt, m.leadership.appliedAt).Add(liveness.SuspicionLifetime))
	// Only a seat gets replies.
	if isIdle || current.self == 0 || probed&current.self != 0 || probed.Len() < minProbedSeats || !m.regions.StartProbe(m.now, region) {
		return
	}
	for _, seats := range current.seatsByRegion {
		if seats&current.self == 0 {
			probed |= addSeats(0, seats, 1)
		}
	}
	m.sendProbe(current.listPeers(probed), &pb.Probe{Sequence: regionProbeSequence})
}

func (m *Machine) isInLostRegion(node string) bool {
	isLost, _ := m.regions.IsLost(m.now, m.view.Regions[node])
	return isLost
}

func groupSeatsByRegion(committee *pb.Committee, seats protocol.SeatSet, regions map[string]string) map[string]protocol.SeatSet {
	grouped := map[string]protocol.SeatSet{}
	for seat := range seats.All() {
		region := regions[protocol.GetSeat(committee, seat).Node]
		grouped[region] = grouped[region].With(seat)
	}
	return grouped
}
