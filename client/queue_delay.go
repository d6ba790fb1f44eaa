package client

import (
	"sync"
	"time"
)

const (
	// From overloadQueueDelay on, an account gets a window.
	overloadQueueDelay = 500 * time.Millisecond
	// targetQueueDelay is the queue that a window maintains, so that no round lacks transactions. It exceeds the usual wait for a batch.
	targetQueueDelay = 150 * time.Millisecond
	// minimumPeriod is the time for which a slidingMinimum remembers a sample at least.
	minimumPeriod = 30 * time.Second
)

// slidingMinimum is the least sample of the current and the previous period. The zero value has no samples.
type slidingMinimum struct {
	startTime         time.Time
	current, previous time.Duration
}

// addSample returns the sample's excess over the minimum.
func (m *slidingMinimum) addSample(now time.Time, sample time.Duration) (excess time.Duration) {
	switch age := now.Sub(m.startTime); {
	case age >= 2*minimumPeriod:
		*m = slidingMinimum{startTime: now, current: sample, previous: sample}
	case age >= minimumPeriod:
		*m = slidingMinimum{startTime: now, current: sample, previous: m.current}
	}
	m.current = min(m.current, sample)
	return sample - min(m.current, m.previous)
}

// delaySample describes one receipt. The zero value tells nothing.
type delaySample struct {
	// queueDelay is the part of latency in which the transaction waited behind others.
	latency, queueDelay time.Duration
}

// computeWindowFactor returns the change of the transactions in flight that would have given targetQueueDelay. Without
// any queue it doubles them, since the runtime may have become many times faster.
func (s delaySample) computeWindowFactor() float64 {
	shortfall := float64(targetQueueDelay - s.queueDelay)
	if shortfall < 0 {
		return 1 + shortfall/float64(s.latency)
	}
	share := shortfall / float64(targetQueueDelay)
	return 1 + share*share
}

// queueDelayMeter tells a queue in front of the proposer from slow votes and blocks, which sending less would
// not shorten. It is safe for concurrent use, and the zero value has no samples.
type queueDelayMeter struct {
	mutex               sync.Mutex
	batchDelay, latency slidingMinimum
}

// measureReceipt takes the time of the transaction's round, which is that of the proposer's clock when it sealed the
// batch. The minimum removes the offset between the clocks, and the latency bounds the error from a change of that offset.
func (m *queueDelayMeter) measureReceipt(now, sendTime, roundTime time.Time) delaySample {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latency := now.Sub(sendTime)
	return delaySample{latency, min(m.batchDelay.addSample(now, roundTime.Sub(sendTime)), m.latency.addSample(now, latency))}
}
