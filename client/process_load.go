package client

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// In a process that lacks CPU time every answer is late, and each further handshake makes it later. This file holds
// the state that all Clients of a process share for that reason. See journal/many-clients.md.

const (
	// A process is late while a runnable goroutine waits maxSchedulingDelay, and then for lateProcessPeriod.
	maxSchedulingDelay = 50 * time.Millisecond
	lateProcessPeriod  = 500 * time.Millisecond
	// schedulingProbeInterval is the least time between two measurements of that wait.
	schedulingProbeInterval = 20 * time.Millisecond
	// maxLateProcessWait bounds how long a late process waits for a silent host.
	maxLateProcessWait = 8 * time.Second
	// maxStartingClients bounds the Clients that fetch their first routing table at once, so that no handshake times out
	// while it waits for a core.
	maxStartingClients = 256
)

var (
	processScheduling schedulingMonitor
	startingClients   = semaphore.NewWeighted(maxStartingClients)
)

// schedulingMonitor measures on demand how long a goroutine waits for a core. It is safe for concurrent use.
type schedulingMonitor struct {
	probe atomic.Pointer[schedulingProbe]
	// lateUntil is nil until a probe has been late.
	lateUntil atomic.Pointer[time.Time]
}

type schedulingProbe struct {
	startTime time.Time
	isDone    atomic.Bool
}

// isLate never blocks. Its callers keep the measurement current.
func (m *schedulingMonitor) isLate(now time.Time) bool {
	switch probe := m.probe.Load(); {
	case probe != nil && !probe.isDone.Load():
		if now.Sub(probe.startTime) >= maxSchedulingDelay {
			return true
		}
	case probe == nil || now.Sub(probe.startTime) >= schedulingProbeInterval:
		if next := (&schedulingProbe{startTime: now}); m.probe.CompareAndSwap(probe, next) {
			go func() {
				// A new goroutine runs ahead of the queued ones, unless it yields.
				runtime.Gosched()
				m.finishProbe(next, time.Now())
			}()
		}
	}
	lateUntil := m.lateUntil.Load()
	return lateUntil != nil && now.Before(*lateUntil)
}

func (m *schedulingMonitor) finishProbe(probe *schedulingProbe, now time.Time) {
	if now.Sub(probe.startTime) >= maxSchedulingDelay {
		m.lateUntil.Store(new(now.Add(lateProcessPeriod)))
	}
	probe.isDone.Store(true)
}

// isProcessLate is false for a busy Client, whose work slots keep its own delay apart from that of the hosts.
func (c *Client) isProcessLate() bool {
	return c.callRate.isOccasional() && processScheduling.isLate(time.Now())
}
