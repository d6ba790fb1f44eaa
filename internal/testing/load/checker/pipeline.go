package checker

import (
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/maren-ledger/maren/internal/testing/load/model"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

// chunkEntries is the number of requests that one goroutine prepares.
const chunkEntries = 512

// preparedRequest is the part of an entry's replay that does not depend on the state.
type preparedRequest struct {
	*trace.Request
	// transaction is set unless the request is a read.
	transaction model.Transaction
	err         error
	// event is what the transaction has emitted, once it is replayed.
	event *model.Event
}

// prepareRequests yields the requests of entries in order and in chunks. It reads and parses them ahead
// of the consumer on all cores, since the replay of the busiest runtime determines the time of a check.
func (c *checker) prepareRequests(state *model.Runtime, entries []*entry) iter.Seq[[]preparedRequest] {
	return func(yield func([]preparedRequest) bool) {
		var workers sync.WaitGroup
		defer workers.Wait()
		var pending []chan []preparedRequest
		maxPendingCount := 4 * runtime.GOMAXPROCS(0)
		for chunk := range slices.Chunk(entries, chunkEntries) {
			prepared := make(chan []preparedRequest, 1)
			workers.Go(func() { prepared <- c.prepareChunk(state, chunk) })
			pending = append(pending, prepared)
			if len(pending) < maxPendingCount {
				continue
			}
			if !yield(<-pending[0]) {
				return
			}
			pending = pending[1:]
		}
		for _, prepared := range pending {
			if !yield(<-prepared) {
				return
			}
		}
	}
}

func (c *checker) prepareChunk(state *model.Runtime, entries []*entry) []preparedRequest {
	requests := make([]preparedRequest, len(entries))
	for index, e := range entries {
		prepared := &requests[index]
		prepared.Request, prepared.err = c.trace.ReadRequestAt(e.line)
		if prepared.err == nil && !e.IsRead {
			prepared.transaction = state.ParseTransaction(prepared.Request)
		}
	}
	return requests
}

// requestQueue returns the prepared requests of a list of entries, one at a time.
type requestQueue struct {
	chunk     []preparedRequest
	readChunk func() ([]preparedRequest, bool)
	// close waits for the goroutines that prepare requests.
	close func()
}

func (c *checker) openRequestQueue(state *model.Runtime, entries []*entry) *requestQueue {
	queue := &requestQueue{}
	queue.readChunk, queue.close = iter.Pull(c.prepareRequests(state, entries))
	return queue
}

// takeRequest can be called once for each entry.
func (q *requestQueue) takeRequest() (*preparedRequest, error) {
	if len(q.chunk) == 0 {
		q.chunk, _ = q.readChunk()
	}
	request := &q.chunk[0]
	q.chunk = q.chunk[1:]
	return request, request.err
}
