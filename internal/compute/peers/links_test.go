package peers

import (
	"context"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// testReceiver is a peer that counts its streams, and also the ledger in which it is registered.
type testReceiver struct {
	pb.UnimplementedPeerServiceServer
	registry    *protocol.Registry
	streamCount atomic.Int32
	runtimes    chan string
}

func (r *testReceiver) GetRegistry() *protocol.Registry { return r.registry }

func (*testReceiver) FetchDescriptor(context.Context, []byte) (*pb.RuntimeDescriptor, error) {
	return &pb.RuntimeDescriptor{}, nil
}

func (r *testReceiver) Deliver(stream pb.PeerService_DeliverServer) error {
	r.streamCount.Add(1)
	for {
		envelope, err := stream.Recv()
		if err != nil {
			return err
		}
		r.runtimes <- envelope.Runtime
	}
}

// startLinks returns a link to one receiver for each of protocol.MaxRuntimesPerNode runtimes, named by their indexes.
func startLinks(t *testing.T) (*Links, []*link, *testReceiver) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	receiver := &testReceiver{runtimes: make(chan string, 2*protocol.MaxRuntimesPerNode)}
	network := ledgertest.NewNetwork(ledgertest.Config{EditRegistration: func(node *pb.NodeRegistration) {
		if node.Name == "compute-1" {
			node.Address = listener.Addr().String()
		}
	}})
	receiver.registry, err = protocol.NewGenesisRegistry(network.Genesis)
	require.NoError(t, err)
	server, err := transport.NewServer(network.NodeKeys["compute-1"].Node, receiver.GetRegistry)
	require.NoError(t, err)
	pb.RegisterPeerServiceServer(server, receiver)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	connections := transport.NewConnections(network.NodeKeys["compute-0"].Node, receiver.GetRegistry)
	links := NewLinks(receiver, connections, slog.New(slog.DiscardHandler))
	acquired := make([]*link, protocol.MaxRuntimesPerNode)
	for index := range acquired {
		acquired[index] = links.acquireLink("compute-1", strconv.Itoa(index))
	}
	t.Cleanup(func() {
		closeLinks(acquired)
		connections.Close()
		server.Stop()
		serving.Wait()
	})
	return links, acquired, receiver
}

func TestAllRuntimesReachAPeerOverABoundedNumberOfStreams(t *testing.T) {
	links, acquired, receiver := startLinks(t)
	var expected, received []string
	for index, used := range acquired {
		require.Len(t, used.runtimes, protocol.MaxRuntimesPerNode/protocol.MaxPeerLinks)
		for _, message := range []*pb.PeerMessage{round.NewHeartbeat(), {Kind: &pb.PeerMessage_Probe{Probe: &pb.Probe{}}}} {
			require.True(t, used.selectSender(message).Send(&pb.PeerEnvelope{Runtime: strconv.Itoa(index), Message: message}))
			expected = append(expected, strconv.Itoa(index))
		}
	}
	for range expected {
		received = append(received, <-receiver.runtimes)
	}
	require.ElementsMatch(t, expected, received)
	require.EqualValues(t, 2*protocol.MaxPeerLinks, receiver.streamCount.Load())

	for index, used := range acquired {
		isLastUser := index >= protocol.MaxRuntimesPerNode-protocol.MaxPeerLinks
		require.Equal(t, isLastUser, links.releaseLink(used, strconv.Itoa(index)), "index=%d", index)
	}
	require.Empty(t, links.byPeer)
}

func TestSharedLinkCarriesNothingOfARuntimeThatThePeerHasLeft(t *testing.T) {
	links, acquired, receiver := startLinks(t)
	shared, remainingRuntime := acquired[0], strconv.Itoa(protocol.MaxPeerLinks)
	require.False(t, links.releaseLink(shared, "0"))
	former := &pb.PeerEnvelope{Runtime: "0", Message: round.NewHeartbeat()}
	require.True(t, shared.sender.Send(former))
	require.True(t, shared.sender.SendShared(transport.NewSharedMessage(former)))
	require.True(t, shared.sender.Send(&pb.PeerEnvelope{Runtime: remainingRuntime, Message: round.NewHeartbeat()}))
	require.Equal(t, remainingRuntime, <-receiver.runtimes)
}
