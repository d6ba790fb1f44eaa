package governance

import (
	"fmt"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ConnectRuntimes returns an error if the ledger would refuse the connection after the draft's earlier actions.
func (d *Draft) ConnectRuntimes(pair *pb.RuntimePeer) error {
	if err := d.editPeers(pair.Runtime, pair.Peer, ledger.AddPeer); err != nil {
		return err
	}
	return d.editPeers(pair.Peer, pair.Runtime, ledger.AddPeer)
}

// RemovePeer returns an error unless the runtime has that peer after the draft's earlier actions.
func (d *Draft) RemovePeer(pair *pb.RuntimePeer) error {
	return d.editPeers(pair.Runtime, pair.Peer, ledger.RemovePeer)
}

func (d *Draft) editPeers(runtime, peer string, edit func(*pb.RuntimeDescriptor, string) error) error {
	descriptor, err := d.editDescriptor(runtime)
	if err != nil {
		return err
	}
	if version := protocol.DecodeVersion(d.state.Summary.GetProtocolVersion()); version < 4 {
		return fmt.Errorf("the network has protocol_version=%d, and peers need 4: upgrade the protocol first, with --halt-height", version)
	}
	if descriptor.Retired {
		return fmt.Errorf("runtime=%q is retired", runtime)
	}
	return edit(descriptor, peer)
}
