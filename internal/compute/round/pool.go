package round

import (
	"container/list"
	"iter"
	"math"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// unprivilegedShare is the inverse of the share of the pool open to all accounts without a role.
const unprivilegedShare = 16

// pool holds transactions until a finalized round executes them or passes their expiry.
type pool struct {
	entries      map[protocol.Hash]*poolEntry
	usage, limit poolUsage
	// unscheduledUsage is the part of usage that is in none of the node's live proposals.
	unscheduledUsage poolUsage
	// earliestExpiry is a lower bound on the expiries of all entries.
	earliestExpiry int64

	accounts map[accountID]*accountQueue
	// rotation holds the accounts that have unscheduled entries, next to be served first.
	rotation list.List
	// waiting holds every entry by sentAt, and watched those with a stall timer by watchedAt.
	waiting, watched entryList
}

type poolUsage struct {
	count, bytes int
}

func (u *poolUsage) add(entry *poolEntry, sign int) {
	u.count += sign
	u.bytes += sign * entry.transaction.BatchBytes()
}

// accountID is the zero value for every account without a role.
type accountID struct {
	key     protocol.PublicKey
	hasRole bool
}

type accountQueue struct {
	id    accountID
	usage poolUsage
	// unscheduled holds the entries that are in none of the node's live proposals, oldest first.
	unscheduled entryList
	rotation    *list.Element
}

type poolEntry struct {
	transaction *protocol.Transaction
	account     *accountQueue
	// sentAt is when the entry arrived or was last forwarded.
	sentAt time.Time
	// firstWatchedAt is when the stall timer first started, and watchedAt when it last did.
	firstWatchedAt, watchedAt time.Time
	// lastQueuedRound is the last round that may have been proposed before the first alert reached the proposer.
	lastQueuedRound uint64
	// An entry whose round failed with no other transaction stays scheduled until quarantineEnd.
	quarantineEnd      time.Time
	quarantineDuration time.Duration
	// The entry's elements in the lists of the same names; nil if it is not in that list.
	waiting, watched, unscheduled *list.Element
}

func (e *poolEntry) isRemoved() bool { return e.waiting == nil }

// entryList is a list of *poolEntry.
type entryList struct {
	list.List
}

// first returns the front entry, or nil.
func (l *entryList) getFirst() *poolEntry {
	if l.Len() == 0 {
		return nil
	}
	return l.Front().Value.(*poolEntry)
}

// all yields each entry once. The caller may remove the yielded entry or move it to the back.
func (l *entryList) all() iter.Seq[*poolEntry] {
	return func(yield func(*poolEntry) bool) {
		element := l.Front()
		for range l.Len() {
			entry := element.Value.(*poolEntry)
			element = element.Next()
			if !yield(entry) {
				return
			}
		}
	}
}

func newPool(maxTransactions, maxBytes int) *pool {
	return &pool{
		entries:        map[protocol.Hash]*poolEntry{},
		accounts:       map[accountID]*accountQueue{},
		limit:          poolUsage{count: maxTransactions, bytes: maxBytes},
		earliestExpiry: math.MaxInt64,
	}
}

// add inserts a transaction that the pool does not hold.
//
// An account may use as much as remains free. So n busy accounts get 1/(n+1) of the pool each,
// there is always room for another account, and nothing is ever evicted.
func (p *pool) add(now time.Time, admission Admission) (*poolEntry, error) {
	transaction, hasRole := admission.Transaction, admission.HasRole
	quota := poolUsage{count: p.limit.count - p.usage.count, bytes: p.limit.bytes - p.usage.bytes}
	id := accountID{key: transaction.Account, hasRole: true}
	if !hasRole {
		id, quota = accountID{}, poolUsage{count: quota.count / unprivilegedShare, bytes: quota.bytes / unprivilegedShare}
	}
	account := p.accounts[id]
	if account == nil {
		account = &accountQueue{id: id}
	}
	charged := account.usage
	// Members replace a proposer that omits an alerted transaction, so overload must not refuse one.
	if admission.Overdue && !admission.FromClient {
		charged = poolUsage{count: charged.count / 2, bytes: charged.bytes / 2}
	}
	if charged.count >= quota.count || charged.bytes+transaction.BatchBytes() > quota.bytes {
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_OVERLOADED,
			"account (has_role=%t) holds transactions=%d bytes=%d of the pool; its quota is transactions=%d bytes=%d",
			hasRole, account.usage.count, account.usage.bytes, quota.count, quota.bytes)
	}
	entry := &poolEntry{transaction: transaction, account: account, sentAt: now}
	p.accounts[id], p.entries[transaction.ID] = account, entry
	p.earliestExpiry = min(p.earliestExpiry, transaction.Body.ExpiryUnixMs)
	p.usage.add(entry, 1)
	account.usage.add(entry, 1)
	p.unscheduledUsage.add(entry, 1)
	entry.waiting = p.waiting.PushBack(entry)
	entry.unscheduled = account.unscheduled.PushBack(entry)
	p.updateRotation(account)
	return entry, nil
}

func (p *pool) updateRotation(account *accountQueue) {
	if hasWork := account.unscheduled.Len() > 0; hasWork && account.rotation == nil {
		account.rotation = p.rotation.PushBack(account)
	} else if !hasWork && account.rotation != nil {
		p.rotation.Remove(account.rotation)
		account.rotation = nil
	}
}

func (p *pool) remove(id protocol.Hash) {
	entry := p.entries[id]
	if entry == nil {
		return
	}
	delete(p.entries, id)
	p.markScheduled(entry)
	if entry.watched != nil {
		p.watched.Remove(entry.watched)
	}
	p.waiting.Remove(entry.waiting)
	entry.waiting, entry.watched = nil, nil
	p.usage.add(entry, -1)
	entry.account.usage.add(entry, -1)
	if entry.account.usage.count == 0 {
		delete(p.accounts, entry.account.id)
	}
}

// removeExpired removes and returns the transactions that no round after this time can execute.
func (p *pool) removeExpired(roundTimeUnixMs int64) []*protocol.Transaction {
	if p.earliestExpiry >= roundTimeUnixMs {
		return nil
	}
	var expired []*protocol.Transaction
	p.earliestExpiry = math.MaxInt64
	for entry := range p.waiting.all() {
		if expiry := entry.transaction.Body.ExpiryUnixMs; expiry < roundTimeUnixMs {
			expired = append(expired, entry.transaction)
			p.remove(entry.transaction.ID)
		} else {
			p.earliestExpiry = min(p.earliestExpiry, expiry)
		}
	}
	return expired
}

func (p *pool) markScheduled(entry *poolEntry) {
	if entry.unscheduled != nil {
		entry.account.unscheduled.Remove(entry.unscheduled)
		entry.unscheduled = nil
		p.unscheduledUsage.add(entry, -1)
		p.updateRotation(entry.account)
	}
}

// scheduleBatch takes one entry of each account in turn, until the next would exceed limit.
func (p *pool) scheduleBatch(limit poolUsage) []*poolEntry {
	var batch []*poolEntry
	for len(batch) < limit.count && p.rotation.Len() > 0 {
		account := p.rotation.Front().Value.(*accountQueue)
		entry := account.unscheduled.getFirst()
		if limit.bytes -= entry.transaction.BatchBytes(); limit.bytes < 0 {
			break
		}
		p.rotation.MoveToBack(account.rotation)
		p.markScheduled(entry)
		batch = append(batch, entry)
	}
	return batch
}

// reschedule returns a scheduled entry to the front of its account's queue.
func (p *pool) reschedule(entry *poolEntry) {
	if !entry.isRemoved() {
		entry.unscheduled = entry.account.unscheduled.PushFront(entry)
		p.unscheduledUsage.add(entry, 1)
		p.updateRotation(entry.account)
	}
}

func (p *pool) markSent(now time.Time, entry *poolEntry) {
	entry.sentAt = now
	p.waiting.MoveToBack(entry.waiting)
}

// startStallTimer starts an entry's stall timer, unless it runs already.
func (p *pool) startStallTimer(now time.Time, entry *poolEntry, lastQueuedRound uint64) {
	if entry.watched == nil {
		entry.lastQueuedRound = lastQueuedRound
		entry.firstWatchedAt, entry.watchedAt, entry.watched = now, now, p.watched.PushBack(entry)
	}
}
