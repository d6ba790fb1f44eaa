package round

import (
	"maps"
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// departureLifetime is how long a node that sends no vote counts as departed. It covers a restart,
// also across an epoch change.
const departureLifetime = 30 * time.Second

// BeginShutdown stops voting and proposing for good and tells the other hosts, which then replace the node
// without waiting for a timeout. The caller keeps the Machine running while Status().Resigning holds.
func (m *Machine) BeginShutdown() {
	m.departing = true
	m.announceDeparture()
}

func (m *Machine) announceDeparture() {
	peers := slices.DeleteFunc(slices.Clone(m.view.Hosts), func(node string) bool { return node == m.Node })
	m.sendMessage(peers, &pb.PeerMessage{Kind: &pb.PeerMessage_Departure{Departure: &pb.Departure{}}})
}

func (m *Machine) handleDeparture(sender string) {
	maps.DeleteFunc(m.drainingPeers, func(node string, _ time.Time) bool { return !m.hasDeparted(node) })
	m.drainingPeers[sender] = m.now.Add(departureLifetime)
}

func (m *Machine) hasDeparted(node string) bool { return m.now.Before(m.drainingPeers[node]) }

// markDepartedSeats makes a leader call backups for the departed members at once.
func (m *Machine) markDepartedSeats() {
	m.membership.departed = 0
	for seat := range m.membership.active.All() {
		if m.hasDeparted(m.membership.committee.Members[seat].Node) {
			m.membership.departed = m.membership.departed.With(seat)
		}
	}
	m.membership.lagging |= m.membership.departed
}

// isDrainingLeader is false if too few members remain for a takeover, as when a whole network stops.
func (m *Machine) isDrainingLeader() bool {
	return m.departing && m.isProposer() && m.hasSuccessors(0)
}
