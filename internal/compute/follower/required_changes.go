package follower

import (
	"math"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/store"
)

// requiredChanges detects a host that omits the application's writes of a round. A header does not show whether its
// engine version keeps those, but the state shows since when. It is safe for concurrent use.
type requiredChanges struct {
	// afterUnixMs is a time such that each round with a later one has such writes.
	afterUnixMs atomic.Int64
}

func newRequiredChanges() *requiredChanges {
	r := &requiredChanges{}
	r.afterUnixMs.Store(math.MaxInt64)
	return r
}

func (r *requiredChanges) loadFromState(state *store.Store) error {
	version := state.AcquireLatest()
	defer version.Release()
	unixMs, err := execution.FindEngine4Time(version)
	r.afterUnixMs.Store(unixMs)
	return err
}

// selectComplete takes verified rounds, and returns those before the first that lacks its writes. If that is the first of
// all, the error makes the round count as absent from its host.
func (r *requiredChanges) selectComplete(rounds ...roundlog.Round) ([]roundlog.Round, error) {
	switch index := slices.IndexFunc(rounds, func(round roundlog.Round) bool {
		return round.Data.ApplicationWrites == nil && round.Data.Header.Input.TimeUnixMs > r.afterUnixMs.Load()
	}); index {
	case -1:
		return rounds, nil
	case 0:
		return nil, status.Errorf(codes.NotFound, "the host holds no changes of round=%d", rounds[0].Data.Header.Input.Round)
	default:
		return rounds[:index], nil
	}
}
