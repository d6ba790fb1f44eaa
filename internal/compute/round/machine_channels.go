package round

import (
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ChannelDuties says what the caller fetches from the runtime's peers. The zero value means nothing.
type ChannelDuties struct {
	// Descriptor names the peers. The caller probes each of them after every ChannelProbeInterval.
	Descriptor *pb.RuntimeDescriptor
	// IsLeading also asks for all of their deliveries.
	IsLeading bool
}

// GetChannelDuties returns those as of the last Advance.
func (m *Machine) GetChannelDuties() ChannelDuties {
	descriptor := m.membership.view.Descriptor
	if len(descriptor.GetPeers()) == 0 || m.halted || !m.local.mayVote() {
		return ChannelDuties{}
	}
	return ChannelDuties{Descriptor: descriptor, IsLeading: m.leadership.isLeading()}
}

// GetAppliedChannel returns the applied round's row about a peer, or nil.
func (m *Machine) GetAppliedChannel(peer string) *pb.Channel { return m.window.applied.channels[peer] }

// GetChannelCursor returns where the deliveries from a peer must continue.
func (m *Machine) GetChannelCursor(peer string) ChannelCursor { return m.inbox.getCursor(peer) }

// AddDelivery offers a delivery for the node's batches. The errors are ErrInboxFull and ErrDeliveryGap.
func (m *Machine) AddDelivery(now time.Time, delivery *ProvedDelivery) error {
	m.now = now
	return m.inbox.addDelivery(delivery)
}

// HandlePendingDelivery takes the verified answer to a probe, if it advances the row with which the probe began.
func (m *Machine) HandlePendingDelivery(now time.Time, delivery *protocol.Delivery) {
	m.now = now
	m.channels.recordPendingDelivery(delivery)
}
