package round

import (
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
	peers := slices.DeleteFunc(slices.Clone(m.view.Hosts), func(node string) bool { return node == m.Node })
	m.sendMessage(peers, &pb.PeerMessage{Kind: &pb.PeerMessage_Departure{Departure: &pb.Departure{}}})
}

// isDrainingLeader is false if too few members remain for a takeover, as when a whole network stops.
func (m *Machine) isDrainingLeader() bool {
	if !m.departing || !m.isProposer() {
		return false
	}
	successors := m.membership.active &^ m.findSeatsIn(m.drainingPeers) &^ m.membership.self
	return m.membership.canCertifyRounds(successors)
}
