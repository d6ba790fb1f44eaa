package ratelimit

import (
	"context"
	"time"
)

// Allowance bounds the CPU time that one operator or account causes, and how many of its tasks run at
// once. Waiting tasks start in order. It is safe for concurrent use.
type Allowance struct {
	bucket *Bucket
	slots  chan struct{}
}

// NewAllowance returns an Allowance of timePerSecond, of which that of burstSeconds can be saved up.
func NewAllowance(timePerSecond time.Duration, burstSeconds, maxTasks int) *Allowance {
	return &Allowance{bucket: NewBucket(int(timePerSecond), burstSeconds), slots: make(chan struct{}, maxTasks)}
}

// BeginTask waits until a task may run. Unless it fails with the error of ctx, EndTask must follow.
func (a *Allowance) BeginTask(ctx context.Context) error {
	if a.TryBeginTask() {
		return nil
	}
	select {
	case a.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	err := a.bucket.Wait(ctx)
	if err != nil {
		<-a.slots
	}
	return err
}

// TryBeginTask is BeginTask without waiting.
func (a *Allowance) TryBeginTask() (hasBegun bool) {
	if a.bucket.IsInDebt() {
		return false
	}
	select {
	case a.slots <- struct{}{}:
		return true
	default:
		return false
	}
}

// EndTask charges what a task has cost.
func (a *Allowance) EndTask(cost time.Duration) {
	a.bucket.Charge(int(cost))
	<-a.slots
}
