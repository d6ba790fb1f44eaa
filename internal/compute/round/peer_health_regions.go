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

// updateLostSeats determines which seats are in a region that does not answer.
func (p *peerHealth) updateLostSeats() {
	p.lostSeats = 0
	for region, seats := range p.membership.seatsByRegion {
		isLost, changesAt := p.regions.IsLost(p.now, region)
		p.scheduleWakeup(changesAt)
		if isLost {
			p.lostSeats |= seats
		}
	}
}

// probeRegionAfterSilence takes the time of a node's last message, or zero if it owes none. It sends no probe
// once the other rules apply, since an idle runtime would then repeat it for ever.
func (p *peerHealth) probeRegionAfterSilence(node string, silentSince time.Time) {
	probeAt := silentSince.Add(liveness.HeartbeatLateness)
	p.scheduleWakeup(probeAt)
	if p.hasPassed(probeAt) && !p.hasPassed(silentSince.Add(liveness.SilenceTimeout)) {
		p.probeRegionOf(node)
	}
}

// probeRegionsOf takes the seats whose votes are late. The earlier quorum needs no reserve seat for a lost region.
func (p *peerHealth) probeRegionsOf(late protocol.SeatSet) {
	if protocol.HasMarginQuorum(p.membership.committee) {
		for _, node := range p.membership.listPeers(late) {
			p.probeRegionOf(node)
		}
	}
}

func (p *peerHealth) probeRegionOf(node string) {
	current := &p.membership
	region := p.membership.view.Regions[node]
	probed := current.seatsByRegion[region]
	// The proposer of an idle runtime is silent at every handover.
	isIdle := p.hasPassed(liveness.FindLatestTime(p.window.openedAt, p.window.appliedAt).Add(liveness.SuspicionLifetime))
	// Only a seat gets replies.
	if isIdle || current.self == 0 || probed&current.self != 0 || probed.Len() < minProbedSeats || !p.regions.StartProbe(p.now, region) {
		return
	}
	for _, seats := range current.seatsByRegion {
		if seats&current.self == 0 {
			probed |= addSeats(0, seats, 1)
		}
	}
	p.sendProbe(current.listPeers(probed), &pb.Probe{Sequence: regionProbeSequence})
}

func (p *peerHealth) isInLostRegion(node string) bool {
	isLost, _ := p.regions.IsLost(p.now, p.membership.view.Regions[node])
	return isLost
}

func (p *peerHealth) getLostSeats() protocol.SeatSet { return p.lostSeats }

// recordMessage takes the sender of every message.
func (p *peerHealth) recordMessage(sender string) {
	p.regions.HandleMessage(p.membership.view.Regions[sender])
}

func (p *peerHealth) recordProbeReply(sender string) {
	p.regions.HandleReply(p.now, p.membership.view.Regions[sender])
}
