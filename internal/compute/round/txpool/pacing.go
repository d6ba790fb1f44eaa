package txpool

import (
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A fair share of a full round still waits for all of that round. So while a light account is active, a
// heavy one is paced: it gets one round's cost per roundCostInterval, and rounds stay short.
//
// Every host derives this from the finalized outcomes, and raises no alert for a paced account. The rules
// by which seats judge alerts therefore need no exception. See journal/pacing.md.
const (
	// freeCost is the part of each transaction's cost that causes no debt. It covers an ordinary transaction.
	freeCost = 2 * protocol.RoundCost / protocol.DefaultBatchTransactions
	// roundCostInterval is the debt that protocol.RoundCost causes.
	roundCostInterval = 250 * time.Millisecond
	// A paced account's entries enter a batch only while its debt is at most burstDebt.
	burstDebt = roundCostInterval
	// maxDebt forgives what an account has used while it was not paced.
	maxDebt = 2 * burstDebt
	// An account is heavy for heavyLifetime after its debt has exceeded heavyDebt. The distance to burstDebt
	// lets hosts agree with the proposer, although they see its rounds later.
	heavyDebt     = burstDebt / 2
	heavyLifetime = time.Minute
	// maxPacedWait bounds the time for which a paced account goes without both an outcome and an alert.
	maxPacedWait = 2 * time.Second
	// activityLifetime is how long a light account counts as active after an outcome.
	activityLifetime = 2 * time.Second

	// A faulty host can alert only the other seats, which repeat a few alerts at a time. So unless pacesAlerts
	// is set, the proposer stops pacing once alerts for paced accounts have recurred for minAlertSeries, without maxAlertGap.
	minAlertSeries = 500 * time.Millisecond
	maxAlertGap    = time.Second
)

type pacer struct {
	// debts holds the accounts that are in debt or heavy. Each has had an outcome within heavyLifetime.
	debts, heavy map[AccountID]*debt
	// latestLight and previousLight are of different accounts, so that none is paced for its own activity.
	latestLight, previousLight activity
	// firstAlertAt and lastAlertAt span the latest series of alerts for paced accounts.
	firstAlertAt, lastAlertAt time.Time
	// pacesAlerts is the argument of Pool.SetAlertPacing.
	pacesAlerts bool
	// now is the time of the last UpdatePacing or ChargeOutcomes.
	now time.Time
}

type debt struct {
	repaidAt, heavyUntil time.Time
	// waitStartedAt is when the debt last exceeded heavyDebt, or the account's backlog began if that is later.
	waitStartedAt time.Time
	// estimate is the expected debt of the next transaction. It rises at once, and falls slowly.
	estimate time.Duration
	// senderRepaidAt is repaidAt for the alerted entries alone, by Admission.Sender.
	senderRepaidAt map[string]time.Time
}

type activity struct {
	account AccountID
	endsAt  time.Time
}

func convertToDebt(cost uint64, capacity Usage) time.Duration {
	free := max(freeCost, protocol.RoundCost/uint64(max(capacity.Count, 1))+1)
	return time.Duration(cost-min(cost, free)) * roundCostInterval / protocol.RoundCost
}

func (p *pacer) addDebt(now time.Time, id AccountID, added time.Duration) {
	owed := p.debts[id]
	if owed == nil && added == 0 {
		return
	}
	if owed == nil {
		owed = &debt{repaidAt: now, senderRepaidAt: map[string]time.Time{}}
		p.debts[id] = owed
	}
	total := min(max(owed.repaidAt.Sub(now), 0)+added, maxDebt)
	owed.repaidAt = now.Add(total)
	owed.estimate = max(added, owed.estimate-owed.estimate/8)
	if total > heavyDebt {
		p.heavy[id] = owed
		owed.heavyUntil = now.Add(heavyLifetime)
		owed.waitStartedAt = now
	}
}

// startBacklog paces a heavy account from its first pooled transaction on, so that a pause gains it nothing.
func (p *pacer) startBacklog(now time.Time, owner *account) {
	if owed := p.heavy[owner.id]; owed != nil {
		owed.waitStartedAt = now
		owner.isPaced = p.isPaced(owner.id)
	}
}

// isLight also holds for a heavy account that has been moderate for maxPacedWait.
func (p *pacer) isLight(id AccountID) bool {
	owed := p.heavy[id]
	return owed == nil || owed.heavyUntil.Sub(p.now) < heavyLifetime-maxPacedWait
}

func (p *pacer) recordActivity(now time.Time, id AccountID) {
	if !id.hasRole || !p.isLight(id) {
		return
	}
	if id != p.latestLight.account {
		p.previousLight = p.latestLight
	}
	p.latestLight = activity{account: id, endsAt: now.Add(activityLifetime)}
}

// findPacingEnd returns when a heavy account ceases to be paced, unless further rounds follow.
func (p *pacer) findPacingEnd(id AccountID) time.Time {
	for _, light := range []activity{p.latestLight, p.previousLight} {
		if light.account != id && p.isLight(light.account) {
			return findEarlierTime(light.endsAt, p.heavy[id].waitStartedAt.Add(maxPacedWait))
		}
	}
	return time.Time{}
}

func (p *pacer) isPaced(id AccountID) bool {
	return p.heavy[id] != nil && p.now.Before(p.findPacingEnd(id))
}

// isHeld reports whether an account's queue must wait for a later batch. An alerted entry never waits.
func (p *pacer) isHeld(owner *account) bool {
	if !owner.isPaced || len(owner.queue) == 0 || owner.queue[0].alerted != nil || p.hasAlertSeries() {
		return false
	}
	return p.heavy[owner.id].repaidAt.Sub(p.now)+owner.plannedDebt > burstDebt
}

func (p *pacer) planEntry(entry *Entry, options BatchOptions) {
	if owner := entry.account; owner.isPaced {
		staticDebt := convertToDebt(options.computeStaticCost(entry.Transaction), options.Capacity)
		owner.plannedDebt += max(staticDebt, p.heavy[owner.id].estimate)
	}
}

func (p *pacer) recordAlert() {
	if p.now.Sub(p.lastAlertAt) > maxAlertGap {
		p.firstAlertAt = p.now
	}
	p.lastAlertAt = p.now
}

func (p *pacer) hasAlertSeries() bool {
	return !p.pacesAlerts && p.now.Sub(p.lastAlertAt) <= maxAlertGap && p.lastAlertAt.Sub(p.firstAlertAt) >= minAlertSeries
}

// ChargeOutcomes adds a round to the debts. It takes the node's own rounds once they are executed, and every
// finalized round before RemoveExecuted. capacity holds the descriptor's limits.
func (p *Pool) ChargeOutcomes(now time.Time, outcomes []*pb.Outcome, capacity Usage) {
	p.pacer.now = now
	for _, outcome := range outcomes {
		// Only a pooled transaction shows whether its account has a role. The proposer has pooled all.
		id := AccountID{hasRole: true}
		copy(id.key[:], outcome.Account)
		added := convertToDebt(uint64(outcome.Cost), capacity)
		if entry := p.entries[protocol.Hash(outcome.TransactionId)]; entry != nil {
			if entry.isCharged {
				continue
			}
			entry.isCharged = true
			id = entry.account.id
			p.pacer.chargeAlertSender(entry, added)
		}
		p.pacer.addDebt(now, id, added)
		p.pacer.recordActivity(now, id)
	}
	for id, owed := range p.pacer.debts {
		if !now.Before(owed.repaidAt) && p.pacer.heavy[id] == nil {
			delete(p.pacer.debts, id)
		}
	}
	p.UpdatePacing(now)
}

// UpdatePacing determines which accounts are paced. It returns the time of the next call, or zero.
func (p *Pool) UpdatePacing(now time.Time) (deadline time.Time) {
	p.pacer.now = now
	for id, owed := range p.pacer.heavy {
		if !now.Before(owed.heavyUntil) {
			delete(p.pacer.heavy, id)
			p.updatePacedFlag(id)
		}
	}
	for id, owed := range p.pacer.heavy {
		p.updatePacedFlag(id)
		owner := p.accounts[id]
		if owner == nil || !owner.isPaced {
			continue
		}
		if owner.alertedUsage.Count > 0 {
			p.pacer.recordAlert()
		}
		changesAt := p.pacer.findPacingEnd(id)
		if p.pacer.isHeld(owner) {
			changesAt = findEarlierTime(changesAt, owed.repaidAt.Add(-burstDebt))
		}
		if deadline.IsZero() || changesAt.Before(deadline) {
			deadline = changesAt
		}
	}
	return deadline
}

func (p *Pool) updatePacedFlag(id AccountID) {
	if owner := p.accounts[id]; owner != nil {
		owner.isPaced = p.pacer.isPaced(id)
	}
}

// Backlog returns the size of the entries that further batches can take, without those of paced accounts.
func (p *Pool) Backlog() Usage {
	backlog := p.backlog
	for id := range p.pacer.heavy {
		if owner := p.accounts[id]; owner != nil && owner.isPaced && !p.pacer.hasAlertSeries() {
			backlog = backlog.subtract(owner.backlog)
		}
	}
	return backlog
}

// HasQueuedEntries reports whether an entry calls for a round.
func (p *Pool) HasQueuedEntries() bool {
	count := p.queuedCount
	for id := range p.pacer.heavy {
		if owner := p.accounts[id]; owner != nil && p.pacer.isHeld(owner) {
			count -= len(owner.queue)
		}
	}
	return count > 0
}

// IsPaced reports whether the proposer may be delaying the entry on purpose.
func (e *Entry) IsPaced() bool { return e.account.isPaced }

func findEarlierTime(left, right time.Time) time.Time {
	if right.Before(left) {
		return right
	}
	return left
}
