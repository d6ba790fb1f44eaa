package round

import (
	"maps"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/protocol"
)

// minSkippedTime is how long a seat must have been unresponsive to lose its rank among the challengers.
const minSkippedTime = 2 * time.Second

// departureLifetime is how long a node that sends no vote counts as departed. It covers a restart,
// also across an epoch change.
const departureLifetime = 30 * time.Second

// stragglerLifetime is how long a late vote counts unless a timely one follows.
const stragglerLifetime = time.Minute

// peerHealth holds the node's own observations of late, departed and unreachable peers.
//
// They select whom to call and whose turn to wait for, and never whether a vote counts. Those of nodes and regions
// outlast the epoch, and expire.
type peerHealth struct {
	*sharedState

	// drainingPeers have announced their shutdown. stragglers have voted too late, and not in time since.
	drainingPeers, stragglers liveness.NodeSet
	unresponsive              unresponsiveState
	regions                   liveness.RegionMonitor
	// lostSeats holds the active seats whose region has not answered a probe, as of the last Advance.
	lostSeats protocol.SeatSet
}

func newPeerHealth(shared *sharedState) *peerHealth {
	return &peerHealth{
		sharedState: shared, drainingPeers: liveness.NodeSet{}, stragglers: liveness.NodeSet{},
		unresponsive: unresponsiveState{nodes: liveness.NodeSet{}, regions: liveness.NodeSet{}, since: map[string]time.Time{}},
	}
}

// unresponsiveState holds the evidence for which a leader calls reserve seats. Every host gathers it, so that a
// new proposer's first round needs no timeout. A straggler alone is no such evidence: if most seats are late,
// the cause is load or the leader itself, and more executions would only add to it.
type unresponsiveState struct {
	// nodes have not voted although half a quorum had, or a quorum has skipped them.
	nodes liveness.NodeSet
	// regions had such a node and no voter. Finding their other seats unresponsive would take a timeout for each call.
	regions liveness.NodeSet
	// since holds when each of nodes last became unresponsive.
	since map[string]time.Time
}

// markUnresponsive takes the seats of the current committee that have and have not voted for one result.
func (p *peerHealth) markUnresponsive(signers, missing protocol.SeatSet) {
	current := &p.membership
	if missing == 0 || !protocol.HasMarginQuorum(current.committee) {
		return
	}
	for _, node := range current.listPeers(missing) {
		if !p.unresponsive.nodes.Has(p.now, node) {
			maps.DeleteFunc(p.unresponsive.since, func(other string, _ time.Time) bool { return !p.unresponsive.nodes.Has(p.now, other) })
			p.unresponsive.since[node] = p.now
		}
		p.unresponsive.nodes.Add(p.now, node, stragglerLifetime)
		p.unresponsive.regions.Add(p.now, p.membership.view.Regions[node], stragglerLifetime)
	}
	for _, node := range listNodes(current.committee, signers|current.self) {
		p.unresponsive.regions.Remove(p.membership.view.Regions[node])
	}
}

func (p *peerHealth) markResponsive(node string) {
	p.unresponsive.nodes.Remove(node)
	p.unresponsive.regions.Remove(p.membership.view.Regions[node])
}

// recordSkippedSeats takes a result that has just been certified. A faulty proposer can omit votes, which only
// makes its successor call more seats until they have voted in time.
func (p *peerHealth) recordSkippedSeats(certified *result, isLeading bool) {
	current := &p.membership
	if !current.isCurrent(certified.header.Input) {
		return
	}
	signers := certified.signers & current.active
	// A leader knows which votes were in time.
	if !isLeading {
		for _, node := range listNodes(current.committee, signers) {
			p.markResponsive(node)
		}
	}
	p.markUnresponsive(signers, protocol.FindSkippedSeats(protocol.SelectQuorum(current.committee, signers))&current.active)
}

// findUnresponsiveSeats returns the seats from which the node expects no valid vote.
func (p *peerHealth) findUnresponsiveSeats() protocol.SeatSet {
	current := &p.membership
	unresponsive := p.membership.findSeatsIn(p.unresponsive.nodes) | p.findDrainingSeats() | current.faultySeats | p.lostSeats
	for region, seats := range current.seatsByRegion {
		if p.unresponsive.regions.Has(p.now, region) {
			unresponsive |= seats
		}
	}
	return unresponsive &^ current.self
}

// findUnfitSeats returns the seats for whose turns no challenger should wait: those of a lost region, and those that
// the latest quorums have skipped for minSkippedTime. A seat that returns from an outage claims its turn, since it
// does not know yet how far it is behind.
func (p *peerHealth) findUnfitSeats() protocol.SeatSet {
	unfit := p.lostSeats
	for node, since := range p.unresponsive.since {
		// The node was last skipped stragglerLifetime before its verdict expires.
		if !p.unresponsive.nodes.Has(since.Add(stragglerLifetime+minSkippedTime), node) || !p.unresponsive.nodes.Has(p.now, node) {
			continue
		}
		if seat, hasSeat := findSeat(p.membership.committee, node); hasSeat {
			unfit = unfit.With(seat)
		}
	}
	return unfit
}

func (p *peerHealth) markStragglers(seats protocol.SeatSet) {
	for _, node := range listNodes(p.membership.committee, seats) {
		p.markStraggler(node)
	}
}

// findUnreliableSeats returns the seats for which a leader calls a backup at once. Its own is one of them
// while its disk is slow.
func (p *peerHealth) findUnreliableSeats() protocol.SeatSet {
	return p.membership.findSeatsIn(p.stragglers) | p.findUnresponsiveSeats()
}

func (p *peerHealth) startEpoch() { p.lostSeats = 0 }

func (p *peerHealth) markStraggler(node string) { p.stragglers.Add(p.now, node, stragglerLifetime) }

// markTimely takes a node whose vote has arrived in time.
func (p *peerHealth) markTimely(node string) {
	p.stragglers.Remove(node)
	p.markResponsive(node)
}

func (p *peerHealth) recordDeparture(node string) {
	p.drainingPeers.Add(p.now, node, departureLifetime)
}

func (p *peerHealth) cancelDeparture(node string) { p.drainingPeers.Remove(node) }

func (p *peerHealth) findDrainingSeats() protocol.SeatSet {
	return p.membership.findSeatsIn(p.drainingPeers)
}
