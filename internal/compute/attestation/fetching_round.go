package attestation

import (
	"context"
	"errors"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// FetchedRound holds outcomes that the validators' signatures have authenticated.
type FetchedRound struct {
	Header   *pb.RoundHeader
	Outcomes []*pb.Outcome
}

// Forwarder is the host that has forwarded a request's queries.
type Forwarder struct {
	Operator string
	// FetchOutcomes returns the consecutive rounds from firstRound on: at least one, and none above
	// lastRound. It also returns the cost with an error.
	FetchOutcomes func(ctx context.Context, firstRound, lastRound uint64) (_ []FetchedRound, cost time.Duration, _ error)
}

// fetchingRound takes the outcomes that the seat has pruned from the Forwarder.
type fetchingRound struct {
	Round
	fetchOutcomes func(firstRound, lastRound uint64) ([]FetchedRound, error)
	lastRound     uint64
	fetched       []FetchedRound
}

// LoadOutcomes requires consecutive numbers. After a failed fetch it returns the seat's own refusal.
func (r *fetchingRound) LoadOutcomes(number uint64) (*pb.RoundHeader, []*pb.Outcome, error) {
	if len(r.fetched) == 0 {
		header, outcomes, err := r.Round.LoadOutcomes(number)
		if !isPruned(err) {
			return header, outcomes, err
		}
		var fetchErr error
		if r.fetched, fetchErr = r.fetchOutcomes(number, r.lastRound); fetchErr != nil {
			return nil, nil, err
		}
	}
	next := r.fetched[0]
	r.fetched = r.fetched[1:]
	return next.Header, next.Outcomes, nil
}

// GetIndexes returns no cache, because other readers would wait for the Forwarder while it builds an entry.
func (*fetchingRound) GetIndexes() *RuntimeIndexes { return nil }

func isPruned(err error) bool {
	refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
	return isRefusal && refusal.Code == pb.RefusalCode_REFUSAL_CODE_PRUNED
}
