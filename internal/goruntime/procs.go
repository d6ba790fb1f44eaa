package goruntime

import (
	"context"
	"math"
	"runtime"
	"slices"
	"syscall"
	"time"
)

const (
	// minProcs leaves one P for the network while another is in a system call or a long computation.
	minProcs = 2
	// procsPerBusyCore lets the count grow while the kernel gives the process a third of what it asks for.
	procsPerBusyCore = 3
	samplingInterval = 200 * time.Millisecond
	// reductionSampleCount consecutive samples must agree before the count falls, because each change
	// stops the world and a burst tends to recur.
	reductionSampleCount = 30
)

var coreCount = runtime.GOMAXPROCS(0)

// GetCoreCount returns the number of cores that the process may use: GOMAXPROCS at its start, which
// respects the environment variable and a container's limit. Size worker pools by it, because
// ScaleProcs changes GOMAXPROCS.
func GetCoreCount() int { return coreCount }

// ScaleProcs keeps GOMAXPROCS proportional to the CPU time that the process uses, until ctx ends.
// A runtime with idle Ps wakes a thread for every goroutine that becomes runnable, and gives them
// all to each garbage collection, which delays the other processes of the machine.
func ScaleProcs(ctx context.Context) {
	defer runtime.GOMAXPROCS(coreCount)
	ticker := time.NewTicker(samplingInterval)
	defer ticker.Stop()
	scaler := procsScaler{maxProcs: coreCount}
	previous := sampleUsage()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		current := sampleUsage()
		busyCores := float64(current.cpuTime-previous.cpuTime) / float64(current.sampledAt.Sub(previous.sampledAt))
		runtime.GOMAXPROCS(scaler.addSample(busyCores))
		previous = current
	}
}

type usage struct {
	sampledAt time.Time
	cpuTime   time.Duration
}

func sampleUsage() usage { return usage{sampledAt: time.Now(), cpuTime: ReadCPUTime()} }

// ReadCPUTime returns the user and system time of the process so far.
func ReadCPUTime() time.Duration {
	var resources syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	return time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
}

// procsScaler selects the count that the busiest of the latest samples requires.
type procsScaler struct {
	maxProcs    int
	samples     [reductionSampleCount]float64
	sampleCount int
}

// addSample returns the new value of GOMAXPROCS.
func (s *procsScaler) addSample(busyCores float64) int {
	s.samples[s.sampleCount%len(s.samples)] = busyCores
	s.sampleCount++
	requiredProcs := int(math.Ceil(procsPerBusyCore * slices.Max(s.samples[:])))
	return min(max(requiredProcs, minProcs), s.maxProcs)
}
