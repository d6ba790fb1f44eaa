package round

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/protocol"
)

// preference orders the results that compete for one position in the branch.
type preference uint8

const (
	preferNever preference = iota
	// preferAdopted is another leader's round that the node has executed. A new leader completes
	// it instead of competing with it, which keeps the work and the evidence against its wrong voters.
	preferAdopted
	preferOwn
	preferCertified
)

// branchPolicy is what the choice among rounds without a quorum takes from the leadership.
type branchPolicy struct {
	// leaders holds the seats whose proposals the node votes for.
	leaders   protocol.SeatSet
	isLeading bool
}

// rebuildBranch recomputes the branch: finalized results, then certified ones, then those that
// the node has executed and that may still reach a quorum.
func (w *window) rebuildBranch(policy branchPolicy) {
	clear(w.branch)
	w.branch = w.branch[:0]
	for child := w.selectChild(w.applied, policy); child != nil; child = w.selectChild(child, policy) {
		w.branch = append(w.branch, child)
	}
}

func (w *window) selectChild(parent *result, policy branchPolicy) *result {
	number := parent.getRound() + 1
	round := w.rounds[number]
	if round == nil {
		return nil
	}
	if number <= w.finalizedRound {
		return round.finalized
	}
	var best *result
	bestPreference := preferNever
	for _, child := range round.results {
		if !parent.hash.Equal(child.header.Input.ParentHash) {
			continue
		}
		childPreference := w.rankChild(parent, child, policy)
		areBothCertified := childPreference == preferCertified && bestPreference == preferCertified
		isEarlier := areBothCertified && child.certifiedAt.Before(best.certifiedAt)
		if childPreference > bestPreference || isEarlier {
			best = child
			bestPreference = childPreference
		}
	}
	return best
}

func (w *window) rankChild(parent, child *result, policy branchPolicy) preference {
	input := child.header.Input
	switch {
	case input.Epoch < parent.header.GetInput().GetEpoch() || w.membership.findFinalizingCommittee(input) == nil:
		return preferNever
	case child.isCertified():
		return preferCertified
	case !w.membership.isCurrent(input) || child.executed == nil:
		return preferNever
	case child.executed.refused || w.membership.isOlderThan(input, staleRoundAge):
		return preferNever
	case w.membership.self.Has(input.ProposerSeat):
		return preferOwn
	case policy.leaders.Has(input.ProposerSeat) && w.mayAdoptRound(input.Round, policy.isLeading):
		return preferAdopted
	default:
		return preferNever
	}
}

// certifyResults updates certifiedAt in all unfinalized rounds. A conviction can take a quorum away.
func (w *window) certifyResults(onCertified func(*result)) {
	for round := range w.listUnfinalizedRounds {
		for _, voted := range round.results {
			switch hasQuorum := w.membership.hasQuorum(voted); {
			case hasQuorum && !voted.isCertified():
				w.markCertified(voted)
				onCertified(voted)
			case !hasQuorum && voted.isCertified():
				voted.certifiedAt = time.Time{}
				w.recordMark(MarkQuorumLost)
			}
		}
	}
}

func (w *window) markCertified(certified *result) {
	certified.certifiedAt = w.now
	certified.pipelineFullAt = w.pipelineFullAt
}

// splitBranch returns the branch's certified prefix, which validators can finalize, and the rest.
func (w *window) splitBranch() (certified, pending []*result) {
	length := 0
	for length < len(w.branch) && w.branch[length].isCertified() {
		length++
	}
	return w.branch[:length], w.branch[length:]
}

// findCertifiedHead returns the last result of the branch's certified prefix.
func (w *window) findCertifiedHead() *result {
	certified, _ := w.splitBranch()
	return w.findHead(certified)
}

// findHead returns the last result of a prefix of the branch.
func (w *window) findHead(prefix []*result) *result {
	if len(prefix) == 0 {
		return w.applied
	}
	return prefix[len(prefix)-1]
}

// mayAdoptRound reports whether another leader's round without a quorum may be on the branch.
func (w *window) mayAdoptRound(number uint64, isLeading bool) bool {
	endsAt := w.rounds[number].adoptionEndsAt
	return endsAt.IsZero() || !w.hasPassed(endsAt) || !isLeading
}

// isBusy reports whether a round is in progress or has just been applied.
func (w *window) isBusy() bool {
	return len(w.rounds) > 0 || !w.hasPassed(w.appliedAt.Add(liveness.SilenceTimeout))
}

// isWaitingForValidators reports whether a commitment has been overdue with no round applied since. The
// proposer is not judged until the next one is.
func (w *window) isWaitingForValidators() bool {
	certified, _ := w.splitBranch()
	if len(certified) == 0 || certified[0].getRound() <= w.finalizedRound {
		return false
	}
	waitingSince := liveness.FindLatestTime(certified[0].certifiedAt, w.appliedAt)
	return w.now.Sub(waitingSince) > w.Tuning.OverdueTimeout
}

// sendRound sends what a node needs to replay a result: its commitment, if it has one, and its data.
func (w *window) sendRound(to []string, sent *result) {
	if w.membership.hasQuorum(sent) {
		w.sendCommitment(to, w.membership.buildCommitment(sent, w.membership.findFinalizingCommittee(sent.header.Input)), nil)
	}
	if sent.data != nil {
		w.sendRoundData(to, sent.data)
	}
}

func (w *window) recordPipelineDepth() {
	if certified, _ := w.splitBranch(); len(certified) >= protocol.MaxPipelineDepth {
		w.pipelineFullAt = w.now
	}
}
