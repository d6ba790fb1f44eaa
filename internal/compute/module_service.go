package compute

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"os"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/execution/modules"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// errOperatorTooSlow keeps an operator from using a whole timeout with each of its nodes.
var errOperatorTooSlow = errors.New("the host was not asked, since its operator's other hosts have used the timeout")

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

// listModuleCandidates yields the operator's copy of a module, and then the peers' in random order. It yields an
// error for each unconvicted peer that may hold the module.
func (r *replica) listModuleCandidates(ctx context.Context, hash protocol.Hash, limiter *modules.TransferLimiter) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if code, err := os.ReadFile(nodedir.GetModulePath(r.node.directory.Path, hash)); err == nil && !yield(code, nil) {
			return
		}
		hosts := r.node.ledger.GetRegistry().ListHosts(r.runtime)
		spentTimes := map[string]time.Duration{}
		for _, index := range rand.Perm(len(hosts)) {
			host := hosts[index]
			if host.Name == r.node.name {
				continue
			}
			var code []byte
			err, startTime := errOperatorTooSlow, time.Now()
			if spentTimes[host.Operator] < modules.TransferTimeout {
				code, err = r.fetchModule(ctx, limiter, host.Name, hash)
			}
			spentTimes[host.Operator] += time.Since(startTime)
			if err != nil {
				r.logger.Debug("module not fetched", "peer", host.Name, "error", err)
				if status.Code(err) == codes.NotFound || protocol.IsConvicted(r.peers.getCommittees(), host.Operator) {
					continue
				}
			}
			if !yield(code, err) {
				return
			}
		}
	}
}

func (r *replica) fetchModule(ctx context.Context, limiter *modules.TransferLimiter, peer string, hash protocol.Hash) ([]byte, error) {
	connection, err := r.node.peers.Get(peer)
	if err != nil {
		return nil, err
	}
	var response *pb.FetchModuleResponse
	err = limiter.RunTransfer(ctx, func(ctx context.Context) (err error) {
		response, err = pb.NewModuleServiceClient(connection).FetchModule(ctx, &pb.FetchModuleRequest{Runtime: r.runtime, WasmHash: hash[:]})
		return err
	})
	return response.GetCode(), err
}
