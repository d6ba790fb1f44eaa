package runner

import "sync"

// pool runs tasks on at most maxWorkerCount goroutines. It reuses them, because signing and
// verifying would grow the stack of every new one. One goroutine calls its methods.
type pool struct {
	tasks                       chan func()
	workers                     sync.WaitGroup
	workerCount, maxWorkerCount int
}

func newPool(maxWorkerCount int) *pool {
	return &pool{tasks: make(chan func()), maxWorkerCount: maxWorkerCount}
}

// startTask blocks only while maxWorkerCount tasks are running.
func (p *pool) startTask(task func()) {
	if p.workerCount == p.maxWorkerCount {
		p.tasks <- task
		return
	}
	select {
	case p.tasks <- task:
	default:
		p.workerCount++
		p.workers.Go(func() {
			for next := task; next != nil; next = <-p.tasks {
				next()
			}
		})
	}
}

func (p *pool) waitForTasks() {
	close(p.tasks)
	p.workers.Wait()
}
