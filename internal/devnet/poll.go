package devnet

import (
	"context"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
)

const (
	processPollInterval = 10 * time.Millisecond
	networkPollInterval = 100 * time.Millisecond
)

// waitUntil calls check until it reports done or fails, or ctx ends.
func waitUntil(ctx context.Context, interval time.Duration, check func() (done bool, err error)) error {
	for {
		if done, err := check(); done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(interval):
		}
	}
}

// retryUntilSuccess calls attempt until it returns nil. If ctx ends first, the error names the last
// failure.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	var lastFailure error
	err := waitUntil(ctx, networkPollInterval, func() (bool, error) {
		err := attempt()
		if ctx.Err() == nil || lastFailure == nil {
			lastFailure = err
		}
		return err == nil, nil
	})
	if err != nil {
		return transport.WrapContextError(ctx, lastFailure)
	}
	return nil
}
