package gateway

import (
	"context"
	"time"

	"github.com/maren-ledger/maren/internal/wait"
)

const (
	firstPurgeDelay  = time.Second
	keyPurgeInterval = time.Minute
	// purgePauseFactor keeps the purges below a quarter of the time, however short a retention is.
	purgePauseFactor = 3
	// A shorter retention gets this many purges.
	purgesPerRetention = 8
)

func (g *Gateway) purgeKeys(ctx context.Context) {
	for interval, pause := keyPurgeInterval, firstPurgeDelay; wait.Sleep(ctx, pause) == nil; {
		startTime := time.Now()
		minRetention, err := g.purgeRecords(ctx)
		if err != nil && ctx.Err() == nil {
			g.config.Logger.Error("cannot delete old idempotency keys and outcomes", "error", err)
		} else if interval = keyPurgeInterval; minRetention > 0 {
			interval = min(interval, minRetention/purgesPerRetention)
		}
		pause = max(interval, purgePauseFactor*time.Since(startTime))
	}
}

// purgeRecords returns the shortest retention of any runtime, or 0.
func (g *Gateway) purgeRecords(ctx context.Context) (minRetention time.Duration, _ error) {
	statusCtx, cancel := context.WithTimeout(ctx, g.config.RequestTimeout)
	defer cancel()
	status, err := g.config.Client.GetStatus(statusCtx)
	if err != nil {
		return 0, err
	}
	for _, runtime := range status.Runtimes {
		if retention := time.Duration(runtime.RetentionMs) * time.Millisecond; retention > 0 && (minRetention == 0 || retention < minRetention) {
			minRetention = retention
		}
	}
	if err := g.executor.ForgetKeys(ctx, time.Now(), status.BlockTime, g.config.KeyRetention); err != nil || minRetention == 0 {
		return minRetention, err
	}
	return minRetention, g.executor.EraseOldCalls(ctx, minRetention)
}
