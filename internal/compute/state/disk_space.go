package state

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/wait"
)

const (
	diskPollInterval = time.Second
	// alertInterval is the time between the log records of a full disk.
	alertInterval = time.Minute
)

// DiskGuard pauses a sync that would fill the disk. It is safe for concurrent use.
type DiskGuard struct {
	directory nodedir.RuntimeDirectory
	logger    *slog.Logger
	alerts    rate.Sometimes
	isFull    atomic.Bool
}

// NewDiskGuard returns the guard of the file system that holds directory.
func NewDiskGuard(directory nodedir.RuntimeDirectory, logger *slog.Logger) *DiskGuard {
	return &DiskGuard{directory: directory, logger: logger, alerts: rate.Sometimes{Interval: alertInterval}}
}

// WaitForSpace returns once more than the reserve is free. Only the operator can make room: the node
// never deletes its state for a copy that is incomplete.
func (g *DiskGuard) WaitForSpace(ctx context.Context) error {
	return wait.Until(ctx, diskPollInterval, func() (bool, error) {
		err := roundlog.CheckDiskReserve(g.directory.FS, g.directory.Path)
		isFull := errors.Is(err, roundlog.ErrLowDiskSpace)
		if err != nil && !isFull {
			return false, err
		}
		g.isFull.Store(isFull)
		if isFull {
			g.alerts.Do(func() {
				g.logger.Error("checkpoint sync waits for disk space for both copies of the state",
					"directory", g.directory.Path, "error", err)
			})
		}
		return !isFull, nil
	})
}

// IsFull reports whether WaitForSpace is waiting.
func (g *DiskGuard) IsFull() bool { return g.isFull.Load() }
