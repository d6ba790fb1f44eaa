//go:build !faults

package compute

import (
	"github.com/maren-ledger/maren/internal/executor"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

type machine = executor.Machine

func (*node) newMachine(config executor.Config) *machine { return executor.New(config) }

func (r *replica) buildQueryResponse(pending query) (*pb.Response, error) {
	return r.evaluateQuery(pending)
}
