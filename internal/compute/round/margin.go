package round

import (
	"maps"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/protocol"
)

// Under the margin quorum, each seat that does not vote takes two more of the following ones. Four missing
// members of 9+6 already need the reserve seats, so a leader calls those without the delay of reserve.go.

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

// minSkippedTime is how long a seat must have been unresponsive to lose its rank among the challengers.
const minSkippedTime = 2 * time.Second

// markUnresponsive takes the seats of the current committee that have and have not voted for one result.
func (m *Machine) markUnresponsive(signers, missing protocol.SeatSet) {
	current := &m.membership
	if missing == 0 || !protocol.HasMarginQuorum(current.committee) {
		return
	}
	for _, node := range current.listPeers(missing) {
		if !m.unresponsive.nodes.Has(m.now, node) {
			maps.DeleteFunc(m.unresponsive.since, func(other string, _ time.Time) bool { return !m.unresponsive.nodes.Has(m.now, other) })
			m.unresponsive.since[node] = m.now
		}
		m.unresponsive.nodes.Add(m.now, node, stragglerLifetime)
		m.unresponsive.regions.Add(m.now, m.view.Regions[node], stragglerLifetime)
	}
	for _, node := range listNodes(current.committee, signers|current.self) {
		m.unresponsive.regions.Remove(m.view.Regions[node])
	}
}

func (m *Machine) markResponsive(node string) {
	m.unresponsive.nodes.Remove(node)
	m.unresponsive.regions.Remove(m.view.Regions[node])
}

// recordSkippedSeats takes a result that has just been certified. A faulty proposer can omit votes, which only
// makes its successor call more seats until they have voted in time.
func (m *Machine) recordSkippedSeats(certified *result) {
	current := &m.membership
	if !current.isCurrent(certified.header.Input) {
		return
	}
	signers := certified.signers & current.active
	// A leader knows which votes were in time.
	if !m.isLeading() {
		for _, node := range listNodes(current.committee, signers) {
			m.markResponsive(node)
		}
	}
	m.markUnresponsive(signers, protocol.FindSkippedSeats(protocol.SelectQuorum(current.committee, signers))&current.active)
}

// findUnresponsiveSeats returns the seats from which the node expects no valid vote.
func (m *Machine) findUnresponsiveSeats() protocol.SeatSet {
	current := &m.membership
	unresponsive := m.findSeatsIn(m.unresponsive.nodes) | m.findSeatsIn(m.drainingPeers) | current.faultySeats | current.lostSeats
	for region, seats := range current.seatsByRegion {
		if m.unresponsive.regions.Has(m.now, region) {
			unresponsive |= seats
		}
	}
	return unresponsive &^ current.self
}

// findUnfitSeats returns the seats for whose turns no challenger should wait: those of a lost region, and those that
// the latest quorums have skipped for minSkippedTime. A seat that returns from an outage claims its turn, since it
// does not know yet how far it is behind.
func (m *Machine) findUnfitSeats() protocol.SeatSet {
	current := &m.membership
	unfit := current.lostSeats
	for node, since := range m.unresponsive.since {
		// The node was last skipped stragglerLifetime before its verdict expires.
		if !m.unresponsive.nodes.Has(since.Add(stragglerLifetime+minSkippedTime), node) || !m.unresponsive.nodes.Has(m.now, node) {
			continue
		}
		if seat, hasSeat := findSeat(current.committee, node); hasSeat {
			unfit = unfit.With(seat)
		}
	}
	return unfit
}

// selectRankedSeats returns the first seats that hold a margin quorum without the unreliable ones. Those are
// called too, since each that votes again saves two others.
func (m *Machine) selectRankedSeats(signers protocol.SeatSet) protocol.SeatSet {
	current := &m.membership
	// The runtime is stalled already, and a challenger's batch is small.
	if !m.isProposer() {
		return current.active
	}
	return addSeats(0, current.members, current.getQuorum()+m.countSpares()) |
		current.selectFirstSeats(current.members, m.findUnreliableSeats()&^signers) |
		current.selectFirstSeats(current.active, m.findUnresponsiveSeats()&^signers)
}

// selectFirstSeats returns the best-ranked candidates that are a quorum without the missing ones, or else all.
func (s *membership) selectFirstSeats(candidates, missing protocol.SeatSet) protocol.SeatSet {
	quorum := protocol.SelectQuorum(s.committee, candidates&^missing)
	if quorum == 0 {
		return candidates
	}
	return (quorum | protocol.FindSkippedSeats(quorum)) & candidates
}

// isEndorsed reports whether as many members as there are primaries have voted for a candidate. A reserve seat
// then votes for it too, whoever has proposed it. It gets no regular heartbeats, so its own verdict on a failed
// proposer would come one liveness.SilenceTimeout later. The faulty seats alone are too few to endorse a round.
func (m *Machine) isEndorsed(round *round, candidate *candidate) bool {
	current := &m.membership
	isReserveVoter := m.mayVote() && !current.isMember()
	if !isReserveVoter || !protocol.HasMarginQuorum(current.committee) || !current.isCurrent(candidate.proposal.Input) {
		return false
	}
	return slices.ContainsFunc(round.results, func(voted *result) bool {
		return voted.inputHash == candidate.inputHash && (voted.signers&current.members).Len() >= current.getQuorum()
	})
}

// findVoteAudience returns the seats with which the node shares a vote that no commitment has answered. The
// reserve seats need it only for a challenger's round, since they vote for the proposer's anyway.
func (m *Machine) findVoteAudience(voted *result) protocol.SeatSet {
	current := &m.membership
	isChallenge := m.isStalled() && voted.header.Input.ProposerSeat != m.detector.Term().Seat
	if isChallenge && current.isMember() && protocol.HasMarginQuorum(current.committee) {
		return current.active
	}
	return current.members
}
