package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxAlertedTransactions bounds one alert. A single transaction is enough to reveal a faulty proposer,
	// and under overload all are overdue.
	maxAlertedTransactions = 8
	// minAlertInterval separates a node's alerts while each is answered before the next. It is also the
	// period in which the node relays one alert's worth of transactions.
	minAlertInterval = 100 * time.Millisecond
	// alertRepeatInterval separates them otherwise. Every host then has overdue transactions for every seat,
	// and that quadratic traffic takes the CPU time that a backlog needs. A proposer that has lost an alert
	// still gets it again before it is judged.
	alertRepeatInterval = liveness.ProgressTimeout / 3
	// maxRetransmittedBytes is the size at which one call of retransmitAlerts ends.
	maxRetransmittedBytes = protocol.MaxBatchBytes
	// maxRetransmissionsAfterFullRound is low, because an honest proposer's full round can omit many accounts.
	maxRetransmissionsAfterFullRound = 2 * maxAlertedTransactions
)

// alerter tells the seats about overdue transactions, and takes the alerts of other hosts.
//
// No host can frame the proposer: a seat relays an alert to it at once, or retransmits the alert before it judges
// the proposer by it.
type alerter struct {
	*sharedState
	local      *localHealth
	leadership *leadership
	forwarder  *forwarder

	// isUrgent makes every pooled transaction overdue for the next alert.
	isUrgent bool
	// scannedAt is when the node last looked for overdue transactions.
	scannedAt time.Time
	// hasOmittedAccount is set if the last scan had no room for an account that has waited for alertRepeatInterval.
	hasOmittedAccount bool
	// unrelayed holds the received alerts that go to the proposer in the next Advance.
	unrelayed []*txpool.Entry
	// relayedTo names the proposer as of the last relayAlerts.
	relayedTo string
	// relayed is what the node has accepted in the period that ends at relayPeriodEndsAt.
	relayed           txpool.Usage
	relayPeriodEndsAt time.Time
	// nextRetransmissionAt is compared with the time at which the applied round was certified.
	nextRetransmissionAt time.Time
}

// IsAlert reports whether a message is an alert of the size that a Machine sends. Such a message must not
// wait behind a backlog on either side, or the seats would replace an overloaded proposer for omitting it.
func IsAlert(message *pb.PeerMessage) bool {
	forwarded := message.GetTransactions()
	return forwarded.GetOverdue() && len(forwarded.Transactions) <= maxAlertedTransactions
}

func hasAlertRoom(size txpool.Usage) bool {
	return size.Count < maxAlertedTransactions && size.Bytes < forwardBytes
}

// handleOverdueClaim takes a client's word that it has waited, unless the proposer is visibly at work.
func (a *alerter) handleOverdueClaim() {
	if !a.leadership.isProposerActive() {
		a.isUrgent = true
	}
}

func (a *alerter) markUrgent() { a.isUrgent = true }

// mayAcceptAlert reports whether the node has room for a peer's alert. Otherwise the transaction is pooled
// like a forwarded one, and becomes overdue like any other.
func (a *alerter) mayAcceptAlert(alert Admission) bool {
	if a.leadership.isProposer() {
		return a.pool.AcceptsAlert(a.now, alert, true)
	}
	if !a.pool.AcceptsAlert(a.now, alert, false) {
		return false
	}
	// The first pending alert is the one that reveals a crash.
	if a.pool.FindOldestAlerted() == nil {
		return true
	}
	hasRelayRoom := a.hasPassed(a.relayPeriodEndsAt) || a.relayed.Count < maxAlertedTransactions
	return hasRelayRoom || a.pool.HasAlert(alert.GetAccountID())
}

// handleAlert takes a peer's alert for which mayAcceptAlert holds.
func (a *alerter) handleAlert(entry *txpool.Entry, sender string) (isRelayed bool) {
	if a.leadership.isProposer() {
		a.pool.MarkAlertReceived(a.now, entry, sender)
		return true
	}
	// The sender may not know of the entry's quorum, and have no room for another alert that reveals a crash.
	revealsCrash := a.pool.FindOldestAlerted() == nil && a.leadership.isProposerSilent()
	if entry.AwaitsFinalization() && !revealsCrash || entry.EligibleAt().IsZero() {
		return false
	}
	// Under a backlog, every alert would otherwise cost the proposer a message from every seat.
	isFirstOfAccount := !a.pool.HasAlert(entry.Account())
	mayRelay := isFirstOfAccount && (a.pool.FindOldestAlerted() == nil || !a.hasBacklog())
	a.pool.MarkAlerted(a.now, entry)
	if !isFirstOfAccount {
		return false
	}
	if a.hasPassed(a.relayPeriodEndsAt) {
		a.relayed = txpool.Usage{}
		a.relayPeriodEndsAt = a.now.Add(minAlertInterval)
	}
	a.relayed.Count++
	if !mayRelay || a.relayed.Bytes >= forwardBytes {
		return false
	}
	a.relayed.Bytes += entry.Transaction.BatchBytes()
	a.unrelayed = append(a.unrelayed, entry)
	a.pool.MarkAlertSent(a.now, entry)
	return true
}

// relayAlerts sends the proposer the accepted alerts, and a new proposer also the oldest pending ones.
func (a *alerter) relayAlerts() {
	unrelayed := a.unrelayed
	a.unrelayed = nil
	hasNewProposer := a.relayedTo != a.leadership.getProposer()
	a.relayedTo = a.leadership.getProposer()
	if a.leadership.getProposer() == "" || a.leadership.isProposer() {
		return
	}
	if hasNewProposer {
		unrelayed = a.appendPendingAlerts(unrelayed)
	}
	if len(unrelayed) > 0 {
		a.forwarder.sendTransactions([]string{a.leadership.getProposer()}, unrelayed, true)
	}
}

// appendPendingAlerts extends entries to at most maxAlertedTransactions.
func (a *alerter) appendPendingAlerts(entries []*txpool.Entry) []*txpool.Entry {
	for entry := range a.pool.ListAlerted() {
		if len(entries) >= maxAlertedTransactions {
			break
		}
		if entry.MayAlert() && !slices.Contains(entries, entry) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// getAlertInterval keeps a proposer from delaying the alerts of many accounts by leaving one pending at all times.
func (a *alerter) getAlertInterval() time.Duration {
	if a.hasBacklog() || a.pool.FindOldestAlerted() != nil && !a.hasOmittedAccount {
		return alertRepeatInterval
	}
	return minAlertInterval
}

// alertCommittee sends overdue transactions to all seats, which then hold the proposer to account for them.
func (a *alerter) alertCommittee() {
	oldest := a.pool.FindOldestEligible()
	if oldest == nil {
		a.isUrgent = false
		return
	}
	a.scheduleWakeup(a.leadership.findInactivityTime())
	timeout := a.forwarder.getOverdueTimeout()
	if a.isUrgent {
		timeout = 0
	}
	scanAt := liveness.FindLatestTime(oldest.EligibleAt().Add(timeout), a.scannedAt.Add(a.getAlertInterval()))
	if !a.hasPassed(scanAt) {
		a.scheduleWakeup(scanAt)
		return
	}
	a.isUrgent = false
	// A proposer could time its submissions so that every scan falls into a wait for the validators.
	isFirstScanAfterRound := !a.scannedAt.After(a.window.appliedAt)
	a.scannedAt = a.now
	a.hasOmittedAccount = false
	cutoffs := txpool.AlertCutoffs{Repetition: a.now.Add(-alertRepeatInterval)}
	if a.window.isWaitingForValidators() && !isFirstScanAfterRound {
		// The first round after the wait counts, so the proposer must hold the pending alerts by then.
		a.sendAlert([]string{a.leadership.getProposer()}, a.pool.ListOverdue(cutoffs))
	} else {
		cutoffs.Eligible = a.now.Add(-timeout)
		cutoffs.Certified = a.now.Add(-a.getCertifiedTimeout())
		overdue := a.removeLaterEarlyEntries(a.pool.ListOverdue(cutoffs))
		a.sendAlert(a.membership.activePeers, overdue)
		a.hasOmittedAccount = slices.ContainsFunc(overdue, func(entry *txpool.Entry) bool {
			return !a.pool.HasAlert(entry.Account()) && entry.EligibleAt().Before(cutoffs.Repetition)
		})
	}
	a.startTimer(a.getAlertInterval())
}

// getCertifiedTimeout applies to a transaction that awaits only its block. Every host that gets its alert holds it, and
// alerts all seats too, so one late block would cost each of many runtimes hundreds of messages. The host submits the
// commitment itself meanwhile.
func (a *alerter) getCertifiedTimeout() time.Duration {
	if a.local.hasManyRuntimes() {
		return liveness.ProgressTimeout
	}
	return a.Tuning.OverdueTimeout
}

// removeLaterEarlyEntries lets a client's claim cause one alert for each account. A client can claim to have waited
// before any host knows what its transactions cost.
func (a *alerter) removeLaterEarlyEntries(overdue []*txpool.Entry) []*txpool.Entry {
	cutoff := a.now.Add(-a.forwarder.getOverdueTimeout())
	hasEntry := map[txpool.AccountID]bool{}
	return slices.DeleteFunc(overdue, func(entry *txpool.Entry) bool {
		isLater := hasEntry[entry.Account()] || a.pool.HasAlert(entry.Account())
		hasEntry[entry.Account()] = true
		return isLater && entry.AlertedAt().IsZero() && entry.EligibleAt().After(cutoff)
	})
}

// sendAlert takes as many of the first entries as fit.
func (a *alerter) sendAlert(to []string, overdue []*txpool.Entry) {
	if len(overdue) == 0 {
		return
	}
	if a.pool.FindOldestAlerted() == nil {
		a.requestAdvance()
	}
	var size txpool.Usage
	for ; size.Count < len(overdue) && hasAlertRoom(size); size.Count++ {
		entry := overdue[size.Count]
		size.Bytes += entry.Transaction.BatchBytes()
		a.pool.MarkAlertSent(a.now, entry)
	}
	a.forwarder.sendTransactions(to, overdue[:size.Count], true)
	a.recordMark(MarkCommitteeAlerted)
}

// hasBacklog reports whether rounds are full, or an alert has been pending for longer than a proposer may omit it.
func (a *alerter) hasBacklog() bool {
	if a.window.isAppliedRoundFull() {
		return true
	}
	oldest := a.pool.FindOldestAlerted()
	return oldest != nil && a.now.Sub(oldest.AlertedAt()) > liveness.ProgressTimeout
}

// retransmitAlerts sends the proposer the alerts that the applied round has omitted, if alertCommittee
// had no budget to repeat them. The proposer may have refused them, or never received them.
func (a *alerter) retransmitAlerts() {
	certifiedAt := a.window.applied.certifiedAt
	if !a.local.mayVote() || a.leadership.isProposer() || certifiedAt.Before(a.nextRetransmissionAt) {
		return
	}
	a.nextRetransmissionAt = a.now.Add(a.Tuning.RetryInterval)
	oldest, later := a.pool.ListRetransmissions(certifiedAt.Add(-alertRepeatInterval))
	budget := txpool.Usage{Count: maxRepeatedTransactions, Bytes: maxRetransmittedBytes}
	if a.window.isAppliedRoundFull() {
		budget.Count = maxRetransmissionsAfterFullRound
	}
	oldest, _ = takeWithinBudget(oldest, &budget)
	// The later alerts of all seats must leave room for the oldest ones in the proposer's pool.
	budget.Bytes = min(budget.Bytes, forwardBytes)
	later, deferred := takeWithinBudget(later, &budget)
	for _, entry := range deferred {
		a.pool.MarkDeferred(a.now, entry)
	}
	entries := slices.Concat(oldest, later)
	for _, entry := range entries {
		a.pool.MarkRetransmitted(a.now, entry)
	}
	for alert := range slices.Chunk(entries, maxAlertedTransactions) {
		a.forwarder.sendTransactions([]string{a.leadership.getProposer()}, alert, true)
	}
}
