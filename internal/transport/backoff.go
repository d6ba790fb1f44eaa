package transport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/maren-ledger/maren/internal/wait"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
)

// Backoff yields retry delays that double up to one second. The zero value is the initial state.
type Backoff struct {
	limit time.Duration
}

// NextDelay returns a random delay in the upper half of the current limit, so that callers that
// failed together do not retry together.
func (b *Backoff) NextDelay() time.Duration {
	b.limit = min(max(2*b.limit, minRetryDelay), maxRetryDelay)
	return b.limit/2 + rand.N(b.limit/2)
}

// Wait sleeps for NextDelay, or returns the error of ctx if that ends first.
func (b *Backoff) Wait(ctx context.Context) error { return wait.Sleep(ctx, b.NextDelay()) }

// WrapContextError returns the error for retries that ended with ctx. lastFailure may be nil.
func WrapContextError(ctx context.Context, lastFailure error) error {
	if lastFailure == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w; last failure: %w", ctx.Err(), lastFailure)
}
