package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestNodesThatShareAllRuntimesOpenTwoStreamsForEachAndStillCall(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, node := range []string{"north-0", "north-1", "north-2"} {
		service := dialService(t, server.node, getNodeKey(node))
		for range 2 * protocol.MaxRuntimesPerNode {
			stream, err := service.Submit(ctx)
			require.NoError(t, err)
			require.NoError(t, stream.Send(newSubmission(node)))
		}
		for range 2 * protocol.MaxRuntimesPerNode {
			select {
			case text := <-server.received:
				require.Equal(t, node, text)
			case <-ctx.Done():
				require.FailNow(t, "a stream was refused", "node=%s", node)
			}
		}
		_, err := service.ReadLedger(ctx, &pb.ReadLedgerRequest{})
		require.NoError(t, err)
	}
}

func TestOpeningAStreamOnAFullConnectionTimesOutAndOpenStreamsDoNot(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	service := dialService(t, server.node, getNodeKey("north-0"))
	first, err := service.Submit(ctx)
	require.NoError(t, err)
	for range MaxConcurrentStreams - 1 {
		_, err := service.Submit(ctx)
		require.NoError(t, err)
	}
	_, err = service.Submit(ctx)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.ErrorContains(t, err, "stream_open_timeout")
	require.NoError(t, first.Send(newSubmission("text")))
	require.Equal(t, "text", <-server.received)
}
