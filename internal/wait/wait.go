package wait

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Until calls check every interval until it reports done or fails. If ctx ends first, Until returns
// the cause.
func Until(ctx context.Context, interval time.Duration, check func() (done bool, err error)) error {
	for {
		if done, err := check(); done || err != nil {
			return err
		}
		if Sleep(ctx, interval) != nil {
			return context.Cause(ctx)
		}
	}
}

// SendSignal wakes the receiver of signals without blocking. signals needs a buffer of one.
func SendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
