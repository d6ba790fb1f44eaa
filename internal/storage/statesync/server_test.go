package statesync

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// countingStream discards what it is sent.
type countingStream struct {
	pb.SyncService_FetchChunkServer
	sizeBytes int
}

func (*countingStream) Context() context.Context { return context.Background() }

func (s *countingStream) Send(part *pb.ChunkPart) error {
	s.sizeBytes += len(part.Data)
	return nil
}

func TestServerRefusesRequestsPastItsLimits(t *testing.T) {
	server := NewServer(testChain, math.MaxInt, nil)
	for _, request := range []*pb.ChunkRequest{
		{Start: make([]byte, protocol.MaxKeyBytes+2)},
		{MaxBytes: protocol.MaxChunkBytes + 1},
		{HeldRuns: make([]*pb.HeldRun, maxHeldRuns+1)},
	} {
		require.Equal(t, codes.InvalidArgument, status.Code(server.ServeChunk("peer", request, nil, nil)))
	}
	for range protocol.MaxChunkRequests {
		require.True(t, server.beginRequest(requester{peer: "peer"}))
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(server.ServeChunk("peer", &pb.ChunkRequest{}, nil, nil)))
	require.True(t, server.beginRequest(requester{peer: "other"}))
}

func TestServerKeepsToItsRateAndReleasesIdleVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newOrigin(t)
		const bytesPerSecond = 1 << 20
		server, sent, startTime := NewServer(testChain, bytesPerSecond, nil), &countingStream{}, time.Now()
		for range 10 {
			require.NoError(t, server.ServeChunk("peer", &pb.ChunkRequest{MaxBytes: protocol.MaxChunkBytes, Retain: true}, sent, source.acquireVersion))
		}
		require.InDelta(t, float64(sent.sizeBytes-protocol.MaxEncodedChunkBytes)/bytesPerSecond, time.Since(startTime).Seconds(), 0.01)

		countSessions := func() int {
			server.mutex.Lock()
			defer server.mutex.Unlock()
			return len(server.sessions)
		}
		require.Equal(t, 1, countSessions())
		time.Sleep(protocol.CheckpointIdleTimeout)
		synctest.Wait()
		require.Zero(t, countSessions())
	})
}

func FuzzDecodeProof(f *testing.F) {
	f.Add(encodePart(&pb.ChunkHeader{}, &pb.RangeProof{Rows: []*pb.Row{{Key: []byte("key"), Value: []byte("value")}, {}}, Trie: []byte{0, 2, 2}}).Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var codec Codec
		if proof, err := codec.DecodeProof(data); err == nil {
			expected := &pb.RangeProof{}
			require.NoError(t, proto.Unmarshal(codec.encoded, expected))
			require.True(t, proto.Equal(expected, proof))
		}
	})
}
