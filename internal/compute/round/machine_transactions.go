package round

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// AddTransaction offers a transaction to the pool. A duplicate is not an error. Errors are of
// type *protocol.RefusalError.
func (m *Machine) AddTransaction(now time.Time, admission Admission) error {
	m.now = now
	switch {
	case m.halted:
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_HALTED, "node=%s has stopped serving runtime=%s", m.Node, m.Runtime)
	case !m.membership.canCertifyRounds():
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_NO_COMMITTEE,
			"runtime=%s has active_seats=%d in epoch=%d, fewer than its quorum",
			m.Runtime, m.membership.active.Len(), m.membership.committee.GetEpoch())
	case protocol.IsExtended(admission.Transaction.Body) && m.membership.getEngineVersion() == 1:
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED,
			"runtime=%s has engine_version=1, and an idempotency key or a predecessor needs version 2", m.Runtime)
	}
	entry := m.pool.FindEntry(admission.Transaction.ID)
	// A peer that takes this node for the proposer may be ahead of it, so its transactions stay.
	shouldForward := entry == nil && (admission.FromClient || admission.Overdue && !m.alerter.hasBacklog())
	isAlert := admission.Overdue && !admission.FromClient
	// Only seats judge the proposer, and an operator can register many other hosts.
	if isAlert && !slices.Contains(m.membership.activePeers, admission.Sender) {
		admission.Sender = ""
	}
	admission.IsAlertDeclined = isAlert && !m.alerter.mayAcceptAlert(admission)
	if entry == nil {
		var err error
		if entry, err = m.pool.Add(now, admission); err != nil {
			return err
		}
	}
	if admission.FromClient {
		entry.HasOwnClient = true
		m.pool.MarkSubmitted(now, entry)
	}
	if admission.Overdue && admission.FromClient {
		m.alerter.handleOverdueClaim()
	} else if isAlert && !admission.IsAlertDeclined {
		isRelayed := m.alerter.handleAlert(entry, admission.Sender)
		shouldForward = shouldForward && !isRelayed
	}
	if shouldForward {
		m.forwarder.enqueueEntry(entry)
	}
	return nil
}

// IsUnscheduled reports whether the transaction is in the pool, and in none of the node's own live proposals.
func (m *Machine) IsUnscheduled(id protocol.Hash) bool {
	entry := m.pool.FindEntry(id)
	return entry != nil && entry.IsUnscheduled()
}

// FindTransaction returns the pooled transaction with the given ID, or nil.
func (m *Machine) FindTransaction(id protocol.Hash) *protocol.Transaction {
	if entry := m.pool.FindEntry(id); entry != nil {
		return entry.Transaction
	}
	return nil
}

// SelectUnverified omits the transactions that the pool holds with the same signature, which is therefore valid.
// An ID does not cover the signature.
func (m *Machine) SelectUnverified(transactions []*protocol.Transaction) []*protocol.Transaction {
	return slices.DeleteFunc(slices.Clone(transactions), func(transaction *protocol.Transaction) bool {
		pooled := m.FindTransaction(transaction.ID)
		return pooled != nil && bytes.Equal(pooled.Signed.Signature, transaction.Signed.Signature)
	})
}
