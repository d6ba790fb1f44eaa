package mocknet

import (
	"errors"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (s *runtimeService) answerChanges(request *pb.ChangesRequest, rounds []*Round, freshness *pb.TipProof) *pb.Response {
	if request.FirstRound > 0 && request.FirstRound < s.network.FirstRound.Load() {
		return buildRefusal(pb.RefusalCode_REFUSAL_CODE_PRUNED)
	}
	return s.network.ProveChanges(request, rounds, freshness)
}

// ProveChanges returns the answer of a node that holds rounds, which are indexed by their number. freshness may be nil.
func (c *Chain) ProveChanges(request *pb.ChangesRequest, rounds []*Round, freshness *pb.TipProof) *pb.Response {
	last := rounds[len(rounds)-1]
	page, isFull, err := c.Chain.BuildChangePage(request, last.Number, func(number uint64) (*pb.RoundData, error) {
		last = rounds[number]
		return &pb.RoundData{Header: last.Data.Header, ApplicationWrites: last.applicationWrites}, nil
	})
	if refusal, isRefusal := errors.AsType[*protocol.RefusalError](err); isRefusal {
		return buildRefusal(refusal.Code)
	}
	page.Headers = page.Headers[:max(0, len(page.Headers)-1)]
	if !isFull && request.SnapshotStart != nil {
		keys := protocol.EncodeApplicationRange(protocol.KeyRange{Start: request.SnapshotStart})
		page.Rows = must(last.state.Prove(keys, protocol.MaxSnapshotRows, protocol.MaxSnapshotBytes))
	}
	result := &pb.ChangesResult{Page: page, Freshness: freshness}
	return &pb.Response{Round: last.Number, RoundProof: last.Proof, Kind: &pb.Response_Changes{Changes: result}}
}
