package ledgerclient

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// recoveryProbeInterval is the time after which Follow tries a failed validator again.
const recoveryProbeInterval = 10 * time.Second

// validatorRanking orders the registered validators by health and distance.
type validatorRanking struct {
	node string
	// seed spreads clients over validators at the same distance.
	seed maphash.Seed

	mutex      sync.Mutex
	byDistance []string
	// failureTimes holds the validators whose latest request failed.
	failureTimes map[string]time.Time
}

func newValidatorRanking(node string) *validatorRanking {
	return &validatorRanking{node: node, seed: maphash.MakeSeed(), failureTimes: map[string]time.Time{}}
}

func (r *validatorRanking) applyRegistry(registry *protocol.Registry) {
	operator := registry.Operators[registry.Nodes[r.node].GetRegistration().GetOperator()]
	computeDistance := func(validator *pb.NodeRegistration) int {
		switch {
		case operator == nil || validator.Operator == operator.Name:
			return 0
		case registry.Operators[validator.Operator].GetRegion() == operator.Region:
			return 1
		}
		return 2
	}
	validators := registry.ListValidators()
	slices.SortFunc(validators, func(a, b *pb.NodeRegistration) int {
		return cmp.Or(computeDistance(a)-computeDistance(b), cmp.Compare(maphash.String(r.seed, a.Name), maphash.String(r.seed, b.Name)))
	})
	// An operator's validators often share a machine. If both feeds lagged together, neither would
	// expose the other.
	if index := slices.IndexFunc(validators, func(other *pb.NodeRegistration) bool { return other.Operator != validators[0].Operator }); index > 1 {
		second := validators[index]
		validators = slices.Insert(slices.Delete(validators, index, index+1), 1, second)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byDistance = make([]string, len(validators))
	for index, validator := range validators {
		r.byDistance[index] = validator.Name
	}
	maps.DeleteFunc(r.failureTimes, func(name string, _ time.Time) bool { return registry.Nodes[name] == nil })
}

// listForRequest returns the healthy validators by distance, then the others, oldest failure first.
func (r *validatorRanking) listForRequest() []string { return r.listValidators(time.Time{}) }

// listForFeed is listForRequest without old failures. Feeds are redundant, so they can find out at
// no cost in latency whether a validator has recovered.
func (r *validatorRanking) listForFeed() []string {
	return r.listValidators(time.Now().Add(-recoveryProbeInterval))
}

func (r *validatorRanking) listValidators(minFailureTime time.Time) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	healthy := make([]string, 0, len(r.byDistance))
	var failed []string
	for _, name := range r.byDistance {
		if r.failureTimes[name].After(minFailureTime) {
			failed = append(failed, name)
		} else {
			healthy = append(healthy, name)
		}
	}
	slices.SortFunc(failed, func(a, b string) int { return r.failureTimes[a].Compare(r.failureTimes[b]) })
	return append(healthy, failed...)
}

func (r *validatorRanking) recordFailure(validator string) (wasHealthy bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wasHealthy = r.failureTimes[validator].IsZero()
	r.failureTimes[validator] = time.Now()
	return wasHealthy
}

func (r *validatorRanking) recordSuccess(validator string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.failureTimes, validator)
}
