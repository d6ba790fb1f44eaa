package modules

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// TransferTimeout lets the largest module arrive at 10 Mbit/s, and maxTransferTimeout at 0.6 Mbit/s.
	TransferTimeout    = 10 * time.Second
	maxTransferTimeout = 16 * TransferTimeout
)

var errTransferTimeout = errors.New("the transfer of the module has timed out")

// TransferLimiter bounds the attempts to transfer one module. The zero value starts at TransferTimeout. It is
// not safe for concurrent use.
type TransferLimiter struct {
	timeout time.Duration
}

// RunTransfer calls transfer with a timeout, which doubles whenever it expires.
func (l *TransferLimiter) RunTransfer(ctx context.Context, transfer func(context.Context) error) error {
	timeout := max(l.timeout, TransferTimeout)
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := transfer(ctx)
	if err == nil || time.Since(startTime) < timeout {
		return err
	}
	l.timeout = min(2*timeout, maxTransferTimeout)
	return fmt.Errorf("%w after timeout=%v: %w", errTransferTimeout, timeout, err)
}
