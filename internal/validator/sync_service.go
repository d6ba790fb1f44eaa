package validator

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

type syncService struct {
	pb.UnimplementedSyncServiceServer
	*validator
	chunks *statesync.Server
}

func newSyncService(v *validator) *syncService {
	return &syncService{validator: v, chunks: statesync.NewServer(v.chain, v.directory.Config.SyncServingMiBPerSecond<<20)}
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
