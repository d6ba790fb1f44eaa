package cpuload_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/cpuload/cpuloadtest"
)

// measureBusyCores runs tasks of taskDuration from more goroutines than the throttle has slots.
func measureBusyCores(throttle *cpuload.Throttle, taskDuration time.Duration) float64 {
	const runDuration = time.Minute
	ctx, cancel := context.WithTimeout(context.Background(), runDuration)
	defer cancel()
	var taskCount atomic.Int64
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for endTask, err := throttle.BeginTask(ctx); err == nil; endTask, err = throttle.BeginTask(ctx) {
				time.Sleep(taskDuration)
				taskCount.Add(1)
				endTask()
			}
		})
	}
	workers.Wait()
	return float64(taskCount.Load()) * taskDuration.Seconds() / runDuration.Seconds()
}

func TestThrottleLimitsBusyCores(t *testing.T) {
	for _, test := range []struct {
		name                                  string
		coreCount, utilization, expectedCores float64
		taskDuration                          time.Duration
	}{
		{"idle machine", 2, 0.5, 2, 20 * time.Millisecond},
		{"busy machine", 2, 0.75, 1, 20 * time.Millisecond},
		{"full machine", 2, 1, 0.5, 20 * time.Millisecond},
		{"fraction of a core", 0.25, 0.5, 0.25, 20 * time.Millisecond},
		{"one and a half cores", 1.5, 0.5, 1.5, 20 * time.Millisecond},
		{"fraction of a core on a full machine", 0.25, 1, 0.25, 20 * time.Millisecond},
		{"pause is bounded", 1, 1, 0.8, time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				throttle := cpuload.NewThrottle(test.coreCount, cpuloadtest.NewSettledMeter(test.utilization))
				require.InEpsilon(t, test.expectedCores, measureBusyCores(throttle, test.taskDuration), 0.03)
			})
		})
	}
}
