package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/maren-ledger/maren/internal/frontend/idempotency"
)

// maxPendingBytes keeps the running calls within one account's share of a node's pool.
const maxPendingBytes = 16 << 20

// Options configures SubmitCalls.
type Options struct {
	// Concurrency is the number of calls that run at once. Only 1 executes them in line order.
	Concurrency int
	CallTimeout time.Duration
}

// Result is the outcome of one line.
type Result struct {
	Line int `json:"line"`
	// Outcome is nil if Unknown holds the text of an idempotency.ErrOutcomePruned.
	*idempotency.Outcome
	Unknown string `json:"unknown,omitempty"`
}

// SubmitCalls passes the results to report in line order. It stops at the first line that gets no
// verified outcome, unless no later run could get one either. A rejected call has an outcome.
func (f File) SubmitCalls(ctx context.Context, executor *idempotency.Executor, options Options, report func(Result) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	slots, pendingBytes := semaphore.NewWeighted(int64(options.Concurrency)), semaphore.NewWeighted(maxPendingBytes)
	results := make(chan chan Result, 2*options.Concurrency)
	executeEntry := func(e entry, result chan<- Result) error {
		ctx, cancel := context.WithTimeout(ctx, options.CallTimeout)
		defer cancel()
		outcome, err := executor.ExecuteOnce(ctx, e.key, e.call)
		finished := Result{Line: e.line, Outcome: outcome}
		if errors.Is(err, idempotency.ErrOutcomePruned) {
			finished.Unknown = err.Error()
		} else if err != nil {
			// The slot stays taken, so that no later line overtakes this one.
			return fmt.Errorf("%s: line=%d: %w", f.Path, e.line, err)
		}
		slots.Release(1)
		pendingBytes.Release(int64(len(e.call.Args)))
		result <- finished
		return nil
	}
	tasks.Go(func() error {
		defer close(results)
		for e, err := range f.readEntries() {
			if err != nil {
				return err
			}
			if slots.Acquire(ctx, 1) != nil || pendingBytes.Acquire(ctx, int64(len(e.call.Args))) != nil {
				return ctx.Err()
			}
			result := make(chan Result, 1)
			tasks.Go(func() error { return executeEntry(e, result) })
			select {
			case results <- result:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	tasks.Go(func() error { return reportResults(ctx, results, report) })
	return tasks.Wait()
}

func reportResults(ctx context.Context, results <-chan chan Result, report func(Result) error) error {
	for pending := range results {
		select {
		case result := <-pending:
			if err := report(result); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
