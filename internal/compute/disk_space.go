package compute

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/wait"
)

// A sync leaves a twentieth of the disk, and at most maxReservedDiskBytes, to the running replicas.
const (
	reservedDiskDivisor  = 20
	maxReservedDiskBytes = 2 << 30
	diskPollInterval     = time.Second
)

// diskGuard pauses a sync that would fill the disk. It is safe for concurrent use.
type diskGuard struct {
	directory nodedir.RuntimeDirectory
	logger    *slog.Logger
	alerts    rate.Sometimes
	isFull    atomic.Bool
}

func newDiskGuard(directory nodedir.RuntimeDirectory, logger *slog.Logger) *diskGuard {
	return &diskGuard{directory: directory, logger: logger, alerts: rate.Sometimes{Interval: alertInterval}}
}

// waitForSpace returns once more than the reserve is free. Only the operator can make room: the node
// never deletes its state for a copy that is incomplete.
func (g *diskGuard) waitForSpace(ctx context.Context) error {
	return wait.Until(ctx, diskPollInterval, func() (bool, error) {
		usage, err := g.directory.FS.GetDiskUsage(g.directory.Path)
		if err != nil {
			return false, err
		}
		reservedBytes := min(usage.TotalBytes/reservedDiskDivisor, maxReservedDiskBytes)
		isFull := usage.AvailBytes < reservedBytes
		g.isFull.Store(isFull)
		if isFull {
			g.alerts.Do(func() {
				g.logger.Error("checkpoint sync waits for disk space for both copies of the state",
					"directory", g.directory.Path, "available_bytes", usage.AvailBytes, "reserved_bytes", reservedBytes)
			})
		}
		return !isFull, nil
	})
}
