package ledger

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// minPeersVersion is the first engine version that reads a descriptor's peers.
const minPeersVersion = 4

// AddPeer changes descriptor, whose first round then opens the channel.
func AddPeer(descriptor *pb.RuntimeDescriptor, peer string) error {
	switch version := protocol.DecodeVersion(descriptor.EngineVersion); {
	case version < minPeersVersion:
		return fmt.Errorf("runtime=%q has engine_version=%d, and a peer needs %d: put --upgrade-versions first", descriptor.Name, version, minPeersVersion)
	case peer == descriptor.Name:
		return fmt.Errorf("runtime=%q cannot be its own peer", peer)
	case slices.Contains(descriptor.Peers, peer):
		return fmt.Errorf("runtime=%q already has peer=%q", descriptor.Name, peer)
	case len(descriptor.Peers) >= protocol.MaxPeers:
		return fmt.Errorf("runtime=%q has max_peers=%d", descriptor.Name, protocol.MaxPeers)
	case len(descriptor.Peers)+len(descriptor.RemovedPeers) >= protocol.MaxPastPeers:
		return fmt.Errorf("runtime=%q has had max_past_peers=%d", descriptor.Name, protocol.MaxPastPeers)
	}
	descriptor.Peers = slices.Sorted(slices.Values(append(descriptor.Peers, peer)))
	return nil
}

// RemovePeer changes descriptor, whose first rounds then end the pending calls. The peer must be retired.
func RemovePeer(descriptor *pb.RuntimeDescriptor, peer string) error {
	index := slices.Index(descriptor.Peers, peer)
	if index < 0 {
		return fmt.Errorf("runtime=%q has no peer=%.80q", descriptor.Name, peer)
	}
	descriptor.Peers = slices.Delete(descriptor.Peers, index, index+1)
	descriptor.RemovedPeers = slices.Sorted(slices.Values(append(descriptor.RemovedPeers, peer)))
	return nil
}

func (t *transition) connectRuntimes(pair *pb.RuntimePeer) error {
	if err := t.editPeers(pair.GetRuntime(), pair.GetPeer(), AddPeer); err != nil {
		return err
	}
	return t.editPeers(pair.GetPeer(), pair.GetRuntime(), AddPeer)
}

// removePeer refuses a running peer, which could still execute a call whose outcome the runtime has given up.
func (t *transition) removePeer(pair *pb.RuntimePeer) error {
	if _, isRetired := t.readValue(tableRetired.Key(pair.GetPeer())); !isRetired {
		return fmt.Errorf("peer=%.80q is not retired", pair.GetPeer())
	}
	return t.editPeers(pair.GetRuntime(), pair.GetPeer(), RemovePeer)
}

func (t *transition) editPeers(runtime, peer string, edit func(*pb.RuntimeDescriptor, string) error) error {
	descriptor, err := t.readActiveDescriptor(runtime)
	if err != nil {
		return err
	}
	if err := edit(descriptor, peer); err != nil {
		return err
	}
	t.requestElection(runtime)
	return t.installRuntime(descriptor)
}

// checkPeersUnchanged lets a descriptor that replaces current, which may be nil, repeat its peers or omit them.
func checkPeersUnchanged(current, proposed *pb.RuntimeDescriptor) error {
	isRepeated := slices.Equal(proposed.GetPeers(), current.GetPeers()) && slices.Equal(proposed.GetRemovedPeers(), current.GetRemovedPeers())
	if !isRepeated && len(protocol.ListChannelPeers(proposed)) > 0 {
		return errors.New("peers and removed_peers are changed only by connect_runtimes and remove_peer")
	}
	return nil
}
