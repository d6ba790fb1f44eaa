package validator

import (
	"context"
	"crypto/sha256"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxFingerprintPageRate bounds the pages per second that one validator gets.
const maxFingerprintPageRate = 50

type syncService struct {
	pb.UnimplementedSyncServiceServer
	*validator
	chunks      *statesync.Server
	pageBudgets *ratelimit.Table[string, *ratelimit.Bucket]
}

func newSyncService(v *validator) *syncService {
	maxBytesPerSecond := v.directory.Config.SyncServingMiBPerSecond << 20
	return &syncService{
		validator: v, chunks: statesync.NewServer(v.chain, maxBytesPerSecond, cpuload.NewContentionMeter(cpuload.ReadTimes)),
		pageBudgets: ratelimit.NewTable(func(string) *ratelimit.Bucket { return ratelimit.NewBucket(maxFingerprintPageRate, 1) }),
	}
}

func (s *syncService) authorizeValidator(ctx context.Context) (name string, err error) {
	caller, err := s.identifyCaller(ctx)
	if err == nil && caller.Validator == nil {
		err = status.Errorf(codes.PermissionDenied, "node=%s is not a validator", caller.Name)
	}
	return caller.GetName(), err
}

func (s *syncService) FetchChunk(request *pb.ChunkRequest, parts pb.SyncService_FetchChunkServer) error {
	name, err := s.authorizeValidator(parts.Context())
	if err != nil {
		return err
	}
	if request.Runtime != "" {
		return status.Errorf(codes.InvalidArgument, "runtime=%.64q, expected none: validators hold only the ledger", request.Runtime)
	}
	return s.chunks.ServeChunk(name, request, parts, func(height uint64) (*store.Version, error) {
		// The next block proves the state.
		block, err := s.recent.acquireBlock(height + min(height, 1))
		if err != nil {
			return nil, err
		}
		return block.state, nil
	})
}

func (s *syncService) FetchConsensusState(ctx context.Context, request *pb.ConsensusStateRequest) (*pb.ConsensusState, error) {
	if _, err := s.authorizeValidator(ctx); err != nil {
		return nil, err
	}
	// The caller may have seen the next block before this validator has.
	if err := s.recent.waitForHeight(ctx, request.Height+1); err != nil {
		return nil, err
	}
	return s.archive.blocks.ExportState(request.Height)
}

func (s *syncService) FetchFingerprints(ctx context.Context, request *pb.FingerprintsRequest) (*pb.Fingerprints, error) {
	name, err := s.authorizeValidator(ctx)
	if err != nil {
		return nil, err
	}
	// The Server charges only for bytes that are sent, and a page is read and hashed also if the caller holds it.
	budget := s.pageBudgets.Get(name)
	budget.Charge(1)
	if err := budget.Wait(ctx); err != nil {
		return nil, err
	}
	return s.archive.buildFingerprintsResponse(request)
}

func (a archive) buildFingerprintsResponse(request *pb.FingerprintsRequest) (*pb.Fingerprints, error) {
	page, hasEarlierPages, err := a.loadFingerprintPage(request.PageIndex)
	if err != nil {
		return nil, err
	}
	if hash := protocol.Hash(sha256.Sum256(page)); slices.ContainsFunc(request.HeldPageHashes, hash.Equal) {
		return &pb.Fingerprints{HeldPageHash: hash[:], HasEarlierPages: hasEarlierPages}, nil
	}
	return &pb.Fingerprints{Page: page, HasEarlierPages: hasEarlierPages}, nil
}
