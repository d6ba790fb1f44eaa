package round

import (
	"iter"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	"github.com/maren-ledger/maren/protocol"
)

// judgeEarlierTerms takes the end of a term. An epoch can end before any timeout does, so a node that has just
// failed is suspected from the start if it is elected again.
func (l *leadership) judgeEarlierTerms(endedProposer string, wasOverdue bool, ended liveness.Term) {
	if wasOverdue {
		l.failedProposers.Add(l.now, endedProposer, failedProposerLifetime)
	}
	term := l.getTerm()
	if term.Epoch != ended.Epoch && l.failedProposers.Has(l.now, l.membership.committee.Members[term.Seat].Node) {
		l.recordMisconduct()
		l.requestAdvance()
	}
}

func (l *leadership) buildObservation(slowSeats protocol.SeatSet) liveness.Observation {
	head := l.window.findCertifiedHead()
	newest := head.header
	if head.getRound() < l.membership.view.Tip.GetInput().GetRound() {
		newest = l.membership.view.Tip
	}
	headProposer, _ := protocol.FindProposerSeat(l.membership.view.Committees, newest)
	return liveness.Observation{
		Epoch:          l.membership.committee.Epoch,
		AwaitedAt:      l.proposerAwaitedAt,
		Candidates:     l.membership.members,
		Self:           l.membership.self,
		Departed:       l.peers.findDrainingSeats(),
		Faulty:         l.membership.faultySeats,
		Slow:           slowSeats,
		Absent:         l.findAbsentSeats(),
		Unfit:          l.peers.findUnfitSeats(),
		HeadRound:      max(head.getRound(), l.window.finalizedRound),
		HeadHash:       head.hash,
		HeadProposer:   headProposer,
		IsHeadApplied:  head == l.window.applied && head.getRound() >= l.window.finalizedRound,
		PipelineFullAt: l.window.pipelineFullAt,
		PendingSince:   l.findOldestAlertTime(),
		Allowance:      l.local.getAllowance(),
	}
}

// findOldestAlertTime returns since when the proposer has owed this seat a round, or zero.
func (l *leadership) findOldestAlertTime() time.Time {
	// Nodes accept no transactions before round 1, so that round is due without an alert until it has a quorum.
	if !l.local.mayVote() || l.window.findCertifiedHead().header == nil {
		return l.votingSince
	}
	alertedAt := l.channels.getAlertTime()
	if oldest := l.pool.FindOldestAlerted(); oldest != nil && (alertedAt.IsZero() || oldest.AlertedAt().Before(alertedAt)) {
		return oldest.AlertedAt()
	}
	if !alertedAt.IsZero() {
		return alertedAt
	}
	// Members may withhold their votes over an alert that the proposer has missed, and a challenger's
	// quorum may need the proposer's vote.
	if _, pending := l.window.splitBranch(); l.isProposer() && len(pending) > 0 {
		return pending[0].executed.executedAt
	}
	return time.Time{}
}

// judgeAppliedRound passes a finalized round, whose transactions have left the pool, to the detector.
func (l *leadership) judgeAppliedRound(applied *result) {
	if !l.local.mayVote() {
		return
	}
	for _, isUnprivileged := range applied.unprivileged {
		if isUnprivileged {
			l.unprivilegedServedAt = l.now
		}
	}
	l.detector.HandleAppliedRound(l.now, liveness.AppliedRound{
		Header:      applied.header,
		CertifiedAt: applied.certifiedAt,
		Allowance:   l.local.getAllowance(),
		Costs:       l.listCosts(applied),
		Alerts:      l.channels.mergeAlert(l.listAlerts(applied)),
	})
}

func (l *leadership) listCosts(applied *result) iter.Seq2[txpool.AccountID, uint64] {
	// Engine version 1 records no cost, so every transaction then has its share of the count limit.
	minCost := protocol.RoundCost / max(l.membership.view.Descriptor.GetMaxBatchTransactions(), 1)
	return func(yield func(txpool.AccountID, uint64) bool) {
		for _, outcome := range protocol.OmitMessages(applied.outcomes) {
			key := getAccountKey(outcome)
			if !yield(txpool.NewAccountID(key, !applied.unprivileged[key]), uint64(max(outcome.Cost, minCost))) {
				return
			}
		}
	}
}

// listAlerts omits the alerts of accounts without a role while any of those accounts gets outcomes. Their
// shared quota can be smaller than a round, so an honest proposer refuses some even if no round is full.
//
// While an account's oldest alerts get outcomes, it also omits those of its others that an honest proposer may lack.
func (l *leadership) listAlerts(applied *result) iter.Seq2[txpool.AccountID, time.Time] {
	cutoff, sendCutoff := applied.certifiedAt.Add(-l.local.extendTimeout(liveness.ProgressTimeout)), applied.certifiedAt.Add(-alertRepeatInterval)
	servesUnprivileged := !l.unprivilegedServedAt.Before(cutoff)
	return func(yield func(txpool.AccountID, time.Time) bool) {
		for entry := range l.pool.ListAlerted() {
			if servesUnprivileged && entry.Account() == (txpool.AccountID{}) || entry.IsExcused(cutoff, sendCutoff) {
				continue
			}
			if !yield(entry.Account(), entry.AlertedAt()) {
				return
			}
		}
	}
}

// needsAccountRoles reports whether the detector may have to judge a round that starts now.
func (l *leadership) needsAccountRoles() bool {
	oldest := l.pool.FindOldestAlerted()
	return l.local.mayVote() && oldest != nil && l.now.Sub(oldest.AlertedAt()) > liveness.ProgressTimeout/2
}
