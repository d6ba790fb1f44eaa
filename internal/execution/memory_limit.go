package execution

import (
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// watchMemory calls exceed when the Go runtime holds more than maxBytes, until stop returns. An rlimit
// would crash the process without a reason for the refusal.
func watchMemory(maxBytes int64, exceed func()) (stop func()) {
	const interval = 10 * time.Millisecond // A thread touches some tens of MiB in that time.
	// The soft limit keeps garbage from counting.
	previousLimit, stopped := debug.SetMemoryLimit(maxBytes/4*3), make(chan struct{})
	go func() {
		samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
		for ticks := time.Tick(interval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
				if metrics.Read(samples); int64(samples[0].Value.Uint64()-samples[1].Value.Uint64()) > maxBytes {
					exceed()
				}
			}
		}
	}()
	return func() {
		stopped <- struct{}{}
		debug.SetMemoryLimit(previousLimit)
	}
}
