package transport

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"

	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// Fixed windows let a whole batch leave without waiting for a round trip, and turn off gRPC's
	// bandwidth estimation, which answers received data with pings.
	streamWindowBytes     = protocol.MaxBatchBytes
	connectionWindowBytes = 4 * streamWindowBytes
	maxConcurrentStreams  = 256

	handshakeTimeout = 5 * time.Second
	// keepaliveInterval is the least that gRPC permits.
	keepaliveInterval = 10 * time.Second
	// keepaliveTimeout also becomes TCP_USER_TIMEOUT, so a partitioned connection is replaced
	// instead of waiting for TCP's exponential retransmission timer after the partition ends.
	keepaliveTimeout = 5 * time.Second
)

// gRPC's default delay grows to two minutes, for which a restarted node would stay unreachable.
var reconnectBackoff = backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second}

// NewServer returns a server that identifies itself with key. Its Stop method waits for running
// handlers, so the caller may close their databases afterwards. Callers whose key is in the registry
// have a budget of connections and memory apart from that of clients, and no limit on their calls.
// Options override the defaults.
func NewServer(key *protocol.PrivateKey, getRegistry func() *protocol.Registry, options ...grpc.ServerOption) (*grpc.Server, error) {
	serverCredentials, err := newServerCredentials(key)
	if err != nil {
		return nil, err
	}
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(meteredCredentials{
			TransportCredentials: serverCredentials, getRegistry: getRegistry,
			clients: ratelimit.NewBudget(protocol.MaxConnections, protocol.MaxClientBufferBytes),
			nodes:   ratelimit.NewBudget(protocol.MaxConnections, protocol.MaxPeerBufferBytes),
		}),
		grpc.StatsHandler(messageMeter{}),
		grpc.ChainStreamInterceptor(meterStream),
		grpc.ChainUnaryInterceptor(limitAnonymousCalls(ratelimit.NewRateLimiter(protocol.MaxAnonymousCallRate), getRegistry)),
		grpc.ForceServerCodecV2(codec),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.MaxRecvMsgSize(protocol.MaxPeerMessageBytes),
		grpc.MaxConcurrentStreams(maxConcurrentStreams),
		grpc.MaxHeaderListSize(protocol.MaxHeaderBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
	}, options...)...), nil
}

// Dial returns a connection to the holder of node's node_key. It connects on first use and
// reconnects by itself. A nil key makes the caller an anonymous client.
func Dial(node *pb.NodeRegistration, key *protocol.PrivateKey) (*grpc.ClientConn, error) {
	clientCredentials, err := newClientCredentials(node, key)
	if err != nil {
		return nil, err
	}
	maxMessageBytes := protocol.MaxPeerMessageBytes
	if key == nil {
		maxMessageBytes = protocol.MaxClientMessageBytes
	}
	// The scheme and the dialer keep a registered address from selecting a resolver or a Unix socket.
	return grpc.NewClient("passthrough:///"+node.GetAddress(),
		grpc.WithContextDialer(dialTCP),
		grpc.WithTransportCredentials(clientCredentials),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: handshakeTimeout}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes), grpc.ForceCodecV2(codec)),
		grpc.WithMaxHeaderListSize(protocol.MaxHeaderBytes),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
	)
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}
