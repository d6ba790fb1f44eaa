package transport

import (
	"io"
	"sync"
	"time"
)

// budget bounds a class of connections and the memory held for them. At a limit it closes an
// existing connection. Refusing the new demand instead would let one caller lock all others out.
type budget struct {
	maxConnections, maxBytes int

	mutex     sync.Mutex
	accounts  map[*account]struct{}
	heldBytes int
}

// account is one connection's part of a budget, whose mutex guards it.
type account struct {
	budget     *budget
	connection io.Closer
	heldBytes  int
	// progressTime is when heldBytes last fell, or else when the connection was accepted.
	progressTime time.Time
}

func newBudget(maxConnections, maxBytes int) *budget {
	return &budget{maxConnections: maxConnections, maxBytes: maxBytes, accounts: map[*account]struct{}{}}
}

// openAccount requires a connection whose Close does not block.
func (b *budget) openAccount(connection io.Closer) *account {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.accounts) == b.maxConnections {
		b.evictConnection(func(*account) int { return 1 })
	}
	opened := &account{budget: b, connection: connection, progressTime: time.Now()}
	b.accounts[opened] = struct{}{}
	return opened
}

// evictConnection closes the connection with the greatest product of weight and time without progress.
func (b *budget) evictConnection(getWeight func(*account) int) {
	var evicted *account
	now, maxScore := time.Now(), -1.0
	for candidate := range b.accounts {
		// The added second lets weight decide among connections that all make progress.
		if score := float64(max(0, getWeight(candidate))) * (1 + now.Sub(candidate.progressTime).Seconds()); score > maxScore {
			evicted, maxScore = candidate, score
		}
	}
	b.removeAccount(evicted)
	_ = evicted.connection.Close() // It may be closed already.
}

func (b *budget) removeAccount(removed *account) {
	delete(b.accounts, removed)
	b.heldBytes, removed.heldBytes = b.heldBytes-removed.heldBytes, 0
}

// addBytes charges memory, or releases it if sizeBytes is negative.
func (a *account) addBytes(sizeBytes int) {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, isOpen := b.accounts[a]; !isOpen {
		return
	}
	if sizeBytes < 0 {
		a.progressTime = time.Now()
	}
	a.heldBytes += sizeBytes
	for b.heldBytes += sizeBytes; b.heldBytes > b.maxBytes; {
		b.evictConnection(func(candidate *account) int { return candidate.heldBytes })
	}
}

func (a *account) close() {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.budget.removeAccount(a)
}
