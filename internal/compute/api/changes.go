package api

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// snapshotRowCost is below that of a read's row, because a page of thousands shares its seeks. See journal/stream-of-changes.md.
const snapshotRowCost = protocol.RowCost / 2

// getAwaitedChangeRound returns 0 for a nil request, and during a snapshot, which needs no new round to go on.
func getAwaitedChangeRound(request *pb.ChangesRequest) uint64 {
	if request == nil || request.SnapshotStart != nil {
		return 0
	}
	return request.FirstRound
}

// readChanges serves streams of changes. It pins no round and keeps no state per consumer, so any node continues a
// stream or a snapshot.
func (r *Runtime) readChanges(tip *state.Snapshot, request *pb.ChangesRequest, work *ratelimit.WorkMeter) (*pb.Response, error) {
	if err := tip.WaitUntilLogged(r.ctx); err != nil {
		return nil, err
	}
	result := &pb.ChangesResult{}
	response := &pb.Response{Round: tip.Round, RoundProof: tip.Proof, Kind: &pb.Response_Changes{Changes: result}}
	page, isFull, err := r.node.Chain.BuildChangePage(request, tip.Round, func(number uint64) (*pb.RoundData, error) {
		round, err := r.loadChanges(number, work)
		response.Round, response.RoundProof = number, round.Proof
		return round.Data, err
	})
	if err != nil {
		return nil, err
	}
	// A later round proves those whose blocks the validators have pruned.
	for response.Round < tip.Round && len(page.Headers) < 2*protocol.MaxChangeRounds && !r.replica.CanProve(response.RoundProof) {
		round, err := r.loadChanges(response.Round+1, work)
		if err != nil {
			return nil, err
		}
		page.Headers = append(page.Headers, round.Data.Header)
		response.Round, response.RoundProof = response.Round+1, round.Proof
	}
	page.Headers = page.Headers[:max(0, len(page.Headers)-1)]
	result.Page = page
	if isFull {
		return response, nil
	}
	response.RoundProof, result.Freshness = tip.Proof, selectFreshness(tip)
	if request.SnapshotStart != nil {
		keys := protocol.EncodeApplicationRange(protocol.KeyRange{Start: request.SnapshotStart})
		page.Rows, err = tip.Version.Prove(keys, protocol.MaxSnapshotRows, protocol.MaxSnapshotBytes)
		work.AddWork(len(page.Rows.GetRows()), snapshotRowCost)
	}
	return response, err
}

// loadChanges requires a round that the round log has received.
func (r *Runtime) loadChanges(number uint64, work *ratelimit.WorkMeter) (roundlog.Round, error) {
	wasBackfilling := r.replica.IsBackfillPending()
	round, err := r.log.GetEncodedOutcomes(number)
	if errors.Is(err, roundlog.ErrNotFound) {
		if wasBackfilling || r.replica.IsBackfillPending() {
			return round, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_SYNCING, "node=%s may still fetch the changes of round=%d", r.node.Name, number)
		}
		return round, r.refusePrunedRound(number, fmt.Sprintf("node=%s no longer holds the changes of round=%d", r.node.Name, number))
	}
	work.AddWork(1, protocol.MessageCost)
	work.AddWork(proto.Size(round.Data), protocol.ByteCost)
	return round, err
}

func (a attestedRound) LoadChanges(number uint64) (*pb.RoundHeader, *pb.ApplicationWrites, error) {
	if err := a.snapshot.WaitUntilLogged(a.runtime.ctx); err != nil {
		return nil, nil, err
	}
	// attestation.Evaluate estimates this work itself.
	round, err := a.runtime.loadChanges(number, &ratelimit.WorkMeter{})
	return round.Data.GetHeader(), round.Data.GetApplicationWrites(), err
}
