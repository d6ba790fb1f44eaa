package txpool

import (
	"time"

	"github.com/maren-ledger/maren/protocol"
)

// A quantum is the cost that the proposer executes in BatchOptions.QuantumDuration, at the speed of its last
// rounds. Rounds follow each other at once while a quantum is waiting, so ordinary transactions keep their
// throughput. Costly ones also load the disks and links long after their execution, so they cause a pause.
const (
	// minQuantum is also the least cost of a round whose duration says more than its fixed overhead.
	minQuantum = protocol.RoundCost / 32
	// ordinaryCost is the part of each transaction's cost that causes no pause.
	ordinaryCost = protocol.RoundCost / 1024
	// minPacedCost is the least that a transaction counts toward pacing. Otherwise a larger max_batch_transactions
	// would raise the rate at which an account becomes heavy, and with it the other accounts' waits.
	minPacedCost = ordinaryCost / 2
	// roundCostPause is the pause that an excess of protocol.RoundCost causes.
	roundCostPause = 250 * time.Millisecond
	// maxPause forgives what an account has used while it was not paced.
	maxPause = 2 * roundCostPause
	// maxAlertDelay is how long pacing may delay an alerted entry. Seats allow the proposer three times that.
	maxAlertDelay = time.Second
)

// RecordExecutionTime takes the duration of the whole job of a settled batch.
func (p *Pool) RecordExecutionTime(batch Batch, duration time.Duration) {
	if batch.pacedCost >= minQuantum {
		p.pacer.roundDuration = time.Duration(float64(duration) * protocol.RoundCost / float64(batch.pacedCost))
	}
}

// findPacedDebt returns the debt of a paced account, or nil.
func (p *pacer) findPacedDebt(owner *account) *debt {
	if owner == nil || !owner.isPaced {
		return nil
	}
	return p.heavy[owner.id]
}

// isAlertDue reports whether an entry enters the next batch whatever its account's allowance.
func (e *Entry) isAlertDue(now time.Time) bool {
	return e.alerted != nil && now.Sub(e.alertedAt) >= maxAlertDelay
}

// computeAllowance returns the cost from which the next batch takes no more of a paced account's entries.
func (p *pacer) computeAllowance(owed *debt, options BatchOptions) uint64 {
	shortfall := max(guaranteedDebt-owed.repaidAt.Sub(p.now), 0)
	guaranteed := uint64(shortfall * protocol.RoundCost / roundCostDebt)
	if options.IsWindowFull || p.now.Before(owed.pausedUntil) {
		return guaranteed
	}
	quantum := uint64(options.QuantumDuration * protocol.RoundCost / max(p.roundDuration, 1))
	return max(guaranteed, quantum, minQuantum)
}

// Demand describes the entries that the next batch could take.
type Demand struct {
	// HasEntries is set if an entry calls for a round.
	HasEntries bool
	// IsUrgent is set if waiting would not enlarge the batch, or a paced account's part of it.
	IsUrgent bool
	// ChangesAt is when an account's pause or an alert's delay ends, or zero.
	ChangesAt time.Time
}

// FindDemand tells a leader whether to call ScheduleBatch with the same options.
func (p *Pool) FindDemand(options BatchOptions) (demand Demand) {
	queuedCount := p.queuedCount
	backlog := p.backlog
	for id := range p.pacer.heavy {
		owner := p.accounts[id]
		owed := p.pacer.findPacedDebt(owner)
		if owed == nil || owner.queue.Len() == 0 {
			continue
		}
		first := owner.queue.getFirst()
		if first.isAlertDue(p.pacer.now) {
			continue
		}
		allowance := p.pacer.computeAllowance(owed, options)
		if allowance >= minQuantum {
			demand.IsUrgent = demand.IsUrgent || uint64(owner.backlog.Count)*owed.estimate >= allowance
			continue
		}
		queuedCount -= owner.queue.Len()
		backlog = backlog.subtract(owner.backlog)
		if first.alerted != nil {
			demand.ChangesAt = findEarlierDeadline(demand.ChangesAt, first.alertedAt.Add(maxAlertDelay))
		}
		if p.pacer.now.Before(owed.pausedUntil) {
			demand.ChangesAt = findEarlierDeadline(demand.ChangesAt, owed.pausedUntil)
		}
	}
	demand.HasEntries = queuedCount > 0
	demand.IsUrgent = demand.IsUrgent || p.hasSlowStartBacklog()
	demand.IsUrgent = demand.IsUrgent || backlog.Count >= options.Limit.Count || backlog.Bytes >= options.Limit.Bytes ||
		options.reachesTarget(backlog)
	return demand
}
