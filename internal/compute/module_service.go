package compute

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/replica"
	"github.com/maren-ledger/maren/internal/execution/modules"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type moduleService struct {
	pb.UnimplementedModuleServiceServer
	nodeName     string
	listReplicas func() map[string]*replica.Replica
	identifyPeer func(context.Context) (string, error)
}

func (s *moduleService) UploadModule(_ context.Context, request *pb.UploadModuleRequest) (*pb.UploadModuleResponse, error) {
	if err := protocol.CheckSize("module", len(request.Code), protocol.MaxWasmBytes); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	hosted := s.listReplicas()[request.Runtime]
	if hosted == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "node=%s does not run runtime=%.80q", s.nodeName, request.Runtime)
	}
	err := hosted.GetEngines().Upload(request.Code)
	if errors.Is(err, modules.ErrNotNeeded) {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &pb.UploadModuleResponse{}, err
}

func (s *moduleService) UploadInitialState(ctx context.Context, request *pb.UploadInitialStateRequest) (*pb.UploadInitialStateResponse, error) {
	hosted := s.listReplicas()[request.Runtime]
	if hosted == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "node=%s does not run runtime=%.80q", s.nodeName, request.Runtime)
	}
	return hosted.GetFollower().UploadInitialState(ctx, request)
}

func (s *moduleService) FetchModule(ctx context.Context, request *pb.FetchModuleRequest) (*pb.FetchModuleResponse, error) {
	caller, err := s.identifyPeer(ctx)
	if err != nil {
		return nil, err
	}
	hosted := s.listReplicas()[request.Runtime]
	if hosted == nil || hosted.FindPeer(caller) == nil {
		return nil, status.Errorf(codes.PermissionDenied, "nodes %s and %s do not both host runtime=%.80q", caller, s.nodeName, request.Runtime)
	}
	if len(request.WasmHash) == protocol.HashSize {
		if code, found := hosted.GetEngines().ReadCode(protocol.Hash(request.WasmHash)); found {
			return &pb.FetchModuleResponse{Code: code}, nil
		}
	}
	return nil, status.Errorf(codes.NotFound, "node=%s has no module with wasm_hash=%.32x", s.nodeName, request.WasmHash)
}

func (s *moduleService) FetchSchema(_ context.Context, request *pb.FetchSchemaRequest) (*pb.FetchSchemaResponse, error) {
	if hosted := s.listReplicas()[request.Runtime]; hosted != nil {
		if response := hosted.GetEngines().FindSchema(request.WasmHash); response != nil {
			return response, nil
		}
	}
	return nil, status.Errorf(codes.NotFound, "node=%s runs no module with wasm_hash=%.32x", s.nodeName, request.WasmHash)
}
