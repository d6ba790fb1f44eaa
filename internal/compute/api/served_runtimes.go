package api

import (
	"context"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// ListServedRuntimes reads no storage and takes no lock of a replica, so it needs no credential. The
// server limits the rate of anonymous calls.
func (s *Service) ListServedRuntimes(
	ctx context.Context, _ *pb.ListServedRuntimesRequest,
) (*pb.ListServedRuntimesResponse, error) {
	response := &pb.ListServedRuntimesResponse{IsCrowded: transport.IsCrowded(ctx)}
	// Without blocks the node finalizes no round and proves no read fresh.
	if !s.config.Clock.HasRecentBlock() {
		return response, nil
	}
	for _, stored := range s.runtimes.Range {
		if hosted := stored.(*Runtime); hosted.snapshots.IsServing() {
			served := &pb.ServedRuntime{Runtime: hosted.name, Round: hosted.snapshots.GetServedRound()}
			if hosted.describeHistory != nil {
				served.History = hosted.describeHistory()
			}
			response.Runtimes = append(response.Runtimes, served)
		}
	}
	return response, nil
}

// ReadRouting needs no credential, because the ledger is public.
func (s *Service) ReadRouting(ctx context.Context, request *pb.ReadRoutingRequest) (*pb.ReadRoutingResponse, error) {
	return s.config.ReadRouting(ctx, request)
}
