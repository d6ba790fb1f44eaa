package transport

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type testServer struct {
	pb.UnimplementedLedgerServiceServer
	*Server
	node         *pb.NodeRegistration
	received     chan string
	handlerCount atomic.Int32
}

func startServer(t *testing.T) *testServer {
	key := protocol.GeneratePrivateKey()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, err := NewServer(key, buildRegistry)
	require.NoError(t, err)
	s := &testServer{Server: server, received: make(chan string, 1<<16), node: &pb.NodeRegistration{Name: "server", NodeKey: key.PublicBytes(), Address: listener.Addr().String()}}
	pb.RegisterLedgerServiceServer(server, s)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return s
}

// ReadLedger answers with the caller's key, followed by request.Height zero bytes.
func (s *testServer) ReadLedger(ctx context.Context, request *pb.ReadLedgerRequest) (*pb.ReadLedgerResponse, error) {
	proof := &pb.RangeProof{}
	if key, found := GetPeerKey(ctx); found {
		proof.Trie = key[:]
	}
	proof.Trie = append(proof.Trie, make([]byte, request.Height)...)
	return &pb.ReadLedgerResponse{Proof: proof}, nil
}

// Submit ends its stream after the message "end".
func (s *testServer) Submit(stream pb.LedgerService_SubmitServer) error {
	s.handlerCount.Add(1)
	defer s.handlerCount.Add(-1)
	for {
		message, err := stream.Recv()
		if err != nil {
			// This stands for work on a database that closes after Stop.
			time.Sleep(50 * time.Millisecond)
			return err
		}
		text := string(message.Transactions[0])
		if s.received <- text; text == "end" {
			return net.ErrClosed
		}
	}
}

func dialService(t *testing.T, node *pb.NodeRegistration, key *protocol.PrivateKey) pb.LedgerServiceClient {
	connection, err := Dial(node, key)
	require.NoError(t, err)
	t.Cleanup(func() { closeConnection(connection) })
	return pb.NewLedgerServiceClient(connection)
}

func TestLinksAuthenticateBothEnds(t *testing.T) {
	server, callerKey := startServer(t), protocol.GeneratePrivateKey()
	response, err := dialService(t, server.node, callerKey).ReadLedger(t.Context(), &pb.ReadLedgerRequest{})
	require.NoError(t, err)
	require.Equal(t, callerKey.PublicBytes(), response.Proof.Trie)

	anonymous := dialService(t, server.node, nil)
	response, err = anonymous.ReadLedger(t.Context(), &pb.ReadLedgerRequest{})
	require.NoError(t, err)
	require.Empty(t, response.Proof.Trie)
	_, err = anonymous.ReadLedger(t.Context(), &pb.ReadLedgerRequest{Height: protocol.MaxClientMessageBytes})
	require.ErrorContains(t, err, "ResourceExhausted")

	wrongKey := &pb.NodeRegistration{Address: server.node.Address, NodeKey: callerKey.PublicBytes()}
	_, err = dialService(t, wrongKey, nil).ReadLedger(t.Context(), &pb.ReadLedgerRequest{})
	require.ErrorContains(t, err, "expected node_key")
}

func TestConnectionsFollowTheRegistry(t *testing.T) {
	var registry *protocol.Registry
	registerServer := func(server *testServer) {
		registry = &protocol.Registry{Nodes: map[string]*pb.Node{"server": {Registration: server.node}}}
	}
	connections := NewConnections(nil, func() *protocol.Registry { return registry })
	getConnection := func() *grpc.ClientConn {
		connection, err := connections.Get("server")
		require.NoError(t, err)
		return connection
	}
	server := startServer(t)
	registerServer(server)
	first := getConnection()
	registerServer(server)
	require.Same(t, first, getConnection())
	registerServer(startServer(t))
	require.NotSame(t, first, getConnection())
	require.Eventually(t, func() bool { return first.GetState() == connectivity.Shutdown }, time.Minute, time.Millisecond)

	_, err := connections.Get("other")
	require.ErrorContains(t, err, "not registered")
	connections.Close()
	_, err = connections.Get("server")
	require.ErrorIs(t, err, net.ErrClosed)
}

func newSubmission(text string) *pb.LedgerSubmission {
	return &pb.LedgerSubmission{Transactions: [][]byte{[]byte(text)}}
}

func startSender(t *testing.T) (*testServer, *Sender[pb.LedgerSubmission]) {
	server := startServer(t)
	service := dialService(t, server.node, getNodeKey("north-0"))
	sender := NewSender(1<<20, func(ctx context.Context) (pb.LedgerService_SubmitClient, error) { return service.Submit(ctx) })
	t.Cleanup(sender.Close)
	return server, sender
}

func TestSenderKeepsOrderAndReopensItsStream(t *testing.T) {
	server, sender := startSender(t)
	texts := []string{"a", "b", "c", "end"}
	for _, text := range texts {
		require.True(t, sender.Send(newSubmission(text)))
	}
	for _, text := range texts {
		require.Equal(t, text, <-server.received)
	}
	require.Eventually(t, func() bool { return sender.Send(newSubmission("again")) && len(server.received) > 0 }, time.Minute, 10*time.Millisecond)
}

func TestSharedMessageReachesEachReceiverInOrder(t *testing.T) {
	texts := []string{"a", strings.Repeat("b", 1<<15), "c"}
	var shared []*SharedMessage
	for _, text := range texts[:2] {
		shared = append(shared, NewSharedMessage(newSubmission(text)))
	}
	for range 2 {
		server, sender := startSender(t)
		require.True(t, sender.SendShared(shared[0]) && sender.SendShared(shared[1]) && sender.Send(newSubmission("c")))
		for _, text := range texts {
			require.True(t, text == <-server.received)
		}
	}
}

type countingStream struct {
	pb.LedgerService_SubmitClient
	sentCount *atomic.Int32
}

func (s countingStream) Send(*pb.LedgerSubmission) error {
	s.sentCount.Add(1)
	return nil
}

func TestSenderEndsOnlyAnIdleStreamAndOpensAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const idleTimeout = time.Minute
		var sentCount, openedCount, endedCount atomic.Int32
		sender := NewSender(1<<10, func(ctx context.Context) (pb.LedgerService_SubmitClient, error) {
			openedCount.Add(1)
			context.AfterFunc(ctx, func() { endedCount.Add(1) })
			return countingStream{sentCount: &sentCount}, nil
		})
		defer sender.Close()
		sender.SetIdleTimeout(idleTimeout)
		for streamCount := int32(1); streamCount <= 2; streamCount++ {
			for range 5 {
				require.True(t, sender.Send(newSubmission("a")))
				time.Sleep(idleTimeout - time.Second)
			}
			require.Equal(t, streamCount-1, endedCount.Load())
			time.Sleep(idleTimeout + 2*time.Second)
			require.Equal(t, []int32{5 * streamCount, streamCount, streamCount}, []int32{sentCount.Load(), openedCount.Load(), endedCount.Load()})
		}
	})
}

func TestSenderDropsMessagesInsteadOfBlocking(t *testing.T) {
	sender := NewSender(10*queueEntryBytes, func(ctx context.Context) (pb.LedgerService_SubmitClient, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	queuedCount := 0
	for range 100 {
		if sender.Send(&pb.LedgerSubmission{}) {
			queuedCount++
		}
	}
	require.Contains(t, []int{10, 11}, queuedCount)
	sender.Close()
	require.False(t, sender.Send(&pb.LedgerSubmission{}))
}

func TestStopWaitsForRunningHandlers(t *testing.T) {
	server, sender := startSender(t)
	sender.Send(newSubmission("a"))
	<-server.received
	server.Stop()
	require.Zero(t, server.handlerCount.Load())
}

func TestBackoffGrowsToItsLimit(t *testing.T) {
	var backoff Backoff
	require.Less(t, backoff.NextDelay(), minRetryDelay)
	for range 100 {
		require.Less(t, backoff.NextDelay(), maxRetryDelay)
	}
	require.GreaterOrEqual(t, backoff.NextDelay(), maxRetryDelay/2)
}
