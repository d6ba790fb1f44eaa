//go:build !faults

package compute

import (
	"github.com/maren-ledger/maren/internal/compute/round"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

type machine = round.Machine

func (*node) newMachine(config round.Config) *machine { return round.New(config) }

func (r *replica) buildQueryResponse(pending *query) (*pb.Response, error) {
	return r.evaluateQuery(pending)
}
