package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Under overload every transaction is overdue, so repetitions and alerts have a budget for each
// quarter of Tuning.OverdueTimeout. One alerted transaction is enough to reveal a stall.
const (
	maxRepeatedTransactions = 256
	maxAlertedTransactions  = 8
	// forwardBytes is the size at which a repetition, an alert or a message ends.
	forwardBytes = 256 << 10
)

type forwardingState struct {
	// unsent holds the entries to forward to the proposer in the next Advance.
	unsent []*txpool.Entry
	// overdue holds the entries of the next alert.
	overdue                               []*txpool.Entry
	nextRepeatAt, nextScanAt, nextAlertAt time.Time
}

// AddTransaction offers a transaction to the pool. A duplicate is not an error. Errors are of
// type *protocol.RefusalError.
func (m *Machine) AddTransaction(now time.Time, admission Admission) error {
	m.now = now
	switch {
	case m.halted:
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_HALTED, "node=%s has stopped serving runtime=%s", m.Node, m.Runtime)
	case !m.membership.hasQuorum():
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_NO_COMMITTEE, "runtime=%s has active_seats=%d in epoch=%d, fewer than its quorum",
			m.Runtime, m.membership.active.Len(), m.membership.committee.GetEpoch())
	case protocol.IsExtended(admission.Transaction.Body) && m.membership.getEngineVersion() == 1:
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED,
			"runtime=%s has engine_version=1, and an idempotency key or a predecessor needs version 2", m.Runtime)
	}
	entry := m.pool.FindEntry(admission.Transaction.ID)
	if entry == nil {
		var err error
		if entry, err = m.pool.Add(now, admission); err != nil {
			return err
		}
		// A peer that takes this node for the proposer may be ahead of it, so its transactions stay.
		if admission.FromClient || admission.Overdue {
			m.forwarding.unsent = append(m.forwarding.unsent, entry)
		}
	}
	if admission.Overdue && admission.FromClient {
		m.markOverdue(entry)
	} else if admission.Overdue {
		m.startStallTimer(entry)
	}
	return nil
}

// FindTransaction returns the pooled transaction with the given ID, or nil.
func (m *Machine) FindTransaction(id protocol.Hash) *protocol.Transaction {
	if entry := m.pool.FindEntry(id); entry != nil {
		return entry.Transaction
	}
	return nil
}

func (m *Machine) markOverdue(entry *txpool.Entry) {
	hasRoom := len(m.forwarding.overdue) < maxAlertedTransactions
	if hasRoom && entry.MayAlert() && !slices.Contains(m.forwarding.overdue, entry) {
		m.forwarding.overdue = append(m.forwarding.overdue, entry)
	}
}

// forwardPool queues every transaction that is in none of the node's own live proposals. The
// stall timers start at once, because a new proposer has not shown yet that it works.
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
	if m.proposer.node == "" || m.isProposer() {
		m.forwarding.unsent, m.forwarding.overdue = nil, nil
		return
	}
	m.watchUnprovenProposer()
	proposer := []string{m.proposer.node}
	m.sendTransactions(proposer, m.forwarding.unsent, false)
	m.forwarding.unsent = nil
	m.sendTransactions(proposer, m.takeOverdueEntries(), false)
	m.collectOverdueEntries()
	m.alertCommittee()
}

// watchUnprovenProposer keeps a stall timer running until the epoch has a certified round. The alert of
// forwardPool is not enough: its transactions may all be in the previous committee's last rounds.
func (m *Machine) watchUnprovenProposer() {
	if len(m.forwarding.unsent) == 0 || m.pool.FindOldestAlerted() != nil {
		return
	}
	if !m.membership.isCurrent(m.findCertifiedHead().header.GetInput()) {
		m.markOverdue(m.forwarding.unsent[len(m.forwarding.unsent)-1])
	}
}

// takeOverdueEntries returns the entries to send to the proposer again.
func (m *Machine) takeOverdueEntries() []*txpool.Entry {
	var entries []*txpool.Entry
	sizeBytes := 0
	timeout := m.getOverdueTimeout()
	for entry := range m.pool.ListBySendTime() {
		dueAt := findLatestTime(entry.SentAt().Add(timeout), m.forwarding.nextRepeatAt)
		if len(entries) == maxRepeatedTransactions || sizeBytes >= forwardBytes || !m.isDue(dueAt) {
			break
		}
		entries, sizeBytes = append(entries, entry), sizeBytes+entry.Transaction.BatchBytes()
	}
	if len(entries) > 0 {
		m.forwarding.nextRepeatAt = m.startTimer(m.getRepetitionInterval())
	}
	return entries
}

// collectOverdueEntries queues an alert for the entries that have waited too long.
func (m *Machine) collectOverdueEntries() {
	oldest := m.pool.FindOldestEligible()
	timeout := m.getOverdueTimeout()
	if oldest == nil || !m.isDue(findLatestTime(oldest.EligibleAt().Add(timeout), m.forwarding.nextScanAt)) {
		return
	}
	for _, entry := range m.pool.ListOverdue(m.now.Add(-timeout)) {
		m.markOverdue(entry)
	}
	m.forwarding.nextScanAt = m.startTimer(m.Tuning.OverdueTimeout / 4)
}

// alertCommittee makes every member start a stall timer for the overdue transactions.
func (m *Machine) alertCommittee() {
	m.forwarding.overdue = slices.DeleteFunc(m.forwarding.overdue, (*txpool.Entry).IsRemoved)
	if len(m.forwarding.overdue) == 0 || !m.isDue(m.forwarding.nextAlertAt) {
		return
	}
	count := 0
	for sizeBytes := 0; count < len(m.forwarding.overdue) && sizeBytes < forwardBytes; count++ {
		entry := m.forwarding.overdue[count]
		sizeBytes += entry.Transaction.BatchBytes()
		m.startStallTimer(entry)
		m.pool.MarkAlertSent(m.now, entry)
	}
	m.sendTransactions(m.membership.listPeers(m.membership.active), m.forwarding.overdue[:count], true)
	m.recordMark(MarkCommitteeAlerted)
	m.forwarding.overdue = nil
	m.forwarding.nextAlertAt = m.now.Add(m.Tuning.OverdueTimeout / 4)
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
