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

// observeProbe takes the probe in the state that the block at height proves.
func (r *replica) observeProbe(now time.Time, height uint64, probe *pb.HostProbe) {
	if known := r.probe.Load(); probe != nil && (known == nil || known.height != probe.Height) {
		r.probe.Store(&observedProbe{height: probe.Height, round: probe.Round, observedTime: now})
	}
	r.observedHeight.Store(height)
}

// lacksProbedRound reports that a statement of readiness would confirm a round that the node does not hold.
func (r *replica) lacksProbedRound() bool {
	probe := r.probe.Load()
	return probe != nil && r.getStatus().AppliedRound < probe.round
}

// readReadiness returns the ready runtimes, and the height below which that list reflects all their probes.
func (n *node) readReadiness() (readyRuntimes []string, observedHeight uint64) {
	// The heights are read first, so that they cover no probe that arrives during listReadyRuntimes.
	heights := map[string]uint64{}
	for runtime, hosted := range n.listReplicas() {
		heights[runtime] = hosted.observedHeight.Load()
	}
	readyRuntimes = n.listReadyRuntimes()
	for index, runtime := range readyRuntimes {
		if index == 0 || heights[runtime] < observedHeight {
			observedHeight = heights[runtime]
		}
	}
	return readyRuntimes, observedHeight
}

// checkProbes reports whether a statement with observedHeight would answer a probe that the published one
// does not, and whether the node should delay any statement.
func (n *node) checkProbes(published *pb.NodeStatement, observedHeight uint64) (isUnanswered, shouldWait bool) {
	for _, hosted := range n.listReplicas() {
		if probe := hosted.probe.Load(); probe != nil && published.GetObservedHeight() <= probe.height {
			isUnanswered = isUnanswered || observedHeight > probe.height
			shouldWait = shouldWait || hosted.lacksProbedRound() && time.Since(probe.observedTime) < probeCatchUpTimeout
		}
	}
	return isUnanswered, shouldWait
}
