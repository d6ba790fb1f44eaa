package compute

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

const (
	// diskBytesPerCopiedByte covers the write-ahead log, the round log's tables, the state and its compactions.
	diskBytesPerCopiedByte = 4
	// preallocatedBytes covers the write-ahead logs, for each of which Pebble allocates a memtable's size.
	preallocatedBytes = 128 << 20
)

var errDiskFull = errors.New("too little disk space to copy the rounds of a damaged log")

func computeReservedBytes(usage vfs.DiskUsage) uint64 {
	return min(usage.TotalBytes/reservedDiskDivisor, maxReservedDiskBytes)
}

// checkCopySpace returns errDiskFull if a copy that has reached copiedBytes must wait. A runtime cannot start
// without that copy, so one that is small beside the available space may use the reserve.
func checkCopySpace(directory nodedir.RuntimeDirectory, copiedBytes uint64) error {
	usage, err := directory.FS.GetDiskUsage(directory.Path)
	if err == nil && usage.AvailBytes < min(computeReservedBytes(usage), preallocatedBytes+diskBytesPerCopiedByte*copiedBytes) {
		return fmt.Errorf("%w: available_bytes=%d copied_bytes=%d", errDiskFull, usage.AvailBytes, copiedBytes)
	}
	return err
}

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
		reservedBytes := computeReservedBytes(usage)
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
