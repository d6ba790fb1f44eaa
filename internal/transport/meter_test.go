package transport

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestDataFramesAreChargedUntilDecodedHoweverReadsAreSplit(t *testing.T) {
	stream := bytes.NewBufferString(http2.ClientPreface)
	frames := http2.NewFramer(stream, nil)
	for _, sizeBytes := range []int{0, 1, 70000} {
		require.NoError(t, frames.WriteData(1, false, make([]byte, sizeBytes)))
		require.NoError(t, frames.WritePing(false, [8]byte{}))
	}
	for _, readBytes := range []int{1, 7, 9, 100, stream.Len()} {
		c := &meteredConnection{reservation: ratelimit.NewBudget(1, 1<<20).OpenReservation("", nil), inbound: frameScanner{remainingBytes: clientPrefaceBytes}}
		for input := range slices.Chunk(stream.Bytes(), readBytes) {
			c.addInput(c.inbound.countData(input))
		}
		require.Equal(t, 70001+2*frameOverheadBytes, c.reservation.AddBytes(0))
		c.addInput(-70001, 0)
		require.Zero(t, c.reservation.AddBytes(0))
	}
}

// GetLatestBlock answers with the bytes that are charged to the caller, as part_count.
func (*testServer) GetLatestBlock(ctx context.Context, _ *pb.GetLatestBlockRequest) (*pb.GetLatestBlockResponse, error) {
	charged := GetStreamMeter(ctx).connection.reservation
	return &pb.GetLatestBlockResponse{Block: &pb.SignedBlock{PartCount: uint32(charged.AddBytes(0))}}, nil
}

// messagePrefixBytes precede each gRPC message.
const messagePrefixBytes = 5

func TestCompletedCallsUseUpNoBudget(t *testing.T) {
	service := dialService(t, startServer(t).node, nil)
	for _, sizeBytes := range []int{0, 100, 30 << 10} {
		_, err := service.ReadLedger(t.Context(), &pb.ReadLedgerRequest{Start: make([]byte, sizeBytes), Height: uint64(7 * sizeBytes)})
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		response, _ := service.GetLatestBlock(t.Context(), &pb.GetLatestBlockRequest{})
		return response.GetBlock().GetPartCount() == streamOverheadBytes+messagePrefixBytes+frameOverheadBytes
	}, time.Minute, time.Millisecond)
}

func TestMessageIsChargedUntilItsHandlerReceivesTheNext(t *testing.T) {
	const sizeBytes = 1 << 20
	server := startServer(t)
	for range cap(server.received) {
		server.received <- ""
	}
	defer func() { <-server.received }() // After a failure, Stop would wait for the blocked handler.
	service := dialService(t, server.node, getNodeKey("north-0"))
	isCharged := func() bool {
		response, _ := service.GetLatestBlock(t.Context(), &pb.GetLatestBlockRequest{})
		return response.GetBlock().GetPartCount() > sizeBytes+2*streamOverheadBytes
	}
	stream, err := service.Submit(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(newSubmission(string(make([]byte, sizeBytes)))))
	require.Eventually(t, isCharged, time.Minute, time.Millisecond)
	// These round trips leave the blocked handler time to decode the message.
	for range 100 {
		require.True(t, isCharged())
	}
	<-server.received
	require.Eventually(t, func() bool { return !isCharged() }, time.Minute, time.Millisecond)
}

func TestClientLimitFollowsDescriptorsAndMemory(t *testing.T) {
	require.Equal(t, 256, computeClientLimit(256, 64<<30))
	require.Equal(t, 4096, computeClientLimit(1<<20, 1<<30))
	require.Equal(t, 8192, computeClientLimit(1<<20, 8<<30))
	require.Equal(t, 16384, computeClientLimit(1<<20, 1<<40))
}
