package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestOnlyAnonymousCallsAreRateLimitedAndLargeOnesCountMore(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Config{})
	registry, err := protocol.NewGenesisRegistry(network.Genesis)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		interceptor := limitAnonymousCalls(ratelimit.NewRateLimiter(1), func() *protocol.Registry { return registry })
		connection, _ := net.Pipe()
		callMethod := func(key *protocol.PrivateKey, method string, responseBytes int) codes.Code {
			info := callerInfo{connection: &meteredConnection{Conn: connection}}
			info.State.PeerCertificates = []*x509.Certificate{{PublicKey: ed25519.PublicKey(key.PublicBytes())}}
			ctx := messageMeter{}.TagRPC(peer.NewContext(t.Context(), &peer.Peer{AuthInfo: info}), nil)
			_, err := interceptor(ctx, &pb.ReadLedgerRequest{}, &grpc.UnaryServerInfo{FullMethod: method}, func(context.Context, any) (any, error) {
				return &pb.RangeProof{Trie: make([]byte, responseBytes)}, nil
			})
			return status.Code(err)
		}
		const readLedger = pb.LedgerService_ReadLedger_FullMethodName
		unregistered := protocol.GeneratePrivateKey()
		require.Equal(t, codes.OK, callMethod(unregistered, readLedger, (protocol.RateBurstSeconds-1)*protocol.CallUnitBytes))
		require.Equal(t, codes.ResourceExhausted, callMethod(unregistered, readLedger, 0))
		require.Equal(t, codes.OK, callMethod(network.NodeKeys[network.Validators[0]].Node, readLedger, 0))
		require.Equal(t, codes.OK, callMethod(unregistered, pb.RuntimeService_Call_FullMethodName, 0))
		time.Sleep(time.Second)
		require.Equal(t, codes.OK, callMethod(unregistered, readLedger, 0))
	})
}
