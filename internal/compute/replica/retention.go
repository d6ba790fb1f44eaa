package replica

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/state"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// updateRetention takes each accepted view. A validator that replays an old state to a starting node must not bring
// back a lower retention, so nothing is pruned before the feed has reached the block that the node had stored.
func (r *Replica) updateRetention(view *round.LedgerView) {
	registry := r.env.Ledger.GetRegistry()
	descriptor := registry.Runtimes[r.runtime]
	// The registry can be newer than the view, and no longer have this node.
	if !registry.IsHost(registry.Nodes[r.env.Name], r.runtime) || view.Height < r.env.StartHeight {
		return
	}
	operator := registry.Nodes[r.env.Name].GetRegistration().GetOperator()
	retention := state.Retention{
		IsFrozen:  descriptor.Successor != nil || r.isHalted.Load() || protocol.IsConvicted(view.Committees, operator),
		IsRetired: descriptor.Retired,
		BlockTime: view.BlockTime,
	}
	retention.Duration, retention.IsArchive = r.env.Directory.Config.Compute.SelectRetention(descriptor, operator)
	r.storage.SetRetention(retention)
	if r.env.Directory.Config.Compute.Archive && !r.storage.IsArchive() {
		r.archiveWarning.Do(func() {
			r.logger.Warn("compute.archive has no effect, because the runtime's archive_hosts omit this operator", "retention", retention.Duration)
		})
	}
}

func (r *Replica) describeHistory() *pb.HeldHistory {
	history := r.storage.GetHistory()
	return &pb.HeldHistory{
		FirstRound: history.FirstRound, OldestUnixMs: history.OldestUnixMs, IsArchive: r.storage.IsArchive(),
		IsIncomplete: r.follower.HasGaps(),
	}
}

// measureHeldHistory returns the age of the oldest round that the replica serves.
func (r *Replica) measureHeldHistory() time.Duration {
	history := r.storage.GetHistory()
	if history.FirstRound == 0 {
		return 0
	}
	return max(0, time.Since(time.UnixMilli(history.OldestUnixMs)))
}
