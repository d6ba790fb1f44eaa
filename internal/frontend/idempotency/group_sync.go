package idempotency

import (
	"sync"
	"time"
)

// syncInterval is the least time between the starts of two fsyncs. Back-to-back ones would each cover
// few records, and their transactions would reach the nodes in too many small signature batches.
const syncInterval = 3 * time.Millisecond

// groupSync shares fsyncs among concurrent callers.
type groupSync struct {
	syncLog func() error

	// running, of capacity 1, is full during an fsync and the wait before it, and guards startTime.
	running   chan struct{}
	startTime time.Time

	mutex sync.Mutex
	// next is the fsync that has not started yet, or nil.
	next *pendingSync
}

type pendingSync struct {
	done chan struct{}
	err  error
}

// waitUntilDurable returns the result of an fsync that started after it was called.
func (g *groupSync) waitUntilDurable() error {
	g.mutex.Lock()
	if g.next == nil {
		g.next = &pendingSync{done: make(chan struct{})}
		go g.runSync(g.next)
	}
	pending := g.next
	g.mutex.Unlock()
	<-pending.done
	return pending.err
}

func (g *groupSync) runSync(pending *pendingSync) {
	g.running <- struct{}{}
	defer func() { <-g.running }()
	time.Sleep(time.Until(g.startTime.Add(syncInterval)))
	g.mutex.Lock()
	g.next = nil
	g.mutex.Unlock()
	g.startTime = time.Now()
	pending.err = g.syncLog()
	close(pending.done)
}
