package statesync

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	testRowCount   = 10_000
	testValueBytes = 200
	testStateBytes = testRowCount * (testValueBytes + len("row/00000"))
	testChunkBytes = 16 << 10
)

var testChain = protocol.NewChain("test")

// origin is the finalized history of a runtime. It keeps only its newest version.
type origin struct {
	t     testing.TB
	store *store.Store

	mutex  sync.Mutex
	random *rand.ChaCha8
	logs   []*pb.WriteLog
	roots  []protocol.Hash
}

func newOrigin(t testing.TB) *origin {
	s, err := store.Open("origin", testChain, store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	o := &origin{t: t, store: s, random: rand.NewChaCha8([32]byte{})}
	o.writeRows(testRowCount)
	require.NoError(t, s.Flush())
	return o
}

// writeRows finalizes a version with new values in rowCount random rows.
func (o *origin) writeRows(rowCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	writes, value := store.NewBuffer(nil), make([]byte, testValueBytes)
	for _, index := range rand.New(o.random).Perm(testRowCount)[:rowCount] {
		_, _ = o.random.Read(value)
		writes.Set(fmt.Appendf(nil, "row/%05d", index), value)
	}
	parent := o.store.AcquireLatest()
	defer parent.Release()
	child, err := parent.Apply(writes.BuildWriteLog())
	assert.NoError(o.t, err)
	defer child.Release()
	assert.NoError(o.t, o.store.Commit(child))
	o.logs, o.roots = append(o.logs, writes.BuildWriteLog()), append(o.roots, child.Root())
}

func (o *origin) acquireVersion(number uint64) (*store.Version, error) {
	latest := o.store.AcquireLatest()
	if number != 0 && number != latest.Number() {
		latest.Release()
		return nil, fmt.Errorf("version=%d is pruned", number)
	}
	return latest, nil
}

func (o *origin) getRoot(_ context.Context, number uint64) (protocol.Hash, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if number > uint64(len(o.roots)) {
		return protocol.Hash{}, context.DeadlineExceeded
	}
	return o.roots[number-1], nil
}

// finishRestore fails the test unless restorer reaches the newest root.
func (o *origin) finishRestore(restorer *store.Restorer) {
	restored, err := restorer.Finish(uint64(len(o.roots)), o.roots[len(o.roots)-1], func(number uint64) (*pb.WriteLog, error) { return o.logs[number-1], nil })
	require.NoError(o.t, err)
	require.NoError(o.t, restored.Close())
}

type chunkHandler func(*pb.ChunkRequest, pb.SyncService_FetchChunkServer) error

func (o *origin) newHonestHandler() chunkHandler {
	server := NewServer(testChain, math.MaxInt, nil)
	return func(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
		return server.ServeChunk("receiver", request, parts, o.acquireVersion)
	}
}

// proveChunk returns the honest answer to request, for a hostile handler to alter.
func (o *origin) proveChunk(request *pb.ChunkRequest) (*pb.ChunkHeader, *pb.RangeProof) {
	latest := o.store.AcquireLatest()
	defer latest.Release()
	proof, err := latest.Prove(protocol.KeyRange{Start: request.Start, End: request.End}, protocol.MaxChunkRows, min(int(request.MaxBytes), testChunkBytes))
	assert.NoError(o.t, err)
	return &pb.ChunkHeader{Version: latest.Number()}, proof
}

func encodePart(header *pb.ChunkHeader, proof *pb.RangeProof) *pb.ChunkPart {
	data := bytes.Clone(new(Codec).encodeProof(proof))
	header.DataBytes = uint32(len(data))
	return &pb.ChunkPart{Header: header, Data: data}
}

type testPeer struct {
	pb.UnimplementedSyncServiceServer
	handle       chunkHandler
	connection   *grpc.ClientConn
	requestCount atomic.Int32
}

func (p *testPeer) FetchChunk(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
	p.requestCount.Add(1)
	return p.handle(request, parts)
}

func startPeer(t *testing.T, handle chunkHandler) *testPeer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	peer, server := &testPeer{handle: handle}, grpc.NewServer(grpc.WaitForHandlers(true))
	pb.RegisterSyncServiceServer(server, peer)
	go func() { _ = server.Serve(listener) }()
	peer.connection, err = grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, peer.connection.Close())
		server.Stop()
	})
	return peer
}

// buildConfig makes the first peer receive the first request.
func (o *origin) buildConfig(peers ...*testPeer) Config {
	var names []string
	for _, peer := range peers {
		names = append(names, peer.connection.Target())
	}
	return Config{
		Chain: testChain, MinVersion: uint64(len(o.roots)), GetRoot: o.getRoot, ChunkBytes: testChunkBytes,
		ListPeers: func() []string { return names },
		Connect:   func(name string) (*grpc.ClientConn, error) { return peers[slices.Index(names, name)].connection, nil },
		Progress:  NewProgress(nil), Logger: slog.New(slog.NewTextHandler(o.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
}

func countFailures(config Config, kind failure) int {
	return int(testutil.ToFloat64(config.Progress.failures.WithLabelValues(string(kind))))
}

func openRestorer(t *testing.T, fs vfs.FS) *store.Restorer {
	restorer, err := store.OpenRestorer("state", testChain, store.Options{FS: fs})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, restorer.Close()) })
	return restorer
}
