package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	connection  = `"connect_runtimes": {"runtime": "kv", "peer": "other"}`
	peerRemoval = `"remove_peer": {"runtime": "kv", "peer": "other"}`
)

func newPeersFixture(t *testing.T, protocolVersion uint32, editDescriptor func(*pb.RuntimeDescriptor)) *fixture {
	return newFixture(t, ledgertest.Config{Runtimes: []string{"kv", "other"}, ProtocolVersion: protocolVersion, EditDescriptor: editDescriptor})
}

func TestPeersChangeOnlyByTheirOwnActions(t *testing.T) {
	f := newPeersFixture(t, 0, protocol.SetLatestVersions)
	f.requireRefusedAction("only by connect_runtimes", f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.Peers = []string{"other"} }))
	f.requireRefusedAction("its own peer", f.parseAction(`"connect_runtimes": {"runtime": "kv", "peer": "kv"}`))
	f.requireRefusedAction("not registered", f.parseAction(`"connect_runtimes": {"runtime": "kv", "peer": "absent"}`))

	f.enactProposal(f.parseAction(connection))
	f.requireRefusedAction("already has peer", f.parseAction(connection))
	f.requireRefusedAction("is not retired", f.parseAction(peerRemoval))
	f.enactProposal(f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.Peers, d.MaxBatchTransactions = nil, 7 }))
	f.advanceEpoch()
	f.advanceEpoch()
	require.Equal(t, []string{"other"}, f.readDescriptorInForce().Peers)
	other := &pb.RuntimeDescriptor{}
	f.ReadRow(protocol.TableRuntimes.Key("other"), other)
	require.Equal(t, []string{"kv"}, other.Peers)

	f.enactProposal(f.parseAction(`"retire_runtime": "other"`), f.parseAction(peerRemoval))
	f.requireRefusedAction("is retired", f.parseAction(connection))
	f.requireRefusedAction("has no peer", f.parseAction(peerRemoval))
	f.advanceEpoch()
	f.advanceEpoch()
	require.Empty(t, f.readDescriptorInForce().Peers)
	require.Equal(t, []string{"other"}, f.readDescriptorInForce().RemovedPeers)
}

func TestPeersNeedProtocol4AndEngine4(t *testing.T) {
	f := newPeersFixture(t, 0, func(d *pb.RuntimeDescriptor) { d.EngineVersion = 3 })
	f.requireRefusedAction("engine_version=3", f.parseAction(connection))

	f = newPeersFixture(t, 3, protocol.SetLatestVersions)
	for _, action := range []*pb.GovernanceAction{
		f.parseAction(connection), f.parseAction(peerRemoval),
		f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.Peers = []string{"other"} }),
		f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.RemovedPeers = []string{"other"} }),
	} {
		f.requireRefusedAction("unknown under protocol_version=3", action)
	}
}

func TestPeersAreBounded(t *testing.T) {
	descriptor := &pb.RuntimeDescriptor{Name: "kv", EngineVersion: 4}
	for index := range protocol.MaxPastPeers {
		if index >= protocol.MaxPeers {
			require.ErrorContains(t, ledger.AddPeer(descriptor, "further"), "max_peers")
			require.NoError(t, ledger.RemovePeer(descriptor, descriptor.Peers[0]))
		}
		require.NoError(t, ledger.AddPeer(descriptor, fmt.Sprint("peer-", index)))
	}
	require.NoError(t, ledger.RemovePeer(descriptor, descriptor.Peers[0]))
	require.ErrorContains(t, ledger.AddPeer(descriptor, "further"), "max_past_peers")
}
