package attestation

import (
	"context"
	"errors"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// FetchedRound holds outcomes and changes that the validators' signatures have authenticated.
type FetchedRound struct {
	Header   *pb.RoundHeader
	Outcomes []*pb.Outcome
	Changes  *pb.ApplicationWrites
}

// Forwarder is the host that has forwarded a request's queries.
type Forwarder struct {
	Operator string
	// FetchOutcomes returns the consecutive rounds from firstRound on: at least one, and none above
	// lastRound. It also returns the cost with an error.
	FetchOutcomes func(ctx context.Context, firstRound, lastRound uint64) (_ []FetchedRound, cost time.Duration, _ error)
}

// fetchingRound takes the rounds that the seat has pruned from the Forwarder.
type fetchingRound struct {
	Round
	fetchOutcomes func(firstRound, lastRound uint64) ([]FetchedRound, error)
	lastRound     uint64
	fetched       []FetchedRound
}

func (r *fetchingRound) LoadOutcomes(number uint64) (*pb.RoundHeader, []*pb.Outcome, error) {
	round, err := r.loadRound(number, func() (own FetchedRound, err error) {
		own.Header, own.Outcomes, err = r.Round.LoadOutcomes(number)
		return own, err
	})
	return round.Header, round.Outcomes, err
}

func (r *fetchingRound) LoadChanges(number uint64) (*pb.RoundHeader, *pb.ApplicationWrites, error) {
	round, err := r.loadRound(number, func() (own FetchedRound, err error) {
		own.Header, own.Changes, err = r.Round.LoadChanges(number)
		return own, err
	})
	return round.Header, round.Changes, err
}

// loadRound requires consecutive numbers. After a failed fetch it returns the seat's own refusal.
func (r *fetchingRound) loadRound(number uint64, loadOwn func() (FetchedRound, error)) (FetchedRound, error) {
	if len(r.fetched) == 0 {
		own, err := loadOwn()
		if !isPruned(err) {
			return own, err
		}
		var fetchErr error
		if r.fetched, fetchErr = r.fetchOutcomes(number, r.lastRound); fetchErr != nil {
			return FetchedRound{}, err
		}
	}
	next := r.fetched[0]
	r.fetched = r.fetched[1:]
	return next, nil
}

// GetIndexes returns no cache, because other readers would wait for the Forwarder while it builds an entry.
func (*fetchingRound) GetIndexes() *RuntimeIndexes { return nil }

func isPruned(err error) bool {
	refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
	return isRefusal && refusal.Code == pb.RefusalCode_REFUSAL_CODE_PRUNED
}
