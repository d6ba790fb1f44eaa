package e2e

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestNodeSurvivesMoreClientsThanItHasFileDescriptors(t *testing.T) {
	t.Parallel()
	const node, clientCount = "compute-0", 1100
	n := startNetwork(t, "--compute-nodes", "1", "--committee", "1+0", "--epoch", "1h")
	n.run("devnet", "stop", node)
	start := exec.Command("prlimit", "--nofile=1024:1024", binaryPath, "devnet", "restart", node)
	start.Env = append(os.Environ(), home.EnvironmentVariable+"="+n.homePath)
	require.NoError(t, start.Run())

	registration := n.readGenesisRegistry().Nodes[node].Registration
	for range clientCount {
		connection, err := transport.Dial(registration, nil)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = pb.NewRuntimeServiceClient(connection).Call(t.Context(), &pb.Request{})
		require.NoError(t, err)
	}
	// These values make the databases create new files.
	n.putValues("key", strings.Repeat("x", 64<<10), 40)
}

// countingSyncService counts the requests that it gets.
type countingSyncService struct {
	pb.UnimplementedSyncServiceServer
	requestCount atomic.Int64
}

func (s *countingSyncService) FetchStoredRounds(_ context.Context, request *pb.StoredRoundsRequest) (*pb.StoredRounds, error) {
	return nil, s.countRequest(request.Runtime)
}

func (s *countingSyncService) FetchChunk(request *pb.ChunkRequest, _ pb.SyncService_FetchChunkServer) error {
	return s.countRequest(request.Runtime)
}

func (s *countingSyncService) countRequest(runtime string) error {
	if runtime == "kv" {
		s.requestCount.Add(1)
	}
	return status.Error(codes.Unavailable, "no data")
}

func TestSyncingNodeSendsNoRequestToAConvictedNode(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+2", "--epoch", "1h")
	runtime := n.getRuntime("kv")
	convicted, syncing := runtime.Primary[1], runtime.Backup[1]
	n.run("devnet", "fault", convicted, "wrong-root")
	n.waitUntil("the node is convicted", func() bool {
		n.putValues("filler", "", 1)
		return slices.Contains(n.getStatus().Convicted, convicted)
	})
	n.run("devnet", "kill", convicted)
	service := &countingSyncService{}
	n.serveAsNode(convicted, service)

	// A request for a chunk holds keys. With three chunks, each of three sources would get one.
	n.putValues("patient-", strings.Repeat("x", 64<<10), 2*protocol.MaxChunkBytes/(64<<10)+1)
	n.run("devnet", "wipe", syncing)
	n.run("devnet", "restart", syncing)
	require.Equal(t, 1, n.countLogRecords(syncing, "msg=synced"))
	require.Zero(t, service.requestCount.Load())
}
