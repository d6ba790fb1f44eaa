package compute

import (
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// probeCatchUpTimeout is how long a node delays its statement to apply a probe's round. Without the delay, a
// member could open a probe just before a seal, and make the hosts that trail by one round unready.
const probeCatchUpTimeout = 5 * time.Second

// observedProbe is the ledger's latest request for a statement about one runtime.
type observedProbe struct {
	height, round uint64
	observedTime  time.Time
}

func (r *replica) observeProbe(now time.Time, probe *pb.HostProbe) {
	if known := r.probe.Load(); probe != nil && (known == nil || known.height != probe.Height) {
		r.probe.Store(&observedProbe{height: probe.Height, round: probe.Round, observedTime: now})
	}
}

// lacksProbedRound reports that a statement of readiness would confirm a round that the node does not hold.
func (r *replica) lacksProbedRound() bool {
	probe := r.probe.Load()
	return probe != nil && r.getStatus().AppliedRound < probe.round
}

// checkProbes reports whether a probe is newer than the node's statement at statementHeight, and whether
// the node should delay any statement.
func (n *node) checkProbes(statementHeight uint64) (isUnanswered, shouldWait bool) {
	for _, hosted := range n.listReplicas() {
		if probe := hosted.probe.Load(); probe != nil && statementHeight <= probe.height {
			isUnanswered = true
			shouldWait = shouldWait || hosted.lacksProbedRound() && time.Since(probe.observedTime) < probeCatchUpTimeout
		}
	}
	return isUnanswered, shouldWait
}
