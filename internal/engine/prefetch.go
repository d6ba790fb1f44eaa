package engine

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// A state larger than memory makes serial execution wait for one disk read after another. The code
// in this file overlaps those reads. Its timing affects no result.
const (
	// diskReadDuration is above a cached read or a builtin transaction, and below a read from disk.
	diskReadDuration    = 100 * time.Microsecond
	prefetchWorkerCount = 16
	// Prefetching doubles the cost of execution, so a few preemptions must not start it.
	minSlowTransactions, maxTransactionsPerSlow = 4, 8
)

// prefetcher warms the store's caches, by executing later transactions of a builtin application on
// the parent state and discarding their effects.
type prefetcher struct {
	application builtin
	state       store.Reader
	batch       *pb.ExecutionBatch
	slowCount   int
	isStarted   bool
	nextIndex   atomic.Int64
	workers     sync.WaitGroup
}

func (p *prefetcher) observeTransaction(index int, duration time.Duration) {
	if p.isStarted || duration < diskReadDuration {
		return
	}
	if p.slowCount++; p.slowCount < max(minSlowTransactions, index/maxTransactionsPerSlow) {
		return
	}
	p.isStarted = true
	p.nextIndex.Store(int64(index) + 1)
	for range min(prefetchWorkerCount, len(p.batch.Transactions)-index-2) {
		p.workers.Go(p.executeAhead)
	}
}

func (p *prefetcher) executeAhead() {
	discarded := &execution{application: p.application}
	for {
		index := int(p.nextIndex.Add(1))
		// A read error that matters reaches the real execution too.
		if index >= len(p.batch.Transactions) || discarded.executeTransaction(p.state, p.batch.TimeUnixMs, p.batch.Transactions[index]) != nil {
			return
		}
	}
}

// stop returns once no worker uses the state.
func (p *prefetcher) stop() {
	p.nextIndex.Store(int64(len(p.batch.Transactions)))
	p.workers.Wait()
}

// readRows returns the rows of those keys that exist, in order. After one slow read, it reads the
// rest concurrently.
func readRows(state store.Reader, keys [][]byte) ([]*pb.Row, error) {
	rows := make([]*pb.Row, len(keys))
	readRow := func(index int) error {
		value, found, err := state.Get(keys[index])
		if found {
			rows[index] = &pb.Row{Key: keys[index], Value: value}
		}
		return err
	}
	var readers errgroup.Group
	readers.SetLimit(prefetchWorkerCount)
	isSlow := false
	for index := range keys {
		if isSlow {
			readers.Go(func() error { return readRow(index) })
			continue
		}
		startTime := time.Now()
		if err := readRow(index); err != nil {
			return nil, err
		}
		isSlow = time.Since(startTime) >= diskReadDuration
	}
	err := readers.Wait()
	return slices.DeleteFunc(rows, func(row *pb.Row) bool { return row == nil }), err
}
