package broadcast

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestRelayReachesEveryOtherValidator(t *testing.T) {
	validators := createValidators(t, 4)
	startValidators(t, validators...)
	validators[0].path.RelayTransaction([]byte("transaction"))
	for _, v := range validators[1:] {
		require.Equal(t, []byte("transaction"), <-v.relayed)
	}
}

func TestProposalWaitsOneSecondForItsTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, source := time.Now(), &mockSource{}
		path := New(Options{Network: source}, &mockConsensus{})
		late := [][]byte{[]byte("late")}
		time.AfterFunc(990*time.Millisecond, func() { path.transactions.add(late) })
		collected, err := path.CollectTransactions(t.Context(), "proposer", new(transactionCache).add(late))
		require.NoError(t, err)
		require.Equal(t, late, collected)
		require.WithinDuration(t, start, source.fetchTime, 10*time.Millisecond)

		collectedAt := time.Now()
		_, err = path.CollectTransactions(t.Context(), "proposer", new(transactionCache).add([][]byte{[]byte("missing")}))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.InDelta(t, time.Second, time.Since(collectedAt), float64(transactionPollInterval))
	})
}

func TestDroppedProposalDoesNotCancelTheOtherHubsCopy(t *testing.T) {
	message := &pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Proposal{Proposal: &pb.CompactProposal{}}}
	consensus := &mockConsensus{}
	path := New(Options{}, consensus)
	// The first hub has used up its link's tasks.
	for freeTaskCount := range 2 {
		link, hub := &inboundLink{Path: path}, &Peer{}
		link.tasks.SetLimit(freeTaskCount)
		link.receiveBatch(t.Context(), hub, &pb.ConsensusBatch{Messages: []*pb.ConsensusMessage{message}})
		require.NoError(t, link.tasks.Wait())
		require.EqualValues(t, freeTaskCount, consensus.proposalCount.Load())
	}
}

func TestServiceRefusesOtherKeys(t *testing.T) {
	v := createValidators(t, 4)[0]
	startValidators(t, v)
	for _, key := range []*protocol.PrivateKey{nil, protocol.GeneratePrivateKey()} {
		connection, err := transport.Dial(v.path.options.GetRegistry().Nodes[v.path.options.Name].Registration, key)
		require.NoError(t, err)
		client := pb.NewConsensusServiceClient(connection)
		_, err = client.FetchTransactions(t.Context(), &pb.FetchTransactionsRequest{})
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		blocks, err := client.FetchBlocks(t.Context(), &pb.FetchBlocksRequest{FirstHeight: 1})
		require.NoError(t, err)
		_, err = blocks.Recv()
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		messages, err := client.Push(t.Context())
		require.NoError(t, err)
		// Send returns io.EOF if the refusal has already arrived.
		if err := messages.Send(&pb.ConsensusBatch{}); err != nil {
			require.ErrorIs(t, err, io.EOF)
		}
		_, err = messages.CloseAndRecv()
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		require.NoError(t, connection.Close())
	}
}

func TestBacklogKeepsTheNewestMessagesUntilTheyAreDue(t *testing.T) {
	path, sender := New(Options{}, &mockConsensus{}), &Peer{}
	var delivered []int32
	for round := range int32(maxBacklogMessages + 2) {
		path.DeliverAt(sender, Position{7, round}, 1, func() { delivered = append(delivered, round) })
	}
	sender.backlog.deliverDue(Position{6, 100})
	require.Empty(t, delivered)
	sender.backlog.deliverDue(Position{7, 3})
	sender.backlog.deliverDue(Position{8, 0})
	require.Equal(t, []int32{2, 3}, delivered)
	require.Empty(t, sender.backlog.messages)
}

func TestTransactionCacheIsBounded(t *testing.T) {
	var cache transactionCache
	oldest := cache.add([][]byte{[]byte("oldest")})
	var newest []byte
	for index := range uint64(2*generationBytes/protocol.MaxLedgerTransactionBytes + 1) {
		newest = cache.add([][]byte{binary.BigEndian.AppendUint64(make([]byte, protocol.MaxLedgerTransactionBytes-8), index)})
	}
	_, missing := cache.find(oldest)
	require.Equal(t, oldest, missing)
	found, _ := cache.find(bytes.Repeat(newest, 100))
	require.Len(t, found, protocol.MaxBlockBytes/protocol.MaxLedgerTransactionBytes)
}
