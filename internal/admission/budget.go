package admission

import (
	"net/netip"
	"sync"
	"time"
)

// Budget bounds a class of connections or requests, and the memory held for them. At a limit it evicts
// one of the source that holds the most. Refusing the new demand instead would let one caller lock all
// others out. It is safe for concurrent use.
type Budget struct {
	maxAccounts, maxBytes int

	mutex                   sync.Mutex
	sources                 map[netip.Addr]*sourceUsage
	accountCount, heldBytes int
}

// sourceUsage exists while its source has an open account.
type sourceUsage struct {
	address   netip.Addr
	accounts  map[*Account]struct{}
	heldBytes int
}

// Account is the part of a Budget that one connection or request holds. The Budget's mutex guards it.
type Account struct {
	budget *Budget
	evict  func() error
	// source is nil once the account is closed.
	source    *sourceUsage
	heldBytes int
	// progressTime is when the caller last completed something, or else when the account was opened.
	progressTime time.Time
}

// NewBudget returns an empty Budget.
func NewBudget(maxAccounts, maxBytes int) *Budget {
	return &Budget{maxAccounts: maxAccounts, maxBytes: maxBytes, sources: map[netip.Addr]*sourceUsage{}}
}

// OpenAccount returns an Account, which the caller must close. evict ends the connection or request.
// It runs under the Budget's mutex, never after Close, and must not block. Its error is ignored.
func (b *Budget) OpenAccount(remoteAddress string, evict func() error) *Account {
	address := parseSource(remoteAddress)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.accountCount == b.maxAccounts {
		b.evictAccount(func(accountCount, _ int) int { return accountCount })
	}
	if b.sources[address] == nil {
		b.sources[address] = &sourceUsage{address: address, accounts: map[*Account]struct{}{}}
	}
	opened := &Account{budget: b, evict: evict, source: b.sources[address], progressTime: time.Now()}
	opened.source.accounts[opened] = struct{}{}
	b.accountCount++
	return opened
}

// evictAccount selects among the accounts of the sources with the greatest weight the one with the
// greatest product of weight and time without progress.
func (b *Budget) evictAccount(getWeight func(accountCount, heldBytes int) int) {
	maxWeight := 0
	for _, source := range b.sources {
		maxWeight = max(maxWeight, getWeight(len(source.accounts), source.heldBytes))
	}
	var evicted *Account
	now, maxScore := time.Now(), 0.0
	for _, source := range b.sources {
		if getWeight(len(source.accounts), source.heldBytes) < maxWeight {
			continue
		}
		for candidate := range source.accounts {
			// The added second lets weight decide among accounts that all make progress.
			if score := float64(getWeight(1, candidate.heldBytes)) * (1 + now.Sub(candidate.progressTime).Seconds()); score > maxScore {
				evicted, maxScore = candidate, score
			}
		}
	}
	b.removeAccount(evicted)
	_ = evicted.evict() // The connection may be closed already.
}

func (b *Budget) removeAccount(removed *Account) {
	source := removed.source
	if delete(source.accounts, removed); len(source.accounts) == 0 {
		delete(b.sources, source.address)
	}
	b.accountCount--
	b.heldBytes, source.heldBytes = b.heldBytes-removed.heldBytes, source.heldBytes-removed.heldBytes
	removed.source, removed.heldBytes = nil, 0
}

func (a *Account) updateIfOpen(update func(*Budget)) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if a.source != nil {
		update(a.budget)
	}
}

// AddBytes charges memory, or releases it if sizeBytes is negative, which counts as progress. It
// returns what the account then holds, which is 0 after an eviction.
func (a *Account) AddBytes(sizeBytes int) (heldBytes int) {
	a.updateIfOpen(func(b *Budget) {
		if sizeBytes < 0 {
			a.progressTime = time.Now()
		}
		a.heldBytes, a.source.heldBytes = a.heldBytes+sizeBytes, a.source.heldBytes+sizeBytes
		for b.heldBytes += sizeBytes; b.heldBytes > b.maxBytes; {
			b.evictAccount(func(_, heldBytes int) int { return heldBytes })
		}
		heldBytes = a.heldBytes
	})
	return heldBytes
}

func (a *Account) recordProgress() { a.updateIfOpen(func(*Budget) { a.progressTime = time.Now() }) }

// Close releases all that the account holds. Later calls of its methods do nothing.
func (a *Account) Close() { a.updateIfOpen(func(b *Budget) { b.removeAccount(a) }) }
