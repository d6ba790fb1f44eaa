package statesync

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestDownloadCompletesAlthoughEveryCheckpointIsPrunedAfterOneChunk(t *testing.T) {
	source := newOrigin(t)
	newPeer := func() *testPeer {
		serve := source.newHonestHandler()
		return startPeer(t, func(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
			source.writeRows(20)
			return serve(request, parts)
		})
	}
	first, second := newPeer(), newPeer()
	restorer, config := openRestorer(t, vfs.NewMem()), source.buildConfig(first, second)
	require.NoError(t, Download(t.Context(), restorer, config))
	source.finishRestore(restorer)
	require.EqualValues(t, testStateBytes, config.Progress.GetRestoredBytes())
	require.Less(t, int(config.Progress.GetDownloadedBytes()), testStateBytes*115/100)
	require.Positive(t, min(first.requestCount.Load(), second.requestCount.Load()))
}

func TestPeerIsBannedForItsFirstInvalidChunk(t *testing.T) {
	source := newOrigin(t)
	alterProof := func(alter func(*pb.ChunkHeader, *pb.RangeProof)) func(*pb.ChunkRequest) *pb.ChunkPart {
		return func(request *pb.ChunkRequest) *pb.ChunkPart {
			header, proof := source.proveChunk(request)
			alter(header, proof)
			return encodePart(header, proof)
		}
	}
	alterPart := func(alter func(*pb.ChunkPart)) func(*pb.ChunkRequest) *pb.ChunkPart {
		return func(request *pb.ChunkRequest) *pb.ChunkPart {
			part := encodePart(source.proveChunk(request))
			alter(part)
			return part
		}
	}
	for name, buildPart := range map[string]func(*pb.ChunkRequest) *pb.ChunkPart{
		"corrupt value": alterProof(func(_ *pb.ChunkHeader, proof *pb.RangeProof) { proof.Rows[3].Value = []byte("forged") }),
		"omitted row":   alterProof(func(_ *pb.ChunkHeader, proof *pb.RangeProof) { proof.Rows = slices.Delete(proof.Rows, 3, 4) }),
		"empty state":   alterProof(func(_ *pb.ChunkHeader, proof *pb.RangeProof) { proof.Reset() }),
		"too many rows": alterProof(func(_ *pb.ChunkHeader, proof *pb.RangeProof) {
			proof.Rows = slices.Repeat([]*pb.Row{{}}, protocol.MaxChunkRows+1)
		}),
		"older version":      alterProof(func(header *pb.ChunkHeader, _ *pb.RangeProof) { header.Version-- }),
		"unknown reused run": alterProof(func(header *pb.ChunkHeader, _ *pb.RangeProof) { header.ReusedRuns = []uint32{math.MaxUint32} }),
		"truncated":          alterPart(func(part *pb.ChunkPart) { part.Data = part.Data[:100] }),
		"no header":          alterPart(func(part *pb.ChunkPart) { part.Header = nil }),
		"oversized":          alterPart(func(part *pb.ChunkPart) { part.Header.DataBytes = math.MaxUint32 }),
		"decompression bomb": alterPart(func(part *pb.ChunkPart) { binary.PutUvarint(part.Data, math.MaxInt32) }),
		"another range": func(request *pb.ChunkRequest) *pb.ChunkPart {
			request.Start = []byte("row/00500")
			return encodePart(source.proveChunk(request))
		},
		"ends early": alterPart(func(*pb.ChunkPart) {}),
	} {
		t.Run(name, func(t *testing.T) {
			hostile := startPeer(t, func(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
				return parts.Send(buildPart(request))
			})
			restorer, config := openRestorer(t, vfs.NewMem()), source.buildConfig(hostile, startPeer(t, source.newHonestHandler()))
			if name == "ends early" {
				config.ChunkBytes = protocol.MaxChunkBytes
			}
			require.NoError(t, Download(t.Context(), restorer, config))
			source.finishRestore(restorer)
			require.Equal(t, 1, countFailures(config, failureInvalid))
			require.EqualValues(t, testStateBytes, config.Progress.GetRestoredBytes())
		})
	}
}

func TestUnprovableMisbehaviourCostsOnlyThePeersOwnChunks(t *testing.T) {
	source := newOrigin(t)
	for name, handle := range map[string]chunkHandler{
		"invented checkpoint": func(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
			header, proof := source.proveChunk(request)
			header.Version = math.MaxUint64
			return parts.Send(encodePart(header, proof))
		},
		"false hints": func(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
			header, proof := source.proveChunk(request)
			header.RemainingBytes = math.MaxUint64
			if len(proof.Rows) > 0 {
				header.SplitKey = slices.Concat(proof.Rows[len(proof.Rows)-1].Key, []byte{1})
			}
			return parts.Send(encodePart(header, proof))
		},
		"never ends its answer": func(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
			err := parts.Send(encodePart(source.proveChunk(request)))
			<-parts.Context().Done()
			return errors.Join(err, parts.Context().Err())
		},
		"fails at once": func(*pb.ChunkRequest, pb.SyncService_FetchChunkServer) error { return errors.New("refused") },
	} {
		t.Run(name, func(t *testing.T) {
			hostile := startPeer(t, handle)
			restorer, config := openRestorer(t, vfs.NewMem()), source.buildConfig(hostile, startPeer(t, source.newHonestHandler()))
			require.NoError(t, Download(t.Context(), restorer, config))
			source.finishRestore(restorer)
			require.Positive(t, hostile.requestCount.Load())
			require.EqualValues(t, testStateBytes, config.Progress.GetRestoredBytes())
		})
	}
}

func TestDownloadWaitsForItsFirstPeer(t *testing.T) {
	source := newOrigin(t)
	restorer, config := openRestorer(t, vfs.NewMem()), source.buildConfig(startPeer(t, source.newHonestHandler()))
	peers, callCount := config.ListPeers(), 0
	config.ListPeers = func() []string {
		if callCount++; callCount < 3 {
			return nil
		}
		return peers
	}
	require.NoError(t, Download(t.Context(), restorer, config))
	source.finishRestore(restorer)
}

func TestPowerLossKeepsFinishedRangesAndPenalizesNoPeer(t *testing.T) {
	source, disk := newOrigin(t), storetest.NewDisk()
	ctx, cancel := context.WithCancel(t.Context())
	cutPower := sync.OnceValue(func() *vfs.MemFS {
		defer cancel()
		return disk.CrashClone(vfs.CrashCloneCfg{})
	})
	peer := startPeer(t, source.newHonestHandler())
	interrupted := source.buildConfig(peer)
	interrupted.GetRoot = func(ctx context.Context, version uint64) (protocol.Hash, error) {
		if int(interrupted.Progress.GetRestoredBytes()) >= testStateBytes*3/4 {
			cutPower()
		}
		return source.getRoot(ctx, version)
	}
	require.ErrorIs(t, Download(ctx, openRestorer(t, disk), interrupted), context.Canceled)
	require.Zero(t, countFailures(interrupted, failureUnavailable)+countFailures(interrupted, failureInvalid))

	source.writeRows(100)
	restorer, resumed := openRestorer(t, cutPower()), source.buildConfig(startPeer(t, source.newHonestHandler()))
	require.NoError(t, Download(t.Context(), restorer, resumed))
	source.finishRestore(restorer)
	require.LessOrEqual(t, int(resumed.Progress.GetRestoredBytes()), testStateBytes*30/100)
}

func TestOnlyChangedRowsAreDownloadedAfterAGap(t *testing.T) {
	source, restorer := newOrigin(t), openRestorer(t, vfs.NewMem())
	peer := startPeer(t, source.newHonestHandler())
	require.NoError(t, Download(t.Context(), restorer, source.buildConfig(peer)))

	source.writeRows(20)
	require.NoError(t, restorer.ForgetRanges())
	config := source.buildConfig(peer)
	require.NoError(t, Download(t.Context(), restorer, config))
	source.logs[1] = nil
	source.finishRestore(restorer)
	require.Less(t, int(config.Progress.GetDownloadedBytes()), testStateBytes/5)
}

func TestExactVersionIsRetainedWhileTheStateMovesOn(t *testing.T) {
	source := newOrigin(t)
	serve := source.newHonestHandler()
	var isRetained atomic.Bool
	config := source.buildConfig(startPeer(t, func(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
		if isRetained.Swap(true) {
			source.writeRows(20)
		}
		return serve(request, parts)
	}))
	config.IsExact = true
	restorer := openRestorer(t, vfs.NewMem())
	require.NoError(t, Download(t.Context(), restorer, config))
	restored, err := restorer.Finish(1, source.roots[0], nil)
	require.NoError(t, err)
	require.NoError(t, restored.Close())
}
