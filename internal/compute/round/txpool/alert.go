package txpool

import (
	"iter"
	"slices"
	"time"
)

// ListBySendTime yields every entry in the order of SentAt. The caller may pass it to MarkSent.
func (p *Pool) ListBySendTime() iter.Seq[*Entry] { return p.sent.all() }

// MarkSent records that an entry was forwarded.
func (p *Pool) MarkSent(now time.Time, entry *Entry) {
	if entry.firstSentAt.IsZero() {
		entry.firstSentAt = now
	}
	entry.sentAt = now
	p.sent.moveToBack(entry.sent)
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
	entry.alertSentAt = now
	entry.account.alertedAt = now
	entry.alerted = p.alerted.pushBack(entry, &link{})
	p.countEntry(entry, 1)
	if entry.state == stateQueued {
		entry.account.queue.removeEntry(entry)
		entry.account.queue.addEntry(entry)
	}
}

// MarkAlertSent records the node's own alert.
func (p *Pool) MarkAlertSent(now time.Time, entry *Entry) {
	entry.alertSentAt = now
	p.MarkAlerted(now, entry)
}

// MayAlert reports whether the node may raise or repeat an alert for the entry.
func (e *Entry) MayAlert() bool {
	if e.IsRemoved() || e.AwaitsFinalization() || e.eligible == nil {
		return false
	}
	return e.alerted != nil || !e.account.isAlertSuppressed
}

// HasAlert reports whether an alert is pending for any unscheduled entry of an account.
func (p *Pool) HasAlert(id AccountID) bool {
	owner := p.accounts[id]
	return owner != nil && owner.alertedUsage.Count > 0
}

// getAlertTimerStart returns when the node last sent an alert for an entry or, before the first, since when
// its account has waited without one. An account with a long backlog thus keeps no other from being alerted.
func (e *Entry) getAlertTimerStart() time.Time {
	switch {
	case e.alerted != nil:
		return e.alertSentAt
	case e.account.alertedAt.After(e.eligibleAt):
		return e.account.alertedAt
	default:
		return e.eligibleAt
	}
}

// ListOverdue returns entries that pass MayAlert, the longest wait first: each account's oldest if it has been
// eligible since cutoff, and the alerted ones for which the node has sent no alert since repeatCutoff.
func (p *Pool) ListOverdue(cutoff, repeatCutoff time.Time) []*Entry {
	var overdue []*Entry
	for entry := range p.ListAlerted() {
		if entry.MayAlert() && !entry.alertSentAt.After(repeatCutoff) {
			overdue = append(overdue, entry)
		}
	}
	visited := map[*account]bool{}
	for entry := range p.eligible.all() {
		if entry.eligibleAt.After(cutoff) || len(visited) == len(p.accounts) {
			break
		}
		if !entry.MayAlert() || visited[entry.account] {
			continue
		}
		visited[entry.account] = true
		if entry.alerted == nil {
			overdue = append(overdue, entry)
		}
	}
	slices.SortStableFunc(overdue, func(left, right *Entry) int {
		return left.getAlertTimerStart().Compare(right.getAlertTimerStart())
	})
	return overdue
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
