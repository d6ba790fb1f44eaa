package backup

import (
	"context"
	"runtime"
	"sync"
)

// maxWorkers bounds the memory of a pipeline. Its sequential ends keep no more workers busy.
const maxWorkers = 8

// submitFunc starts a task, and blocks while the pipeline is full.
type submitFunc[Result any] func(task func() (Result, error)) error

// runPipeline runs the tasks that produce submits in parallel, and passes their results to consume in the order of
// submission. It returns the first error in that order.
func runPipeline[Result any](ctx context.Context, produce func(submitFunc[Result]) error, consume func(Result) error) error {
	type future struct {
		done   chan struct{}
		result Result
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	futures := make(chan *future, min(runtime.GOMAXPROCS(0), maxWorkers))
	var produceErr error
	goroutines.Go(func() {
		defer close(futures)
		produceErr = produce(func(task func() (Result, error)) error {
			next := &future{done: make(chan struct{})}
			select {
			case futures <- next:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			goroutines.Go(func() {
				defer close(next.done)
				next.result, next.err = task()
			})
			return context.Cause(ctx)
		})
	})
	for next := range futures {
		if <-next.done; next.err != nil {
			return next.err
		}
		if err := consume(next.result); err != nil {
			return err
		}
	}
	return produceErr
}
