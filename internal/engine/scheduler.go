package engine

import (
	"errors"
	"iter"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// laneCount is the number of transactions in progress in a guest process. See journal/webassembly.md.
const laneCount = 16

var errRoundEnded = errors.New("the round ended before this transaction")

// scheduler executes a batch in the guest process, with the result of executing it in order.
//
// A round trip to the node costs more than a transaction. The scheduler therefore first fetches the
// rows that a keyPredictor expects. For the others, it runs the next laneCount transactions as
// coroutines on one thread, and fetches the rows that they wait for together.
//
// Transactions commit in order. One that has read a row which an earlier one then wrote
// executes again. That is rare, because a row that the round has already written is likely to be
// written again, and so its reader waits until it is the head: the oldest uncommitted transaction.
type scheduler struct {
	batch     *pb.ExecutionBatch
	cache     *rowCache
	round     *round
	predictor *keyPredictor
	// idle is a stack, so that transactions which never wait share one instance and its CPU cache lines.
	idle []*execution
}

// lane executes every laneCount-th transaction. It is the store.Reader of that transaction.
type lane struct {
	*scheduler
	// index is the position of the current transaction in the batch.
	index int
	// reads holds the rows that it read from the parent state.
	reads []*cachedRow
	// sampledKeys holds the first distinct keys that it read.
	sampledKeys []string
	suspend     func(error) bool
}

func executeConcurrently(executions []*execution, predictor *keyPredictor, cache *rowCache, batch *pb.ExecutionBatch) (*pb.ExecutionResult, error) {
	if err := predictor.prefetchRows(cache, batch); err != nil {
		return nil, err
	}
	s := &scheduler{batch: batch, cache: cache, round: newRound(cache, batch), predictor: predictor, idle: slices.Clone(executions)}
	resume := make([]func() (error, bool), min(len(executions), len(batch.Transactions)))
	for index := range resume {
		l := &lane{scheduler: s, index: index}
		next, stop := iter.Pull(func(suspend func(error) bool) {
			l.suspend = suspend
			suspend(l.executeTransactions(len(resume)))
		})
		defer stop()
		resume[index] = next
	}
	for !s.isFinished() {
		// The window advances as its head commits.
		for index := s.getHead(); index < min(s.getHead()+len(resume), len(batch.Transactions)) && !s.isFinished(); index++ {
			if err, _ := resume[index%len(resume)](); err != nil {
				return nil, err
			}
		}
		if err := cache.fetchMissing(); err != nil {
			return nil, err
		}
	}
	return s.round.buildResult(), nil
}

func (s *scheduler) getHead() int { return len(s.round.outcomes) }

func (s *scheduler) isFinished() bool {
	return s.getHead() == len(s.batch.Transactions) || s.round.hasReachedLimit()
}

func (l *lane) executeTransactions(stride int) error {
	for l.index < len(l.batch.Transactions) {
		current := l.idle[len(l.idle)-1]
		l.idle, l.reads, l.sampledKeys = l.idle[:len(l.idle)-1], l.reads[:0], l.sampledKeys[:0]
		if err := current.executeTransaction(l, l.batch.TimeUnixMs, l.batch.Transactions[l.index]); err != nil {
			return err
		}
		if err := l.waitUntil(l.isHead); err != nil {
			return err
		}
		l.idle = append(l.idle, current) // No other lane runs before the commit.
		if slices.ContainsFunc(l.reads, func(row *cachedRow) bool { return row.written }) {
			continue
		}
		if l.round.commit(current.buildEffect()); current.result.Code == "" {
			l.predictor.observeReads(current.host.body, l.sampledKeys)
			for _, write := range current.host.state.writes {
				l.cache.findRow(write.Key).written = true
			}
		}
		// The older transactions of the other lanes go first.
		if l.index += stride; !l.suspend(nil) {
			break
		}
	}
	return nil
}

func (l *lane) isHead() bool { return l.index == l.getHead() }

func (l *lane) waitUntil(condition func() bool) error {
	for !condition() {
		if !l.suspend(nil) {
			return errRoundEnded
		}
	}
	return nil
}

// Get implements store.Reader.
func (l *lane) Get(key []byte) (value []byte, found bool, err error) {
	var row *cachedRow
	if err := l.waitUntil(func() bool {
		row = l.cache.requestRow(key)
		return row.written && l.isHead() || !row.written && row.fetched
	}); err != nil {
		return nil, false, err
	}
	if len(l.sampledKeys) < maxSampledKeys && !slices.Contains(l.sampledKeys, row.key) {
		l.sampledKeys = append(l.sampledKeys, row.key)
	}
	if !row.written {
		l.reads = append(l.reads, row)
	}
	return l.round.state.Get(key)
}

// Scan implements store.Reader. Only the head scans, so ranges need no validation.
func (l *lane) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	if err := l.waitUntil(l.isHead); err != nil {
		return err
	}
	return l.round.state.Scan(keys, visit)
}
