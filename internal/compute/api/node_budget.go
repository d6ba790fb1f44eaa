package api

import (
	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/goruntime"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A read of more than maxSmallReadRows is a bulk query.
const maxSmallReadRows = 100

// nodeBudget bounds the CPU time of all queries and attestations of a node's runtimes together, so that readers
// cannot take the time of rounds. It is safe for concurrent use.
type nodeBudget struct {
	all *ratelimit.Allowance
	// These are shares of all. bulk has half of its time, so exports and streams that catch up delay no other reader.
	attestations, bulk *ratelimit.Allowance
}

func newNodeBudget(all *ratelimit.Allowance) nodeBudget {
	taskCount := max(2, goruntime.GetCoreCount()/2)
	return nodeBudget{all: all, attestations: all.NewShare(1, taskCount), bulk: all.NewShare(0.5, max(4, taskCount))}
}

// resizeBulkShare leaves bulk queries only one account's budget on a full machine, where the node gets about one core
// however many it has.
func (b nodeBudget) resizeBulkShare(contention cpuload.Contention) {
	share := b.all.GetTimePerSecond() / 2
	b.bulk.SetTimePerSecond(contention.Interpolate(share, min(share, protocol.MaxQueryWork)))
}

func (r *Runtime) selectAllowance(pending *query) *ratelimit.Allowance {
	budget := r.service.queryWork
	if !pending.isBulk {
		return budget.all
	}
	budget.resizeBulkShare(r.node.Contention.MeasureContention())
	return budget.bulk
}

// isBulkRequest reports whether a request is a long scan, a snapshot, or of a stream that is behind the cached rounds.
func isBulkRequest(request *pb.Request, tipRound uint64) bool {
	if read := request.GetRead(); read != nil {
		return read.Limit > maxSmallReadRows && !(protocol.KeyRange{Start: read.Start, End: read.End}).EndsWith(read.Start)
	}
	if changes := request.GetChanges(); changes != nil && changes.SnapshotStart != nil {
		return true
	}
	streamRound := max(request.GetOutcomes().GetRound(), getAwaitedChangeRound(request.GetChanges()))
	return streamRound > 0 && tipRound-min(tipRound, streamRound) >= protocol.MaxPipelineDepth
}
