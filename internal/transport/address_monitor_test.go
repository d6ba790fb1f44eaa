package transport

import (
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// firstConnectionDropper makes a node's own dial fail, as NAT without hairpinning does.
type firstConnectionDropper struct {
	net.Listener
	acceptedCount *atomic.Int32
}

func (l firstConnectionDropper) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil && l.acceptedCount.Add(1) == 1 {
		_ = connection.Close()
		return l.Accept()
	}
	return connection, err
}

func TestNodeThatOnlyItsPeersCanDialIsReachable(t *testing.T) {
	var rows []*pb.Row
	var registry *protocol.Registry
	var monitors [3]AddressMonitor
	var registrations []*pb.NodeRegistration
	var acceptedCount atomic.Int32
	var starts []func()
	for index := range monitors {
		name, key := fmt.Sprint("validator-", index), protocol.GeneratePrivateKey()
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		registration := &pb.NodeRegistration{
			Name: name, Operator: name, NodeKey: key.PublicBytes(), Address: listener.Addr().String(), Validator: &pb.ValidatorKeys{},
		}
		registrations = append(registrations, registration)
		rows = append(rows, &pb.Row{Key: protocol.TableNodes.Key(name), Value: protocol.Marshal(&pb.Node{Registration: registration})})
		server, err := NewServer(key, func() *protocol.Registry { return registry })
		require.NoError(t, err)
		t.Cleanup(server.Stop)
		run := monitors[index].Register(server, AddressMonitorConfig{Node: name, Key: key, Logger: slog.New(slog.DiscardHandler)})
		if index == 0 {
			listener = firstConnectionDropper{listener, &acceptedCount}
			starts = append(starts, func() { run(t.Context()) })
		}
		starts = append(starts, func() { _ = server.Serve(listener) })
	}
	registry, err := protocol.DecodeRegistry(rows)
	require.NoError(t, err)
	for _, start := range starts {
		go start()
	}
	require.Eventually(t, func() bool { return acceptedCount.Load() >= 3 }, time.Minute, 10*time.Millisecond, "both peers dial the node")
	require.Never(t, monitors[0].IsUnreachable, time.Second, 10*time.Millisecond)

	// Peers do not dial an address that their registry lacks.
	unregistered := proto.CloneOf(registrations[0])
	unregistered.Address = registrations[1].Address
	isReached, failure := monitors[0].askPeers(t.Context(), unregistered, registrations[1:])
	require.False(t, isReached)
	require.Nil(t, failure)
}

func TestInconclusiveCheckKeepsAnAddressUnreachable(t *testing.T) {
	registration := &pb.NodeRegistration{Name: "node", Operator: "north", NodeKey: protocol.GeneratePrivateKey().PublicBytes(), Address: "127.0.0.1:0"}
	registry, err := protocol.DecodeRegistry([]*pb.Row{
		{Key: protocol.TableNodes.Key("node"), Value: protocol.Marshal(&pb.Node{Registration: registration})},
	})
	require.NoError(t, err)
	monitor := &AddressMonitor{config: AddressMonitorConfig{Node: "node", Logger: slog.New(slog.DiscardHandler)}}
	monitor.failure.Store(&addressFailure{endpoint: registration, peerRuntimes: []string{"kv"}})
	go monitor.runChecks(t.Context(), func() *protocol.Registry { return registry })
	require.Eventually(t, func() bool { return !monitor.ShouldWithdraw("kv") }, time.Minute, 10*time.Millisecond, "no peer answers")
	require.True(t, monitor.IsUnreachable())
}
