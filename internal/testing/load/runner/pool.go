package runner

import (
	"context"
	"sync"
)

// pool runs tasks on at most maxWorkerCount goroutines. It reuses them, because signing and
// verifying would grow the stack of every new one. One goroutine calls its methods.
type pool struct {
	ctx                         context.Context
	tasks                       chan func(context.Context)
	workers                     sync.WaitGroup
	workerCount, maxWorkerCount int
}

func newPool(ctx context.Context, maxWorkerCount int) *pool {
	return &pool{ctx: ctx, tasks: make(chan func(context.Context)), maxWorkerCount: maxWorkerCount}
}

// startTask blocks only while maxWorkerCount tasks are running.
func (p *pool) startTask(task func(context.Context)) {
	if p.workerCount == p.maxWorkerCount {
		p.tasks <- task
		return
	}
	select {
	case p.tasks <- task:
	default:
		p.workerCount++
		// Each timeout locks its parent context. With thousands of goroutines queued on one such
		// mutex, a garbage collection would take seconds.
		ctx, cancel := context.WithCancel(p.ctx)
		p.workers.Go(func() {
			defer cancel()
			for next := task; next != nil; next = <-p.tasks {
				next(ctx)
			}
		})
	}
}

func (p *pool) waitForTasks() {
	close(p.tasks)
	p.workers.Wait()
}
