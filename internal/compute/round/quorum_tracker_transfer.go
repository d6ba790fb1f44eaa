package round

import "time"

// A leader sends a batch to all called seats through one link and one set of cores. If those are the limit, every vote
// is late, and each further call delays all of them. See journal/saturated-proposer.md.
const (
	// minUplinkBytesPerSecond is a little below what a saturated one-core host sends, before compression.
	minUplinkBytesPerSecond = 24 << 20
	maxTransferAllowance    = time.Second
	// The seats of the leader's own region get a batch long before the others. Half a quorum therefore includes
	// 1/remoteShareDivisor of the called seats of other regions, which leaves room for the loss of one region.
	remoteShareDivisor = 3
)

func isLargeRound(voted *result) bool {
	return voted.header.Output.OutcomeCount >= minLargeRoundOutcomes
}

// mayBeSlowToSend covers all rounds of a busy leader, since a small batch waits behind its other work too.
func (q *quorumTracker) mayBeSlowToSend(voted *result) bool {
	return isLargeRound(voted) || q.local.getCPUUsage().IsBusy()
}

// hasHalfVoted reports whether enough seats have voted for the remaining ones to be compared with them.
func (q *quorumTracker) hasHalfVoted(voted *result, called *candidate) bool {
	current := &q.membership
	halfQuorum := current.getQuorum() / 2
	if (voted.signers &^ current.self).Len() < halfQuorum {
		return false
	}
	remote := called.requestedSeats &^ current.seatsByRegion[current.view.Regions[q.Node]] &^ q.peers.findUnresponsiveSeats()
	return !q.mayBeSlowToSend(voted) || (voted.signers&remote).Len() >= min(halfQuorum, (remote.Len()+remoteShareDivisor-1)/remoteShareDivisor)
}

// getTransferAllowance extends the wait for the votes of such a round. Until half a quorum has voted, it is the time
// that a slow uplink takes for all copies. Afterwards a busy leader waits for up to half of the time that those votes
// have taken. For any other, the remaining voters are the slow ones.
func (q *quorumTracker) getTransferAllowance(waiting *result, called *candidate) time.Duration {
	if !q.mayBeSlowToSend(waiting) {
		return 0
	}
	sentBytes := len(called.proposal.Batch) * called.requestedSeats.Len()
	allowance := min(time.Duration(sentBytes)*time.Second/minUplinkBytesPerSecond, maxTransferAllowance)
	if waiting.halfVotedAt.IsZero() {
		return allowance
	}
	if !q.local.getCPUUsage().IsBusy() {
		return 0
	}
	return min(allowance, waiting.halfVotedAt.Sub(called.receivedAt)/2)
}
