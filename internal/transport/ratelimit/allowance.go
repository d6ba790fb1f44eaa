package ratelimit

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// Allowance bounds the CPU time that one operator or account causes, and how many of its tasks run at
// once. Waiting tasks start in order. It is safe for concurrent use.
type Allowance struct {
	bucket *Bucket
	slots  chan struct{}
	// parent may be nil.
	parent *Allowance
}

// NewAllowance returns an Allowance of timePerSecond, of which that of burstSeconds can be saved up.
func NewAllowance(timePerSecond time.Duration, burstSeconds, maxTasks int) *Allowance {
	return &Allowance{bucket: NewBucket(int(timePerSecond), burstSeconds), slots: make(chan struct{}, maxTasks)}
}

// NewShare returns an Allowance with a fraction of the time of a, whose tasks are also tasks of a. A task that
// waits for the share holds nothing of a.
func (a *Allowance) NewShare(fraction float64, maxTasks int) *Allowance {
	limiter := rate.NewLimiter(a.bucket.limiter.Limit()*rate.Limit(fraction), int(float64(a.bucket.limiter.Burst())*fraction))
	return &Allowance{bucket: &Bucket{limiter: limiter}, slots: make(chan struct{}, maxTasks), parent: a}
}

// GetTimePerSecond returns the rate at which the Allowance refills.
func (a *Allowance) GetTimePerSecond() time.Duration { return time.Duration(a.bucket.limiter.Limit()) }

// SetTimePerSecond changes that rate, and in proportion the time that can be saved up. a must be a share.
func (a *Allowance) SetTimePerSecond(timePerSecond time.Duration) {
	fraction := float64(timePerSecond) / float64(a.parent.GetTimePerSecond())
	a.bucket.limiter.SetLimit(rate.Limit(timePerSecond))
	a.bucket.limiter.SetBurst(int(float64(a.parent.bucket.limiter.Burst()) * fraction))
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
	if err == nil && a.parent != nil {
		err = a.parent.BeginTask(ctx)
	}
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
	default:
		return false
	}
	if a.parent != nil && !a.parent.TryBeginTask() {
		<-a.slots
		return false
	}
	return true
}

// EndTask charges what a task has cost.
func (a *Allowance) EndTask(cost time.Duration) {
	a.bucket.Charge(int(cost))
	if a.parent != nil {
		a.parent.EndTask(cost)
	}
	<-a.slots
}
