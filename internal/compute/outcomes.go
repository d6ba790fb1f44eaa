package compute

import (
	"errors"
	"fmt"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// readOutcomes serves event streams. It keeps no state per consumer, so a cursor works on any node.
func (r *replica) readOutcomes(tip *snapshot, request *pb.OutcomesRequest, work *workMeter) (*pb.Response, error) {
	const malformed = pb.RefusalCode_REFUSAL_CODE_MALFORMED
	if request.Round == 0 {
		return nil, protocol.Refusef(malformed, "round=0, but rounds count from 1")
	}
	if request.Round > tip.round {
		page := &pb.OutcomePage{Freshness: tip.selectFreshness()}
		return &pb.Response{Round: tip.round, RoundProof: tip.proof, Kind: &pb.Response_Outcomes{Outcomes: page}}, nil
	}
	round, err := r.loadOutcomes(tip, request.Round, work)
	if err != nil {
		return nil, err
	}
	if count := round.Data.Header.Output.OutcomeCount; request.FirstIndex > count {
		return nil, protocol.Refusef(malformed, "first_index=%d exceeds outcome_count=%d of round=%d", request.FirstIndex, count, request.Round)
	}
	page := protocol.BuildOutcomePage(round.getTree(), round.Data.Outcomes, int(request.FirstIndex), protocol.MaxPageBytes)
	return &pb.Response{Round: request.Round, RoundProof: round.Proof, Kind: &pb.Response_Outcomes{Outcomes: page}}, nil
}

// loadOutcomes requires a round number of at most that of tip.
func (r *replica) loadOutcomes(tip *snapshot, number uint64, work *workMeter) (*provableRound, error) {
	if err := r.waitUntilLogged(tip); err != nil {
		return nil, err
	}
	isBackfilling := r.backfill.isPending()
	round, err := r.loadProvableRound(number, work)
	if errors.Is(err, roundlog.ErrNotFound) {
		// A reader of events takes PRUNED as final, and as the start of the history.
		if isBackfilling || r.backfill.isPending() {
			return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_SYNCING, "node=%s may still fetch the outcomes of round=%d", r.node.name, number)
		}
		return nil, r.refusePrunedRound(number, fmt.Sprintf("node=%s does not hold the outcomes of round=%d", r.node.name, number))
	}
	return round, err
}

// refusePrunedRound names the next round that the node can prove, which no search finds between two gaps.
func (r *replica) refusePrunedRound(number uint64, message string) error {
	nextRound, err := r.storage.log.FindNextProof(number)
	if err != nil {
		return err
	}
	return &protocol.RefusalError{Code: pb.RefusalCode_REFUSAL_CODE_PRUNED, Message: message, NextRound: nextRound}
}
