package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	"github.com/maren-ledger/maren/protocol"
)

// adoptionTimeout is how long a leader tries to complete other leaders' rounds of one number. It leaves
// time for a round of its own before the excluded seats get their turns.
const adoptionTimeout = liveness.ProgressTimeout / 2

// checkAdoptionTimer runs while the first round without a quorum on a leader's branch is another leader's.
// The timer belongs to the round number, because a faulty leader can always supply a further proposal
// that the other members reject.
func (p *proposer) checkAdoptionTimer(number uint64) {
	round := p.window.rounds[number]
	if round.adoptionEndsAt.IsZero() {
		round.adoptionEndsAt = p.now.Add(p.local.extendTimeout(adoptionTimeout))
	}
	p.scheduleWakeup(round.adoptionEndsAt)
	if !p.window.mayAdoptRound(number, p.leadership.isLeading()) {
		p.recordMark(MarkRoundRefused)
		p.leadership.selectBranch()
	}
}

// abortTimedOutRound gives up a round that has lacked a quorum for too long, because one of its
// transactions may be what stops the other members.
func (p *proposer) abortTimedOutRound() {
	_, pending := p.window.splitBranch()
	if len(pending) == 0 {
		return
	}
	stuck := pending[0]
	if !p.membership.self.Has(stuck.header.Input.ProposerSeat) {
		p.checkAdoptionTimer(stuck.getRound())
		return
	}
	ownCount := p.countOwnProposals(stuck.getRound())
	if stuck.header.Output.OutcomeCount == 0 || ownCount >= maxEntriesPerSource {
		return
	}
	timeout := p.Tuning.RefusalTimeout + p.local.getAllowance()
	// With nothing left to split, the likelier cause is an outage, which must not use up the proposals.
	if stuck.header.Output.OutcomeCount == 1 {
		timeout *= time.Duration(ownCount)
	}
	abortAt := stuck.executed.executedAt.Add(timeout)
	p.scheduleWakeup(abortAt)
	if p.hasPassed(abortAt) {
		stuck.executed.refused = true
		p.recordMark(MarkRoundRefused)
		p.leadership.selectBranch()
	}
}

// rescheduleAbandonedProposals returns to the pool what proposals that left the branch did not execute.
func (p *proposer) rescheduleAbandonedProposals() {
	for index := len(p.proposals) - 1; index >= 0; index-- {
		own := &p.proposals[index]
		position := slices.IndexFunc(p.window.branch, func(result *result) bool { return result.inputHash == own.inputHash })
		switch {
		case position >= 0 && own.phase == executionDone && p.window.branch[position].isCertified() && !own.certified:
			own.certified = true
			quorumTime := p.now.Sub(own.proposedAt)
			p.planner.recordQuorum(quorumTime)
			p.planner.selectRoundInterval(p.local.getRoundInterval(), p.window.branch[position].paces)
			p.roundTrip.addSample(own.proposal.Input.Epoch, quorumTime)
			p.quarantine.confirmQuarantines()
			p.withdrawal.compareWithVoters(own.candidate, p.window.branch[position], quorumTime, p.roundTrip.duration)
			if !own.isSlow {
				p.batchLimit = min(2*p.batchLimit, protocol.MaxBatchTransactions)
			}
			p.quorums.recordQuorum(own.candidate)
		case position < 0 && own.phase != executionRunning:
			p.releaseProposal(*own)
			p.proposals = slices.Delete(p.proposals, index, index+1)
		}
	}
}

func (p *proposer) releaseProposal(own ownProposal) {
	if own.refused || own.phase == executionFailed {
		if !own.isSlow { // Its execution has set the limit.
			p.batchLimit = max(1, len(own.batch.Entries)/2)
		}
		if own.hasDeliveries {
			p.inbox.pauseDeliveries()
		} else if len(own.batch.Entries) == 1 {
			p.quarantine.quarantineEntry(own.batch.Entries[0], own.phase == executionFailed)
			return
		}
	}
	p.rescheduleBatch(own.batch)
}

func (p *proposer) rescheduleBatch(batch txpool.Batch) {
	for _, entry := range slices.Concat(batch.Entries, batch.Skipped) {
		if !entry.IsRemoved() {
			p.recordMark(MarkRescheduled)
			p.pool.Reschedule(entry)
			p.forwarder.enqueueEntry(entry)
		}
	}
}
