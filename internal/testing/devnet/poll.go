package devnet

import (
	"context"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
)

const (
	processPollInterval = 10 * time.Millisecond
	networkPollInterval = 100 * time.Millisecond
)

// retryUntilSuccess calls attempt until it returns nil. If ctx ends first, the error names the last
// failure.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	var lastFailure error
	err := wait.Until(ctx, networkPollInterval, func() (bool, error) {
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
