package follower

import (
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
)

// requiredChanges detects a host that omits the application's writes of a round. A header does not show whether its
// engine version keeps those, but all rounds of one descriptor agree in that. It is safe for concurrent use.
type requiredChanges struct {
	// descriptors holds the hashes of those under which a finalized round has had such writes.
	descriptors sync.Map
}

// selectComplete takes verified rounds, and returns those before the first that lacks its writes. If that is the first of
// all, the error makes the round count as absent from its host.
func (r *requiredChanges) selectComplete(rounds ...roundlog.Round) ([]roundlog.Round, error) {
	for index, round := range rounds {
		descriptorHash := string(round.Data.Header.Input.DescriptorHash)
		switch _, isRequired := r.descriptors.Load(descriptorHash); {
		case round.Data.ApplicationWrites != nil && !isRequired:
			r.descriptors.Store(descriptorHash, nil)
		case round.Data.ApplicationWrites != nil || !isRequired:
		case index == 0:
			return nil, status.Errorf(codes.NotFound, "the host holds no changes of round=%d", round.Data.Header.Input.Round)
		default:
			return rounds[:index], nil
		}
	}
	return rounds, nil
}
