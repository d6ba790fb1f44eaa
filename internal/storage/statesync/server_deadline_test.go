package statesync

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type deadlineStream struct {
	countingStream
	ctx context.Context
}

func (s *deadlineStream) Context() context.Context { return s.ctx }

// Only a request that lasts for its whole timeout makes the scheduler raise the timeout.
func TestRateLimitedRequestFailsOnlyAtItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, server, startTime := newOrigin(t), NewServer(testChain, 1<<10, nil), time.Now()
		require.True(t, server.bandwidth.AllowN(startTime, protocol.MaxEncodedChunkBytes))
		ctx, cancel := context.WithTimeout(t.Context(), minTimeout)
		defer cancel()
		request := &pb.ChunkRequest{MaxBytes: protocol.MaxChunkBytes}
		require.Error(t, server.ServeChunk("peer", request, &deadlineStream{ctx: ctx}, source.acquireVersion))
		require.Equal(t, minTimeout, time.Since(startTime))
	})
}
