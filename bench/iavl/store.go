package main

import (
	"context"
	"log/slog"
	"math"
	"net"

	"google.golang.org/grpc"

	"github.com/maren-ledger/maren/bench/fixture"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var (
	chain = protocol.NewChain("benchmark")
	// Each peer serves with at most a quarter of the cores.
	peerNames = []string{"peer-0", "peer-1", "peer-2", "peer-3"}
)

type peer struct {
	pb.UnimplementedSyncServiceServer
	chunks  *statesync.Server
	version *store.Version
}

func (p peer) FetchChunk(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
	return p.chunks.ServeChunk("receiver", request, parts, func(uint64) (*store.Version, error) { return p.version.Retain(), nil })
}

// startPeer serves version until the process exits.
func startPeer(version *store.Version) *grpc.ClientConn {
	key, listener := protocol.GeneratePrivateKey(), requireValue(net.Listen("tcp", "127.0.0.1:0"))
	publicKey := key.Public()
	node := &pb.Node{Registration: &pb.NodeRegistration{Operator: "operator", NodeKey: publicKey[:]}}
	registry := requireValue(protocol.DecodeRegistry([]*pb.Row{{Key: protocol.TableNodes.Key("node"), Value: protocol.Marshal(node)}}))
	server := requireValue(transport.NewServer(key, func() *protocol.Registry { return registry }))
	pb.RegisterSyncServiceServer(server, peer{chunks: statesync.NewServer(chain, math.MaxInt, nil), version: version})
	go func() { requireSuccess(server.Serve(listener)) }()
	return requireValue(transport.Dial(&pb.NodeRegistration{Address: listener.Addr().String(), NodeKey: publicKey[:]}, key))
}

// prepareStore restores by checkpoint sync, so the time includes the peers' proofs and TLS.
func prepareStore(sourceDirectory string, state fixture.State) (measure func(directory string, rounds []*pb.WriteLog) measurement, stop func()) {
	requireSuccess(state.Build(sourceDirectory, chain))
	source := requireValue(store.Open(sourceDirectory, chain, store.Options{}))
	version, connections := source.AcquireLatest(), map[string]*grpc.ClientConn{}
	for _, name := range peerNames {
		connections[name] = startPeer(version)
	}
	config := statesync.Config{
		Chain: chain, Progress: statesync.NewProgress(nil), Logger: slog.New(slog.DiscardHandler),
		ListPeers: func() []string { return peerNames },
		Connect:   func(name string) (*grpc.ClientConn, error) { return connections[name], nil },
		GetRoot:   func(context.Context, uint64) (protocol.Hash, error) { return version.Root(), nil },
	}
	return func(directory string, rounds []*pb.WriteLog) (result measurement) {
		var restored *store.Store
		result.restore = measureDuration(func() {
			restorer := requireValue(store.OpenRestorer(directory, chain, store.Options{}))
			requireSuccess(statesync.Download(context.Background(), restorer, config))
			restored = requireValue(restorer.Finish(0, version.Root(), nil))
		})
		result.write = measureDuration(func() {
			commitRounds(restored, rounds)
			requireSuccess(restored.Close())
		})
		return result
	}, func() { requireSuccess(source.Close()) }
}

// commitRounds commits one round while it applies the next, as a compute node does.
func commitRounds(target *store.Store, rounds []*pb.WriteLog) {
	applied := make(chan *store.Version)
	go func() {
		defer close(applied)
		tip := target.AcquireLatest()
		for _, round := range rounds {
			child := requireValue(tip.Apply(round))
			tip.Release()
			tip = child
			applied <- child.Retain()
		}
		tip.Release()
	}()
	for version := range applied {
		requireSuccess(target.Commit(version))
		version.Release()
	}
}
