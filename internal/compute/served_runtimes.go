package compute

import (
	"context"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// ListServedRuntimes reads no storage and takes no lock of a replica, so it needs no credential. The
// server limits the rate of anonymous calls.
func (s *runtimeService) ListServedRuntimes(
	context.Context, *pb.ListServedRuntimesRequest,
) (*pb.ListServedRuntimesResponse, error) {
	response := &pb.ListServedRuntimesResponse{}
	// Without blocks the node finalizes no round and proves no read fresh.
	if !s.node.clock.hasRecentBlock() {
		return response, nil
	}
	for runtime, hosted := range s.node.listReplicas() {
		if hosted.snapshots.isServing() {
			served := &pb.ServedRuntime{Runtime: runtime, Round: hosted.snapshots.getServedRound()}
			response.Runtimes = append(response.Runtimes, served)
		}
	}
	return response, nil
}
