package txpool

import (
	"fmt"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// unprivilegedDivisor divides the quota that all accounts without a role share.
	unprivilegedDivisor = 16
	// waitingDivisor divides an account's quota for its waiting entries.
	waitingDivisor = 2
	// alertDivisor divides the pool's limit to give the additional budget of alerts.
	alertDivisor = 2

	// A node takes minClientEntries from its own clients, and as many more as it answers in clientBacklogTime.
	// Only that node can tell them of an overload, so the proposer's pool must hold the sum of all hosts.
	minClientEntries  = 16384
	clientBacklogTime = 1500 * time.Millisecond
	// An account is backlogged for maxClientWait after a transaction has waited longer than that behind full
	// rounds or its pacing. It then gets no room for a burst: more entries would only wait until they expire.
	maxClientWait = time.Second
	// minClientQuota is the room that an account has beyond its measured rate.
	minClientQuota = 32
)

// throughput counts events per clientBacklogTime. It keeps its value while there are none, so that a stall
// does not shrink the pool that has to absorb it.
type throughput struct {
	startedAt            time.Time
	count, previousCount int
}

func (t *throughput) addEvent(now time.Time) {
	if now.Sub(t.startedAt) >= clientBacklogTime {
		*t = throughput{startedAt: now, previousCount: t.count}
	}
	t.count++
}

func (t *throughput) getCount() int { return max(t.count, t.previousCount) }

// RecordFullRound reports that a finalized round has reached one of its limits.
func (p *Pool) RecordFullRound(now time.Time) { p.fullRoundAt = now }

// recordClientOutcome takes a finalized entry from one of the node's own clients.
func (p *Pool) recordClientOutcome(now time.Time, entry *Entry) {
	p.clientThroughput.addEvent(now)
	entry.account.clientThroughput.addEvent(now)
	if entry.eligible != nil && now.Sub(entry.eligibleAt) > maxClientWait {
		entry.account.delayedAt = now
	}
}

// isBacklogged is false if transactions wait for another reason than the load, such as slow validators.
func (p *Pool) isBacklogged(now time.Time, owner *account) bool {
	isSaturated := owner.isPaced || now.Sub(p.fullRoundAt) < maxClientWait
	return isSaturated && now.Sub(owner.delayedAt) < maxClientWait
}

// computeClientQuota applies the rule of checkQuota to the entries from the node's own clients. An equal
// share remains even if others have filled that room first.
func (p *Pool) computeClientQuota(now time.Time, owner *account) int {
	limit := minClientEntries + p.clientThroughput.getCount()
	quota := max(limit-p.clientCount, limit/(len(p.accounts)+1))
	if !owner.id.hasRole {
		quota /= unprivilegedDivisor
	}
	if p.isBacklogged(now, owner) {
		quota = min(quota, owner.clientThroughput.getCount())
	}
	return quota + minClientQuota
}

func (p *Pool) checkClientQuota(now time.Time, owner *account) error {
	quota := p.computeClientQuota(now, owner)
	if owner.clientCount < quota {
		return nil
	}
	// The account's backlog lasts twice as long as its clients wait, so no round lacks transactions.
	halfBacklogTime := clientBacklogTime * time.Duration(owner.clientCount) / time.Duration(2*owner.clientThroughput.getCount()+1)
	return &protocol.RefusalError{
		Code: pb.RefusalCode_REFUSAL_CODE_OVERLOADED, RetryAfter: min(halfBacklogTime, maxClientWait),
		Message: fmt.Sprintf("account (has_role=%t) has transactions=%d pending at this node; its quota is transactions=%d",
			owner.id.hasRole, owner.clientCount, quota),
	}
}

// checkQuota lets an account use as much as remains free. So n busy accounts get 1/(n+1) of the pool each.
func (p *Pool) checkQuota(now time.Time, entry *Entry, admission Admission) error {
	if admission.Overdue && !admission.FromClient && admission.isEligible() && p.hasRoomForAlert(entry, admission) {
		return nil
	}
	owner := entry.account
	if admission.FromClient {
		if err := p.checkClientQuota(now, owner); err != nil {
			return err
		}
	}
	quota := p.limit.subtract(p.usage)
	if !admission.HasRole {
		quota = quota.divide(unprivilegedDivisor)
	}
	charged := owner.usage
	if !entry.isWaiting {
		// Waiting entries must not keep their predecessors out, even once other accounts have shrunk the quota.
		charged = owner.usage.subtract(owner.waitingUsage)
	}
	if !charged.hasRoom(entry, quota) {
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_OVERLOADED,
			"account (has_role=%t) holds transactions=%d bytes=%d of the pool; its quota is transactions=%d bytes=%d",
			admission.HasRole, owner.usage.Count, owner.usage.Bytes, quota.Count, quota.Bytes)
	}
	// The quota shrinks as the account uses it, so the two meet at their mean.
	budget := Usage{Count: quota.Count + owner.usage.Count, Bytes: quota.Bytes + owner.usage.Bytes}.divide(2)
	waitingQuota := budget.divide(waitingDivisor)
	// Only a pooled transaction can get its proof of non-execution.
	waitingQuota.Count = max(waitingQuota.Count, 1)
	if entry.isWaiting && !owner.waitingUsage.hasRoom(entry, waitingQuota) {
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_OVERLOADED,
			"account has transactions=%d bytes=%d that wait for a missing predecessor; their quota is transactions=%d bytes=%d",
			owner.waitingUsage.Count, owner.waitingUsage.Bytes, waitingQuota.Count, waitingQuota.Bytes)
	}
	return nil
}

// hasRoomForAlert applies the rule of checkQuota to a budget beyond the pool's limit. Members replace a
// proposer that omits an alerted transaction, so a backlog must not keep one out.
func (p *Pool) hasRoomForAlert(entry *Entry, admission Admission) bool {
	owner := entry.account
	budget := p.limit.divide(alertDivisor)
	// A declined alert adds nothing to alertedUsage. One entry of its account is enough for the node's own alert.
	if admission.IsAlertDeclined {
		return owner.backlog.Count == 0 && p.usage.subtract(p.limit).hasRoom(entry, budget)
	}
	quota := budget.subtract(p.alertedUsage)
	if owner.id.hasRole {
		return owner.alertedUsage.hasRoom(entry, quota)
	}
	// Expired entries hold the quota until their round is finalized, and seats expect further rounds meanwhile.
	first := owner.queue.getFirst()
	hasQueuedAlert := first != nil && first.alerted != nil
	return !hasQueuedAlert || owner.alertedUsage.hasRoom(entry, quota.divide(unprivilegedDivisor))
}
