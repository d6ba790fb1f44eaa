package statesync

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestLaterRetentionsOfARequesterKeepTheVersionThatItStillReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, server := newOrigin(t), NewServer(testChain, math.MaxInt, nil)
		requestChunk := func(request *pb.ChunkRequest) error {
			return server.ServeChunk("backup", request, &countingStream{}, source.acquireVersion)
		}
		require.NoError(t, requestChunk(&pb.ChunkRequest{Retain: true}))
		for range 10 {
			source.writeRows(1)
			require.NoError(t, requestChunk(&pb.ChunkRequest{Retain: true}))
			require.NoError(t, requestChunk(&pb.ChunkRequest{Version: 1}))
		}
		require.ErrorContains(t, requestChunk(&pb.ChunkRequest{Version: 2}), "is pruned")

		time.Sleep(protocol.CheckpointIdleTimeout)
		synctest.Wait()
		require.ErrorContains(t, requestChunk(&pb.ChunkRequest{Version: 1}), "is pruned")
	})
}
