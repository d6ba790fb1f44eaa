package api

import (
	"context"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// ListServedRuntimes reads no storage and takes no lock of a replica, so it needs no credential. The
// server limits the rate of anonymous calls.
func (s *Service) ListServedRuntimes(
	context.Context, *pb.ListServedRuntimesRequest,
) (*pb.ListServedRuntimesResponse, error) {
	response := &pb.ListServedRuntimesResponse{}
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
