package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Under overload every transaction is overdue, so repetitions and alerts have a budget for each
// getAlertInterval. One alerted transaction is enough to reveal a stall.
const (
	maxRepeatedTransactions = 256
	maxAlertedTransactions  = 8
	// forwardBytes is the size at which a repetition, an alert or a message ends.
	forwardBytes = 256 << 10
	// maxRetransmittedBytes is the size at which one call of retransmitAlerts ends.
	maxRetransmittedBytes = protocol.MaxBatchBytes
	// maxRelayedBytes is the size at which one call of relayPacedEntries ends.
	maxRelayedBytes = 4 * forwardBytes
	// maxRetransmissionsAfterFullRound is low, because an honest proposer's full round can omit many accounts.
	maxRetransmissionsAfterFullRound = 2 * maxAlertedTransactions
)

// maxAlertRepeatInterval lets a proposer that has lost or refused an alert get it again before it is
// judged, however slow the validators are.
const maxAlertRepeatInterval = liveness.ProgressTimeout / 3

type forwardingState struct {
	// unsent holds the entries to forward to the proposer in the next Advance.
	unsent []*txpool.Entry
	// overdue holds the entries of the next alert.
	overdue                               []*txpool.Entry
	nextRepeatAt, nextScanAt, nextAlertAt time.Time
	// nextRetransmissionAt is compared with the time at which the applied round was certified.
	nextRetransmissionAt time.Time
}

// AddTransaction offers a transaction to the pool. A duplicate is not an error. Errors are of
// type *protocol.RefusalError.
func (m *Machine) AddTransaction(now time.Time, admission Admission) error {
	m.now = now
	switch {
	case m.halted:
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_HALTED, "node=%s has stopped serving runtime=%s", m.Node, m.Runtime)
	case !m.membership.hasQuorum():
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_NO_COMMITTEE,
			"runtime=%s has active_seats=%d in epoch=%d, fewer than its quorum",
			m.Runtime, m.membership.active.Len(), m.membership.committee.GetEpoch())
	case protocol.IsExtended(admission.Transaction.Body) && m.membership.getEngineVersion() == 1:
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED,
			"runtime=%s has engine_version=1, and an idempotency key or a predecessor needs version 2", m.Runtime)
	}
	if admission.Overdue && !admission.FromClient {
		// Only seats judge the proposer, and an operator can register many other hosts.
		if !slices.Contains(m.membership.activePeers, admission.Sender) {
			admission.Sender = ""
		}
		admission.Overdue = m.pool.AcceptsAlert(now, admission, m.isProposer())
	}
	entry := m.pool.FindEntry(admission.Transaction.ID)
	if entry == nil {
		var err error
		if entry, err = m.pool.Add(now, admission); err != nil {
			return err
		}
		// A peer that takes this node for the proposer may be ahead of it, so its transactions stay.
		if admission.FromClient || admission.Overdue && !m.hasBacklog() {
			m.forwarding.unsent = append(m.forwarding.unsent, entry)
		}
	}
	if admission.FromClient {
		m.pool.MarkSubmitted(now, entry)
	}
	if admission.Overdue && admission.FromClient {
		m.handleOverdueClaim(entry)
	} else if admission.Overdue {
		m.pool.MarkAlertReceived(now, entry, admission.Sender)
	}
	return nil
}

// IsAlert reports whether a message is an alert of the size that a Machine sends. Such a message must not
// wait behind a backlog on either side, or the seats would replace an overloaded proposer for omitting it.
func IsAlert(message *pb.PeerMessage) bool {
	forwarded := message.GetTransactions()
	return forwarded.GetOverdue() && len(forwarded.Transactions) <= maxAlertedTransactions
}

// FindTransaction returns the pooled transaction with the given ID, or nil.
func (m *Machine) FindTransaction(id protocol.Hash) *protocol.Transaction {
	if entry := m.pool.FindEntry(id); entry != nil {
		return entry.Transaction
	}
	return nil
}

// handleOverdueClaim alerts at once for one of an account's transactions. The proposer cannot pace alerted
// ones, and a client can claim to have waited before any host knows what its transactions cost.
func (m *Machine) handleOverdueClaim(entry *txpool.Entry) {
	hasSameAccount := func(other *txpool.Entry) bool { return other.Account() == entry.Account() }
	if !entry.HasAccountAlert() && !slices.ContainsFunc(m.forwarding.overdue, hasSameAccount) {
		m.markOverdue(entry)
	}
}

func (m *Machine) markOverdue(entry *txpool.Entry) {
	hasRoom := len(m.forwarding.overdue) < maxAlertedTransactions
	if hasRoom && entry.MayAlert() && !slices.Contains(m.forwarding.overdue, entry) {
		m.forwarding.overdue = append(m.forwarding.overdue, entry)
	}
}

// forwardPool queues every transaction that is in none of the node's own live proposals. It
// alerts at once, because a new proposer has not shown yet that it works.
func (m *Machine) forwardPool() {
	m.forwarding.unsent = nil
	for entry := range m.pool.ListBySendTime() {
		if entry.IsUnscheduled() {
			m.forwarding.unsent = append(m.forwarding.unsent, entry)
			m.markOverdue(entry)
		}
	}
}

func (m *Machine) forwardTransactions() {
	if m.leadership.proposer == "" || m.isProposer() && m.leadership.recipient == m.Node {
		m.forwarding.unsent = nil
		m.forwarding.overdue = nil
		return
	}
	m.forwardEntries(m.forwarding.unsent)
	m.forwarding.unsent = nil
	m.forwardOldestAlert()
	m.repeatOverdueEntries()
	m.collectOverdueEntries()
	m.alertCommittee()
	m.retransmitAlerts()
}

// forwardOldestAlert keeps the proposer busy while an alert is pending, whose sender may have left it out.
// Under a backlog the others follow once they are overdue, or every alert would cost the proposer a message
// from every seat.
func (m *Machine) forwardOldestAlert() {
	if oldest := m.pool.FindOldestAlerted(); oldest != nil && !oldest.WasSent() && oldest.IsUnscheduled() {
		m.forwardEntries([]*txpool.Entry{oldest})
	}
}

// repeatOverdueEntries sends the proposer the entries again that it may have lost or refused.
func (m *Machine) repeatOverdueEntries() {
	var entries []*txpool.Entry
	sizeBytes := 0
	for entry := range m.pool.ListBySendTime() {
		dueAt := liveness.FindLatestTime(entry.SentAt().Add(m.getOverdueTimeout()), m.forwarding.nextRepeatAt)
		m.scheduleWakeup(dueAt)
		if len(entries) == maxRepeatedTransactions || sizeBytes >= forwardBytes || !m.hasPassed(dueAt) {
			break
		}
		entries = append(entries, entry)
		sizeBytes += entry.Transaction.BatchBytes()
	}
	if len(entries) == 0 {
		return
	}
	m.forwardEntries(entries)
	// While rounds are full or an account is paced, transactions are overdue although the proposer holds
	// them, and the copies from every host would only delay it.
	interval := m.getAlertInterval()
	hasPacedEntry := slices.ContainsFunc(entries, (*txpool.Entry).IsPaced)
	if m.applied.header.GetOutput().GetFull() || hasPacedEntry {
		interval = m.Tuning.RetryInterval
	}
	m.forwarding.nextRepeatAt = m.startTimer(interval)
	if hasPacedEntry {
		m.relayPacedEntries()
	}
}

// relayPacedEntries forwards stalled entries to a member, and those that other hosts have relayed to the proposer.
// Each attempt for an entry uses another member. A relay is no alert, so it does not exempt the entry from pacing.
func (m *Machine) relayPacedEntries() {
	budget := txpool.Usage{Count: maxRepeatedTransactions, Bytes: maxRelayedBytes}
	stalled, _ := takeWithinBudget(m.pool.ListRelays(m.now), &budget)
	m.sendToRelayMembers(stalled)
	received, _ := takeWithinBudget(m.pool.ListUnsentPaced(), &budget)
	m.forwardEntries(received)
}

func (m *Machine) sendToRelayMembers(entries []*txpool.Entry) {
	members := m.membership.listPeers(m.membership.members &^ m.findDepartedSeats().With(m.detector.Term().Seat))
	if len(members) == 0 {
		return
	}
	hostIndex, _ := slices.BinarySearch(m.view.Hosts, m.Node)
	entriesByMember := make([][]*txpool.Entry, len(members))
	for _, entry := range entries {
		index := (hostIndex + m.pool.MarkRelayed(m.now, entry)) % len(members)
		entriesByMember[index] = append(entriesByMember[index], entry)
	}
	for index, relayed := range entriesByMember {
		m.sendTransactions([]string{members[index]}, relayed, false)
	}
}

// getAlertInterval is longer under a backlog. Every host then has overdue transactions for every seat,
// and that quadratic traffic takes the CPU time that the backlog needs.
func (m *Machine) getAlertInterval() time.Duration {
	if m.hasBacklog() {
		return maxAlertRepeatInterval
	}
	return m.Tuning.OverdueTimeout / 4
}

// hasBacklog reports whether rounds are full, or an alert has been pending for longer than a proposer may omit it.
func (m *Machine) hasBacklog() bool {
	if m.applied.header.GetOutput().GetFull() {
		return true
	}
	oldest := m.pool.FindOldestAlerted()
	return oldest != nil && m.now.Sub(oldest.AlertedAt()) > liveness.ProgressTimeout
}

// collectOverdueEntries queues an alert for the entries that have waited too long.
func (m *Machine) collectOverdueEntries() {
	oldest := m.pool.FindOldestEligible()
	if oldest == nil {
		return
	}
	timeout := m.getOverdueTimeout()
	repeatInterval := min(timeout, maxAlertRepeatInterval)
	if scanAt := liveness.FindLatestTime(oldest.EligibleAt().Add(repeatInterval), m.forwarding.nextScanAt); !m.hasPassed(scanAt) {
		m.scheduleWakeup(scanAt)
		return
	}
	for _, entry := range m.pool.ListOverdue(m.now.Add(-timeout), m.now.Add(-repeatInterval)) {
		m.markOverdue(entry)
	}
	m.forwarding.nextScanAt = m.startTimer(m.getAlertInterval())
}

// alertCommittee sends the overdue transactions to all seats, which then hold the proposer to account for them.
func (m *Machine) alertCommittee() {
	m.forwarding.overdue = slices.DeleteFunc(m.forwarding.overdue, (*txpool.Entry).IsRemoved)
	if len(m.forwarding.overdue) == 0 {
		return
	}
	if !m.hasPassed(m.forwarding.nextAlertAt) {
		m.scheduleWakeup(m.forwarding.nextAlertAt)
		return
	}
	if m.pool.FindOldestAlerted() == nil {
		m.requestAdvance()
	}
	count := 0
	for sizeBytes := 0; count < len(m.forwarding.overdue) && sizeBytes < forwardBytes; count++ {
		entry := m.forwarding.overdue[count]
		sizeBytes += entry.Transaction.BatchBytes()
		m.pool.MarkAlertSent(m.now, entry)
	}
	m.sendTransactions(m.membership.listPeers(m.membership.active), m.forwarding.overdue[:count], true)
	m.recordMark(MarkCommitteeAlerted)
	m.forwarding.overdue = nil
	m.forwarding.nextAlertAt = m.now.Add(m.getAlertInterval())
}

// retransmitAlerts sends the proposer the alerts that the applied round has omitted, if alertCommittee
// had no budget to repeat them. The proposer may have refused them, or never received them.
func (m *Machine) retransmitAlerts() {
	certifiedAt := m.applied.certifiedAt
	if !m.mayVote() || m.isProposer() || certifiedAt.Before(m.forwarding.nextRetransmissionAt) {
		return
	}
	m.forwarding.nextRetransmissionAt = m.now.Add(m.Tuning.RetryInterval)
	oldest, later := m.pool.ListRetransmissions(certifiedAt.Add(-maxAlertRepeatInterval))
	budget := txpool.Usage{Count: maxRepeatedTransactions, Bytes: maxRetransmittedBytes}
	if m.applied.header.GetOutput().GetFull() {
		budget.Count = maxRetransmissionsAfterFullRound
	}
	oldest, _ = takeWithinBudget(oldest, &budget)
	// The later alerts of all seats must leave room for the oldest ones in the proposer's pool.
	budget.Bytes = min(budget.Bytes, forwardBytes)
	later, deferred := takeWithinBudget(later, &budget)
	for _, entry := range deferred {
		m.pool.MarkDeferred(m.now, entry)
	}
	entries := slices.Concat(oldest, later)
	for _, entry := range entries {
		m.pool.MarkRetransmitted(m.now, entry)
	}
	for alert := range slices.Chunk(entries, maxAlertedTransactions) {
		m.sendTransactions([]string{m.leadership.proposer}, alert, true)
	}
}

// takeWithinBudget subtracts a prefix of entries from budget. The last one taken may exceed budget.Bytes.
func takeWithinBudget(entries []*txpool.Entry, budget *txpool.Usage) (taken, remaining []*txpool.Entry) {
	count := 0
	for ; count < len(entries) && budget.Count > 0 && budget.Bytes > 0; count++ {
		budget.Count--
		budget.Bytes -= entries[count].Transaction.BatchBytes()
	}
	return entries[:count], entries[count:]
}

// forwardEntries sends nothing if the node is itself the successor of a departed proposer.
func (m *Machine) forwardEntries(entries []*txpool.Entry) {
	var recipients []string
	if m.leadership.recipient != m.Node {
		recipients = []string{m.leadership.recipient}
	}
	m.sendTransactions(recipients, entries, false)
}

func (m *Machine) sendTransactions(to []string, entries []*txpool.Entry, overdue bool) {
	entries = slices.DeleteFunc(entries, (*txpool.Entry).IsRemoved)
	for len(entries) > 0 {
		forwarded := &pb.ForwardedTransactions{Overdue: overdue}
		for sizeBytes := 0; len(entries) > 0 && sizeBytes < forwardBytes; entries = entries[1:] {
			m.pool.MarkSent(m.now, entries[0])
			forwarded.Transactions = append(forwarded.Transactions, entries[0].Transaction.Signed)
			sizeBytes += entries[0].Transaction.BatchBytes()
		}
		m.sendMessage(to, &pb.PeerMessage{Kind: &pb.PeerMessage_Transactions{Transactions: forwarded}})
	}
}
