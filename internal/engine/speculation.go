package engine

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// A batch in memory gets one worker for every transactionsPerWorker, up to maxComputeWorkers.
	transactionsPerWorker, maxComputeWorkers = 128, 4
	// A few preemptions must not be taken for a state on disk.
	minSlowTransactions, maxTransactionsPerSlow = 4, 8
)

// speculator executes a builtin application's batch on the parent state, backward from the end, while
// serial execution advances from the start. Serial execution adopts an effect only if the round has
// written none of the keys that it read, so timing affects no result, and it never waits for a worker.
type speculator struct {
	application builtin
	state       store.Reader
	batch       *pb.ExecutionBatch
	results     []atomic.Pointer[speculation]
	// Workers take the indexes below endIndex and above serialIndex.
	serialIndex, endIndex atomic.Int64
	effectBytes           atomic.Int64

	workers                sync.WaitGroup
	workerCount, slowCount int
}

// speculation is a store.Reader that records what one transaction reads.
type speculation struct {
	state      store.Reader
	readKeys   [][]byte
	hasScanned bool
	effect     effect
}

func (s *speculation) Get(key []byte) (value []byte, found bool, err error) {
	s.readKeys = append(s.readKeys, bytes.Clone(key))
	return s.state.Get(key)
}

func (s *speculation) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	s.hasScanned = true
	return s.state.Scan(keys, visit)
}

func startSpeculator(application builtin, state store.Reader, batch *pb.ExecutionBatch) *speculator {
	count := len(batch.Transactions)
	s := &speculator{application: application, state: state, batch: batch, results: make([]atomic.Pointer[speculation], count)}
	s.endIndex.Store(int64(count))
	s.addWorkers(min(count/transactionsPerWorker, maxComputeWorkers))
	return s
}

func (s *speculator) addWorkers(totalCount int) {
	for ; s.workerCount < totalCount; s.workerCount++ {
		s.workers.Go(s.executeAhead)
	}
}

func (s *speculator) executeAhead() {
	current := &execution{application: s.application}
	for index := s.endIndex.Add(-1); index > s.serialIndex.Load(); index = s.endIndex.Add(-1) {
		attempt := &speculation{state: s.state}
		// A read error that matters reaches serial execution too.
		if current.executeTransaction(attempt, s.batch.TimeUnixMs, s.batch.Transactions[index]) != nil {
			return
		}
		attempt.effect = current.buildEffect()
		if s.effectBytes.Add(int64(current.host.effectBytes+len(attempt.effect.outcome))) > protocol.MaxRoundDataBytes {
			return
		}
		s.results[index].Store(attempt)
	}
}

// findEffect returns the effect of the next transaction after the writes of r, if a worker has it.
func (s *speculator) findEffect(index int, r *round) (_ effect, found bool) {
	s.serialIndex.Store(int64(index))
	attempt := s.results[index].Load()
	if attempt == nil || attempt.hasScanned || slices.ContainsFunc(attempt.readKeys, func(key []byte) bool { return r.state.writes[string(key)] != nil }) {
		return effect{}, false
	}
	return attempt.effect, true
}

// observeDuration adds workers once serial execution waits for the disk, so that the reads overlap.
func (s *speculator) observeDuration(index int, duration time.Duration) {
	if duration < diskReadDuration {
		return
	}
	if s.slowCount++; s.slowCount >= max(minSlowTransactions, index/maxTransactionsPerSlow) {
		s.addWorkers(min(prefetchWorkerCount, int(s.endIndex.Load())-index-2))
	}
}

// stop returns once no worker uses the state.
func (s *speculator) stop() {
	s.endIndex.Store(0)
	s.workers.Wait()
}
