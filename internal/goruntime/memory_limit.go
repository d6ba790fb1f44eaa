package goruntime

import (
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// heapShare leaves the rest of a memory limit to the page cache and to the processes that run WebAssembly.
const heapShare = 0.7

// LimitHeapToCgroup makes the collector keep the heap within a share of the memory limit of the process's cgroup, unless
// GOMEMLIMIT is set. A heap would otherwise grow to twice its live size, whatever the limit. The result restores the setting.
func LimitHeapToCgroup() (restore func()) {
	previousBytes := debug.SetMemoryLimit(-1)
	// It fails on a system without cgroups, which then has no such limit.
	_, _ = memlimit.Set(memlimit.WithRatio(heapShare))
	return func() { debug.SetMemoryLimit(previousBytes) }
}
