package txpool

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"
	"time"
)

// maxAlertsPerAccount bounds the pending alerts that a node raises for one account, or judges a proposer by. One is enough to
// reveal a faulty proposer, and under overload every transaction is overdue.
const maxAlertsPerAccount = 8

// ListBySendTime yields every entry in the order of SentAt. The caller may pass it to MarkSent.
func (p *Pool) ListBySendTime() iter.Seq[*Entry] { return p.sent.all() }

// MarkSent records that an entry was forwarded.
func (p *Pool) MarkSent(now time.Time, entry *Entry) {
	if entry.firstSentAt.IsZero() {
		entry.firstSentAt = now
	}
	entry.sentAt = now
	p.sent.MoveToBack(entry.sent)
}

// ListAlerted yields the alerted entries in the order of AlertedAt.
func (p *Pool) ListAlerted() iter.Seq[*Entry] { return p.alerted.all() }

// FindOldestAlerted returns the first entry of ListAlerted, or nil.
func (p *Pool) FindOldestAlerted() *Entry { return p.alerted.getFirst() }

// MarkAlerted records a received alert. It ignores one for an entry whose predecessor is not finalized,
// since the proposer may be unable to include that entry.
func (p *Pool) MarkAlerted(now time.Time, entry *Entry) {
	if entry.alerted != nil || entry.eligible == nil {
		return
	}
	p.countEntry(entry, -1)
	entry.alertedAt = now
	entry.alerted = p.alerted.PushBack(entry)
	entry.accountAlert = entry.account.alerts.PushBack(entry)
	p.countEntry(entry, 1)
	if entry.state == stateQueued {
		heap.Fix(&entry.account.queue, entry.queueIndex)
	}
}

// MarkAlertSent records the node's own alert.
func (p *Pool) MarkAlertSent(now time.Time, entry *Entry) {
	entry.alertSentAt = now
	entry.firstAlertSentAt = cmp.Or(entry.firstAlertSentAt, now)
	p.MarkAlerted(now, entry)
}

// MayAlert reports whether the node may raise or repeat an alert for the entry.
func (e *Entry) MayAlert() bool {
	if e.IsRemoved() || e.eligible == nil {
		return false
	}
	return e.alerted != nil || !e.IsPaced() && e.account.alertedUsage.Count < maxAlertsPerAccount
}

// HasAccountAlert reports whether an alert is pending for any entry of the same account.
func (e *Entry) HasAccountAlert() bool { return e.account.alertedUsage.Count > 0 }

// getAlertTimerStart returns when the node began to wait for an eligible entry, or last sent an alert for it.
func (e *Entry) getAlertTimerStart() time.Time {
	if e.alertSentAt.IsZero() {
		return e.eligibleAt
	}
	return e.alertSentAt
}

// ListOverdue returns the entries that pass MayAlert, and have been eligible and without an alert of this
// node since cutoff. For an alerted entry repeatCutoff applies, which is not before cutoff. It takes the
// oldest few of each account, and puts the longest wait first.
func (p *Pool) ListOverdue(cutoff, repeatCutoff time.Time) []*Entry {
	var overdue []*Entry
	counts := map[*account]int{}
	for entry := range p.eligible.all() {
		if entry.eligibleAt.After(repeatCutoff) {
			break
		}
		isEarly := entry.alerted == nil && entry.eligibleAt.After(cutoff)
		if isEarly || !entry.MayAlert() || counts[entry.account] == maxAlertsPerAccount {
			continue
		}
		counts[entry.account]++
		if !entry.alertSentAt.After(repeatCutoff) {
			overdue = append(overdue, entry)
		}
	}
	slices.SortStableFunc(overdue, func(left, right *Entry) int {
		return left.getAlertTimerStart().Compare(right.getAlertTimerStart())
	})
	return overdue
}

func (e *Entry) isOldestAlertOfAccount() bool { return e.account.alerts.getFirst() == e }

// IsExcused reports whether the oldest alert of the entry's account has had an outcome since cutoff, and an honest
// proposer may lack the entry. That is so if the account was throttled, if the node had not sent the entry's alert
// by sendCutoff, or if it has deferred a retransmission since cutoff.
func (e *Entry) IsExcused(cutoff, sendCutoff time.Time) bool {
	wasSentInTime := !e.firstAlertSentAt.IsZero() && !e.firstAlertSentAt.After(sendCutoff) && e.deferredAt.Before(cutoff)
	return !e.account.oldestAlertServedAt.Before(cutoff) && (e.account.wasThrottled || !wasSentInTime)
}

// ListRetransmissions returns the alerts that the node has not recorded, sent or retransmitted after cutoff.
// oldest holds those that are the oldest of their account, the least recently retransmitted first. later
// holds the others of accounts with a role, the smallest first, so that large ones cannot use up their budget.
func (p *Pool) ListRetransmissions(cutoff time.Time) (oldest, later []*Entry) {
	for entry := range p.alerted.all() {
		if entry.alertedAt.After(cutoff) {
			break
		}
		switch {
		case entry.alertSentAt.After(cutoff), entry.retransmittedAt.After(cutoff):
		case entry.isOldestAlertOfAccount():
			oldest = append(oldest, entry)
		case entry.account.id.hasRole:
			later = append(later, entry)
		}
	}
	slices.SortStableFunc(oldest, func(left, right *Entry) int { return left.retransmittedAt.Compare(right.retransmittedAt) })
	slices.SortStableFunc(later, func(left, right *Entry) int { return left.Transaction.BatchBytes() - right.Transaction.BatchBytes() })
	return oldest, later
}

// MarkDeferred records that the node had no budget to retransmit the entry's alert.
func (p *Pool) MarkDeferred(now time.Time, entry *Entry) { entry.deferredAt = now }

// MarkRetransmitted records that the node has sent the entry's alert to the proposer alone.
func (p *Pool) MarkRetransmitted(now time.Time, entry *Entry) {
	entry.retransmittedAt = now
	entry.firstAlertSentAt = cmp.Or(entry.firstAlertSentAt, now)
}

// FindOldestEligible returns the entry with the earliest EligibleAt, or nil.
func (p *Pool) FindOldestEligible() *Entry { return p.eligible.getFirst() }

// FindOldestForwardTime returns since when the oldest eligible entry has been both eligible and
// forwarded. It returns zero if there is none, or if the node has not forwarded it.
// It ignores paced accounts, and those without a role, whose shared quota at the proposer anyone can exhaust.
func (p *Pool) FindOldestForwardTime() time.Time {
	var oldest *Entry
	for entry := range p.eligible.all() {
		if entry.account.id.hasRole && !entry.IsPaced() {
			oldest = entry
			break
		}
	}
	switch {
	case oldest == nil || oldest.firstSentAt.IsZero():
		return time.Time{}
	case oldest.firstSentAt.After(oldest.eligibleAt):
		return oldest.firstSentAt
	default:
		return oldest.eligibleAt
	}
}
