package compute

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"os"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/execution/modules"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type moduleService struct {
	pb.UnimplementedModuleServiceServer
	node *node
}

func (s *moduleService) UploadModule(_ context.Context, request *pb.UploadModuleRequest) (*pb.UploadModuleResponse, error) {
	if err := protocol.CheckSize("module", len(request.Code), protocol.MaxWasmBytes); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	hosted := s.node.listReplicas()[request.Runtime]
	if hosted == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "node=%s does not run runtime=%.80q", s.node.name, request.Runtime)
	}
	err := hosted.engines.Upload(request.Code)
	if errors.Is(err, modules.ErrNotNeeded) {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &pb.UploadModuleResponse{}, err
}

func (s *moduleService) FetchModule(ctx context.Context, request *pb.FetchModuleRequest) (*pb.FetchModuleResponse, error) {
	caller, err := s.node.identifyPeer(ctx)
	if err != nil {
		return nil, err
	}
	hosted := s.node.listReplicas()[request.Runtime]
	if hosted == nil || hosted.peers.findPeer(caller) == nil {
		return nil, status.Errorf(codes.PermissionDenied, "nodes %s and %s do not both host runtime=%.80q", caller, s.node.name, request.Runtime)
	}
	if len(request.WasmHash) == protocol.HashSize {
		if code, found := hosted.engines.ReadCode(protocol.Hash(request.WasmHash)); found {
			return &pb.FetchModuleResponse{Code: code}, nil
		}
	}
	return nil, status.Errorf(codes.NotFound, "node=%s has no module with wasm_hash=%.32x", s.node.name, request.WasmHash)
}

func (s *moduleService) FetchSchema(_ context.Context, request *pb.FetchSchemaRequest) (*pb.FetchSchemaResponse, error) {
	if hosted := s.node.listReplicas()[request.Runtime]; hosted != nil {
		if response := hosted.engines.FindSchema(request.WasmHash); response != nil {
			return response, nil
		}
	}
	return nil, status.Errorf(codes.NotFound, "node=%s runs no module with wasm_hash=%.32x", s.node.name, request.WasmHash)
}

// listModuleCandidates yields the operator's copy of a module, and then the peers' in random order.
func (r *replica) listModuleCandidates(ctx context.Context, hash protocol.Hash) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if code, err := os.ReadFile(nodedir.GetModulePath(r.node.directory.Path, hash)); err == nil && !yield(code) {
			return
		}
		hosts := r.node.ledger.GetRegistry().ListHosts(r.runtime)
		for _, index := range rand.Perm(len(hosts)) {
			if name := hosts[index].Name; name != r.node.name {
				if code, err := r.fetchModule(ctx, name, hash); err != nil {
					r.logger.Debug("module not fetched", "peer", name, "error", err)
				} else if !yield(code) {
					return
				}
			}
		}
	}
}

func (r *replica) fetchModule(ctx context.Context, peer string, hash protocol.Hash) ([]byte, error) {
	connection, err := r.node.peers.Get(peer)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, modules.TransferTimeout)
	defer cancel()
	response, err := pb.NewModuleServiceClient(connection).FetchModule(ctx, &pb.FetchModuleRequest{Runtime: r.runtime, WasmHash: hash[:]})
	return response.GetCode(), err
}
