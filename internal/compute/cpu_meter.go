package compute

import (
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/goruntime"
)

// newCPUMeter returns a function that measures the process, and is safe for concurrent use.
func newCPUMeter() func() liveness.CPUUsage {
	var mutex sync.Mutex
	var monitor cpuload.ProcessMonitor
	return func() liveness.CPUUsage {
		mutex.Lock()
		defer mutex.Unlock()
		return liveness.CPUUsage{CoreCount: goruntime.GetCoreCount(), BusyCores: monitor.MeasureBusyCores(time.Now(), goruntime.ReadCPUTime)}
	}
}
