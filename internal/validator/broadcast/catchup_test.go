package broadcast

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// mockSource is a Network whose validators have remainingCount blocks and no transactions.
type mockSource struct {
	Network
	pb.ConsensusServiceClient
	grpc.ClientStream
	ctx            context.Context
	remainingCount int
	blockDelay     time.Duration
	fetchTime      time.Time
}

func (s *mockSource) Connect(string) (pb.ConsensusServiceClient, error) { return s, nil }

func (s *mockSource) FetchTransactions(context.Context, *pb.FetchTransactionsRequest, ...grpc.CallOption) (*pb.LedgerSubmission, error) {
	s.fetchTime = time.Now()
	return &pb.LedgerSubmission{}, nil
}

func (s *mockSource) FetchBlocks(ctx context.Context, _ *pb.FetchBlocksRequest, _ ...grpc.CallOption) (pb.ConsensusService_FetchBlocksClient, error) {
	s.ctx = ctx
	return s, nil
}

func (s *mockSource) Recv() (*pb.CommittedBlock, error) {
	if s.remainingCount == 0 {
		return nil, io.EOF
	}
	s.remainingCount--
	return &pb.CommittedBlock{}, wait.Sleep(s.ctx, s.blockDelay)
}

func TestSlowValidatorKeepsItsSourceOfBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consensus := &mockConsensus{firstBlockDelay: 2 * fetchTimeout}
		path := New(Options{Network: &mockSource{remainingCount: 12, blockDelay: time.Millisecond}}, consensus)
		require.ErrorIs(t, path.fetchBlocks(t.Context(), &Peer{}, 1), io.EOF)
		require.EqualValues(t, 12, consensus.GetCommittedHeight())
	})
}

func TestSlowSourceOfBlocksIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := New(Options{Network: &mockSource{remainingCount: 12, blockDelay: fetchTimeout / 2}}, &mockConsensus{})
		require.ErrorIs(t, path.fetchBlocks(t.Context(), &Peer{}, 1), context.Canceled)
	})
}

func TestPendingDirectoryFetchesBlocksWithoutVotes(t *testing.T) {
	const name, height = "validator-0", 100
	rows, err := protocol.ListGenesisRows(ledgertest.NewNetwork(ledgertest.Config{}).Genesis)
	require.NoError(t, err)
	pending := &pb.Node{Registration: &pb.NodeRegistration{Name: name, NodeKey: protocol.GeneratePrivateKey().PublicBytes()}}
	registry, err := protocol.DecodeRegistry(append(rows, &pb.Row{Key: protocol.TablePendingNodes.Key(name), Value: protocol.Marshal(pending)}))
	require.NoError(t, err)
	listSources := func(validator string, voteHeight int64) []*Peer {
		path := New(Options{Name: validator, Network: &mockSource{}, GetRegistry: func() *protocol.Registry { return registry }}, &mockConsensus{})
		defer path.Close()
		for _, peer := range path.peers.getIndex().byName {
			path.RecordVote(peer, peer, voteHeight)
		}
		return path.listSources(&lagState{}, height)
	}
	synctest.Test(t, func(t *testing.T) {
		require.Len(t, listSources(name, 0), 3)
		require.Empty(t, listSources(name, height), "the old directory gets votes")
		require.Empty(t, listSources("validator-1", 0))
	})
}
