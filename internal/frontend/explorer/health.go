package explorer

import (
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxLag is how long a node may lack a finalized block or round before it counts as behind.
const maxLag = 10 * time.Second

type nodeState string

const (
	nodeValidator nodeState = "validator"
	// nodeStandby is a validator without voting power.
	nodeStandby   nodeState = "standby"
	nodeReady     nodeState = "ready"
	nodeUnready   nodeState = "unready"
	nodeDown      nodeState = "down"
	nodeUnprobed  nodeState = "unprobed"
	nodeSuspended nodeState = "suspended"
	nodeConvicted nodeState = "convicted"
)

type runtimeState string

const (
	runtimeServing runtimeState = "serving"
	// runtimeStopped means that too few seats serve the runtime to finalize a round.
	runtimeStopped   runtimeState = "stopped"
	runtimeUnprobed  runtimeState = "unprobed"
	runtimeUnelected runtimeState = "unelected"
	runtimeRetired   runtimeState = "retired"
)

// health judges nodes and runtimes by their probes. The ledger's readiness lasts for epochs, so it
// never shows by itself that a node runs.
type health struct {
	results map[string]probeResult
	// baseline is what the ledger had finalized maxLag before the probes. It is zero if that is unknown.
	baseline sample
}

func newHealth(pass probePass, samples history) health {
	return health{results: pass.results, baseline: samples.findLatestBefore(pass.startTime.Add(-maxLag))}
}

func (h health) isServing(node, runtime string) bool {
	round, isServed := h.results[node].servedRounds[runtime]
	return isServed && round >= h.baseline.counts[runtime].rounds
}

func (h health) classifyRuntime(runtime string, committees *pb.RuntimeCommittees) runtimeState {
	if committees.GetRetiredHeight() != 0 {
		return runtimeRetired
	}
	committee := committees.GetCurrent()
	if len(committee.GetMembers()) == 0 {
		return runtimeUnelected
	}
	var serving, unprobed protocol.SeatSet
	for seat := range protocol.FindActiveSeats(committees, committee).All() {
		node := protocol.GetSeat(committee, seat).Node
		if h.isServing(node, runtime) {
			serving = serving.With(seat)
		} else if h.results[node].outcome == probeInconclusive {
			unprobed = unprobed.With(seat)
		}
	}
	switch {
	case protocol.CanCertifyRounds(committee, serving):
		return runtimeServing
	case protocol.CanCertifyRounds(committee, serving|unprobed):
		return runtimeUnprobed
	}
	return runtimeStopped
}

// classifyNode requires that entry lists its ready and unready runtimes.
func (h health) classifyNode(state *ledgerState, entry *node, isConvicted bool) nodeState {
	registered := state.registry.Nodes[entry.Name]
	result := h.results[entry.Name]
	isValidator := registered.GetRegistration().GetValidator() != nil
	hasPower := slices.Contains(state.summary.GetValidators(), entry.Name)
	switch {
	case registered.Suspended && !hasPower:
		return nodeSuspended
	case result.outcome == probeFailed:
		return nodeDown
	case isConvicted:
		return nodeConvicted
	case result.outcome == probeInconclusive:
		return nodeUnprobed
	case isValidator && result.height < max(1, h.baseline.height):
		return nodeUnready
	case hasPower:
		return nodeValidator
	case isValidator:
		return nodeStandby
	case len(entry.UnreadyRuntimes) > 0 || len(entry.ReadyRuntimes) == 0:
		return nodeUnready
	}
	return nodeReady
}
