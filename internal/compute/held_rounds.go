package compute

import (
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// probedRounds holds the applied round of each runtime as of its latest probe. So a probe costs one statement, however
// many rounds follow it, and an answer outlasts the reopening of its replica.
type probedRounds map[string]probedRound

type probedRound struct{ round, probeHeight uint64 }

// listHeldRounds updates probed, and returns a statement's held_rounds. They keep a vote from giving up a round that this node holds.
func (n *node) listHeldRounds(probed probedRounds) (held []*pb.HeldRound) {
	if n.protocolVersion.Load() < 4 {
		return nil
	}
	for runtime, hosted := range n.listReplicas() {
		if round, probeHeight := hosted.GetHeldRound(); probeHeight > probed[runtime].probeHeight {
			probed[runtime] = probedRound{round: round, probeHeight: probeHeight}
		}
	}
	hostedRuntimes := n.listHostedRuntimes()
	for _, runtime := range slices.Sorted(maps.Keys(probed)) {
		if !slices.Contains(hostedRuntimes, runtime) {
			delete(probed, runtime)
		} else if round := probed[runtime].round; round > 0 {
			held = append(held, &pb.HeldRound{Runtime: runtime, Round: round})
		}
	}
	return held
}

func isSameHeldRound(left, right *pb.HeldRound) bool {
	return left.Runtime == right.Runtime && left.Round == right.Round
}
