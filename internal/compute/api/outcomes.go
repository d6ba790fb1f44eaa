package api

import (
	"errors"
	"fmt"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// readOutcomes serves event streams. It keeps no state per consumer, so a cursor works on any node.
func (r *Runtime) readOutcomes(tip *state.Snapshot, request *pb.OutcomesRequest, work *ratelimit.WorkMeter) (*pb.Response, error) {
	const malformed = pb.RefusalCode_REFUSAL_CODE_MALFORMED
	if request.Round == 0 {
		return nil, protocol.Refusef(malformed, "round=0, but rounds count from 1")
	}
	if request.Round > tip.Round {
		page := &pb.OutcomePage{Freshness: selectFreshness(tip)}
		return &pb.Response{Round: tip.Round, RoundProof: tip.Proof, Kind: &pb.Response_Outcomes{Outcomes: page}}, nil
	}
	round, err := loadOutcomes(r, tip, request.Round, func(number uint64) (*provableRound, error) {
		return r.loadProvableRound(number, work)
	})
	if err != nil {
		return nil, err
	}
	if count := round.Data.Header.Output.OutcomeCount; request.FirstIndex > count {
		return nil, protocol.Refusef(malformed, "first_index=%d exceeds outcome_count=%d of round=%d", request.FirstIndex, count, request.Round)
	}
	page := protocol.BuildOutcomePage(round.getTree(), round.Data.Outcomes, int(request.FirstIndex), protocol.MaxPageBytes)
	return &pb.Response{Round: request.Round, RoundProof: round.Proof, Kind: &pb.Response_Outcomes{Outcomes: page}}, nil
}

// loadOutcomes requires a round number of at most that of tip. load reads the round log.
func loadOutcomes[Round any](r *Runtime, tip *state.Snapshot, number uint64, load func(uint64) (Round, error)) (round Round, err error) {
	if err := tip.WaitUntilLogged(r.ctx); err != nil {
		return round, err
	}
	isBackfilling := r.replica.IsBackfillPending()
	round, err = load(number)
	if errors.Is(err, roundlog.ErrNotFound) {
		// A reader of events takes PRUNED as final, and as the start of the history.
		if isBackfilling || r.replica.IsBackfillPending() {
			return round, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_SYNCING, "node=%s may still fetch the outcomes of round=%d", r.node.Name, number)
		}
		return round, r.refusePrunedRound(number, fmt.Sprintf("node=%s does not hold the outcomes of round=%d", r.node.Name, number))
	}
	return round, err
}

// refusePrunedRound names the next round that the node can prove, which no search finds between two gaps.
func (r *Runtime) refusePrunedRound(number uint64, message string) error {
	nextRound, err := r.log.FindNextProof(number)
	if err != nil {
		return err
	}
	return &protocol.RefusalError{Code: pb.RefusalCode_REFUSAL_CODE_PRUNED, Message: message, NextRound: nextRound}
}
