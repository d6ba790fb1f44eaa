package simulator

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// RunAll runs count scenarios on all cores. It calls handle for one result at a time, in any order.
func RunAll(count int, buildScenario func(index int) Scenario, handle func(index int, result Result)) {
	var (
		runs  errgroup.Group
		mutex sync.Mutex
	)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		runs.Go(func() error {
			result := Run(buildScenario(index), nil)
			mutex.Lock()
			defer mutex.Unlock()
			handle(index, result)
			return nil
		})
	}
	_ = runs.Wait() // No run returns an error.
}
