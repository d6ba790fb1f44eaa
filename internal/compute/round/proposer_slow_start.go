package round

import (
	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A new leader inherits a backlog. In one batch, its oldest transactions would wait until the slowest voter of a quorum
// had executed all the others. See journal/busiest-runtime-in-a-peak.md.
const (
	// maxChallengeTransactions bounds the round that decides a challenge. If that outlasted liveness.TurnInterval,
	// further seats would join the challenge, and every member would execute the batches of all of them.
	maxChallengeTransactions = 32
	// minSlowStartLimit bounds a leader's first other batch. The limit grows by half with each batch that reaches it.
	minSlowStartLimit = 768
	// slowStartDuration counts from the start of the term. Such batches are not full, and seats excuse the omission of
	// an alerted transaction from those only in a term's first liveness.ProgressTimeout.
	slowStartDuration = liveness.ProgressTimeout / 3
)

// getInitialLimit returns the most transactions that a batch on parent may hold so early in the node's leadership.
func (p *proposer) getInitialLimit(parent *pb.RoundInput) int {
	if p.leadership.isProposer() {
		if p.hasPassed(p.leadership.getTerm().StartedAt.Add(slowStartDuration)) {
			return protocol.MaxBatchTransactions
		}
		return p.getSlowStartLimit(parent)
	}
	// Seats execute rounds in order, so these batches do not delay the quorum of the first.
	if p.membership.isOwn(parent) && p.leadership.isOnlyChallenger() {
		return p.slowStartLimit
	}
	return maxChallengeTransactions
}

func (p *proposer) getSlowStartLimit(parent *pb.RoundInput) int {
	if p.membership.isOwn(parent) {
		return p.slowStartLimit
	}
	return minSlowStartLimit
}

// updateSlowStartLimit takes a batch that the pool has selected.
func (p *proposer) updateSlowStartLimit(parent *pb.RoundInput, transactionCount int) {
	p.slowStartLimit = p.getSlowStartLimit(parent)
	if transactionCount >= p.slowStartLimit {
		p.slowStartLimit = min(p.slowStartLimit*3/2, protocol.MaxBatchTransactions)
	}
}
