package replica

import (
	"context"
	"time"

	"github.com/maren-ledger/maren/internal/compute/channels"
	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/state"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (r *Replica) newRelay() *channels.Relay {
	return channels.NewRelay(channels.RelayConfig{
		Node: r.env.Name, Runtime: r.runtime, Peers: r.env.PeerStates, Machine: relayMachine{r}, Logger: r.logger,
		Connect: func(host string) (pb.ChannelServiceClient, error) {
			connection, err := r.env.Peers.Get(host)
			return pb.NewChannelServiceClient(connection), err
		},
	})
}

func (r *Replica) verifyDeliveries(ctx context.Context, proposal *pb.Proposal) error {
	descriptor, err := r.env.Ledger.FetchDescriptor(ctx, proposal.Input.DescriptorHash)
	if err != nil {
		return err
	}
	return r.env.PeerStates.VerifyDeliveries(ctx, descriptor, proposal)
}

// relayMachine implements channels.Machine.
type relayMachine struct{ *Replica }

func (r relayMachine) GetAppliedChannel(peer string) (channel *pb.Channel) {
	r.driver.Inspect(func() { channel = r.machine.GetAppliedChannel(peer) })
	return channel
}

func (r relayMachine) GetChannelCursor(peer string) (cursor round.ChannelCursor) {
	r.driver.Inspect(func() { cursor = r.machine.GetChannelCursor(peer) })
	return cursor
}

func (r relayMachine) AddDelivery(delivery *round.ProvedDelivery) (err error) {
	r.driver.RecordEvent(func(now time.Time) { err = r.machine.AddDelivery(now, delivery) })
	return err
}

func (r relayMachine) HandlePendingDelivery(delivery *protocol.Delivery) {
	r.driver.RecordEvent(func(now time.Time) { r.machine.HandlePendingDelivery(now, delivery) })
}

// GetChannelSource returns the part that serves the runtime's peers.
func (r *Replica) GetChannelSource() channels.Source { return channelSource{servedReplica{r}} }

type channelSource struct{ servedReplica }

func (s channelSource) UseTip(use func(*state.Snapshot) error) error { return s.api.UseTip(use) }

func (s channelSource) WaitForRound(number uint64, timeout <-chan time.Time) {
	s.snapshots.WaitForRound(number, timeout)
}
