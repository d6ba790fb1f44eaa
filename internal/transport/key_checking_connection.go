package transport

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// KeyCheckingConnection records who answers the unary calls of an unpinned connection. It is not safe for concurrent use.
type KeyCheckingConnection struct {
	grpc.ClientConnInterface
	node        *pb.NodeRegistration
	hasOtherKey bool
}

// NewKeyCheckingConnection returns a connection that expects the node key of node.
func NewKeyCheckingConnection(unpinned grpc.ClientConnInterface, node *pb.NodeRegistration) *KeyCheckingConnection {
	return &KeyCheckingConnection{ClientConnInterface: unpinned, node: node}
}

// Invoke checks the key of each call, because gRPC may reconnect between two calls.
func (c *KeyCheckingConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	var server peer.Peer
	err := c.ClientConnInterface.Invoke(ctx, method, request, response, append(slices.Clip(options), grpc.Peer(&server))...)
	info, _ := server.AuthInfo.(credentials.TLSInfo)
	if key, found := getCertificateKey(info.State); !found || !bytes.Equal(key[:], c.node.GetNodeKey()) {
		c.hasOtherKey = true
	}
	return err
}

// IsAuthenticated reports whether every call so far has reached the holder of the expected key.
func (c *KeyCheckingConnection) IsAuthenticated() bool { return !c.hasOtherKey }
