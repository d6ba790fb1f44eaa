package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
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
)

// alertState upholds one invariant: a seat holds the proposer to account only for transactions that the
// seat itself has sent to it as an alert. Other hosts therefore cannot frame it.
type alertState struct {
	// isUrgent makes every pooled transaction overdue for the next alert.
	isUrgent bool
	// scannedAt is when the node last looked for overdue transactions.
	scannedAt time.Time
	// unrelayed holds the received alerts that go to the proposer in the next Advance.
	unrelayed []*txpool.Entry
	// relayedTo names the proposer as of the last relayAlerts.
	relayedTo string
	// relayed is what the node has accepted in the period that ends at relayPeriodEndsAt.
	relayed           txpool.Usage
	relayPeriodEndsAt time.Time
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
func (m *Machine) handleOverdueClaim() {
	if !m.isProposerActive() {
		m.alerts.isUrgent = true
	}
}

// mayAcceptAlert reports whether the node has room for a peer's alert. Otherwise the transaction is pooled
// like a forwarded one, and becomes overdue like any other.
func (m *Machine) mayAcceptAlert(account txpool.AccountID) bool {
	// The first pending alert is the one that reveals a crash.
	if m.isProposer() || m.pool.FindOldestAlerted() == nil {
		return true
	}
	hasRelayRoom := m.hasPassed(m.alerts.relayPeriodEndsAt) || hasAlertRoom(m.alerts.relayed)
	return hasRelayRoom && !m.pool.HasAlert(account)
}

// handleAlert takes a peer's alert for which mayAcceptAlert holds.
func (m *Machine) handleAlert(entry *txpool.Entry) (isAccepted bool) {
	if m.isProposer() {
		m.pool.MarkAlerted(m.now, entry)
		return true
	}
	if entry.AwaitsFinalization() || entry.EligibleAt().IsZero() {
		return false
	}
	state := &m.alerts
	if m.hasPassed(state.relayPeriodEndsAt) {
		state.relayed = txpool.Usage{}
		state.relayPeriodEndsAt = m.now.Add(minAlertInterval)
	}
	state.relayed.Count++
	state.relayed.Bytes += entry.Transaction.BatchBytes()
	state.unrelayed = append(state.unrelayed, entry)
	m.pool.MarkAlerted(m.now, entry)
	return true
}

// relayAlerts sends the proposer the accepted alerts, and a new proposer also the oldest pending ones.
func (m *Machine) relayAlerts() {
	state := &m.alerts
	unrelayed := state.unrelayed
	state.unrelayed = nil
	hasNewProposer := state.relayedTo != m.leadership.proposer
	state.relayedTo = m.leadership.proposer
	if m.leadership.proposer == "" || m.isProposer() {
		return
	}
	if hasNewProposer {
		unrelayed = m.appendPendingAlerts(unrelayed)
	}
	if len(unrelayed) > 0 {
		m.sendTransactions([]string{m.leadership.proposer}, unrelayed, true)
	}
}

// appendPendingAlerts extends entries to at most maxAlertedTransactions.
func (m *Machine) appendPendingAlerts(entries []*txpool.Entry) []*txpool.Entry {
	for entry := range m.pool.ListAlerted() {
		if len(entries) >= maxAlertedTransactions {
			break
		}
		if entry.MayAlert() && !slices.Contains(entries, entry) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// isProposerActive reports whether a round is in progress, or the node would notice a crash by itself.
func (m *Machine) isProposerActive() bool {
	if m.isStalled() || m.detector.IsProposerSilent(m.now) {
		return false
	}
	return m.isBusy() || m.detector.ExpectsHeartbeats()
}

// isBusy reports whether a round is in progress or has just been applied.
func (m *Machine) isBusy() bool { return len(m.window.rounds) > 0 || !m.hasPassed(m.findIdleTime()) }

func (m *Machine) findIdleTime() time.Time {
	return m.leadership.appliedAt.Add(liveness.SilenceTimeout)
}

// getOverdueTimeout exceeds the wait of nearly every transaction while the proposer is active. Alerts
// then serve only against a proposer that omits transactions, which has liveness.ProgressTimeout anyway.
func (m *Machine) getOverdueTimeout() time.Duration {
	if !m.isProposerActive() {
		return m.Tuning.OverdueTimeout / 4
	}
	return m.Tuning.OverdueTimeout
}

// isWaitingForValidators reports whether a commitment has been overdue with no round applied since. The
// proposer is not judged until the next one is.
func (m *Machine) isWaitingForValidators() bool {
	certified, _ := m.splitBranch()
	if len(certified) == 0 || certified[0].getRound() <= m.finalizedRound {
		return false
	}
	waitingSince := liveness.FindLatestTime(certified[0].certifiedAt, m.leadership.appliedAt)
	return m.now.Sub(waitingSince) > m.Tuning.OverdueTimeout
}

func (m *Machine) getAlertInterval() time.Duration {
	if m.pool.FindOldestAlerted() != nil || m.applied.header.GetOutput().GetFull() {
		return alertRepeatInterval
	}
	return minAlertInterval
}

// alertCommittee sends overdue transactions to all seats, which then hold the proposer to account for them.
func (m *Machine) alertCommittee() {
	state := &m.alerts
	oldest := m.pool.FindOldestEligible()
	if oldest == nil {
		state.isUrgent = false
		return
	}
	m.scheduleWakeup(m.findIdleTime())
	timeout := m.getOverdueTimeout()
	if state.isUrgent {
		timeout = 0
	}
	scanAt := liveness.FindLatestTime(oldest.EligibleAt().Add(timeout), state.scannedAt.Add(m.getAlertInterval()))
	if !m.hasPassed(scanAt) {
		m.scheduleWakeup(scanAt)
		return
	}
	state.isUrgent = false
	// A proposer could time its submissions so that every scan falls into a wait for the validators.
	isFirstScanAfterRound := !state.scannedAt.After(m.leadership.appliedAt)
	state.scannedAt = m.now
	repeatCutoff := m.now.Add(-alertRepeatInterval)
	if m.isWaitingForValidators() && !isFirstScanAfterRound {
		// The first round after the wait counts, so the proposer must hold the pending alerts by then.
		m.sendAlert([]string{m.leadership.proposer}, m.pool.ListOverdue(time.Time{}, repeatCutoff))
	} else {
		m.sendAlert(m.membership.activePeers, m.pool.ListOverdue(m.now.Add(-timeout), repeatCutoff))
	}
	m.startTimer(m.getAlertInterval())
}

// sendAlert takes as many of the first entries as fit.
func (m *Machine) sendAlert(to []string, overdue []*txpool.Entry) {
	if len(overdue) == 0 {
		return
	}
	if m.pool.FindOldestAlerted() == nil {
		m.requestAdvance()
	}
	var size txpool.Usage
	for ; size.Count < len(overdue) && hasAlertRoom(size); size.Count++ {
		entry := overdue[size.Count]
		size.Bytes += entry.Transaction.BatchBytes()
		m.pool.MarkAlertSent(m.now, entry)
	}
	m.sendTransactions(to, overdue[:size.Count], true)
	m.recordMark(MarkCommitteeAlerted)
}
