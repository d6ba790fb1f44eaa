package state

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/store"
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
		err := store.CheckDiskReserve(g.directory.FS, g.directory.Path)
		isFull := errors.Is(err, store.ErrLowDiskSpace)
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

const (
	// diskBytesPerCopiedByte covers the round log's segments, the state and its garbage.
	diskBytesPerCopiedByte = 4
	// preallocatedBytes covers the files that the round log preallocates, and the state's first commits.
	preallocatedBytes = 128 << 20
)

// ErrDiskFull reports that Open must be repeated once the disk has space.
var ErrDiskFull = errors.New("too little disk space to copy the rounds of a damaged log")

// checkCopySpace returns ErrDiskFull if a copy that has reached copiedBytes must wait. A runtime cannot start
// without that copy, so one that is small beside the available space may use the reserve.
func checkCopySpace(directory nodedir.RuntimeDirectory, copiedBytes uint64) error {
	err := store.CheckFreeSpace(directory.FS, directory.Path, preallocatedBytes+diskBytesPerCopiedByte*copiedBytes)
	if errors.Is(err, store.ErrLowDiskSpace) {
		return fmt.Errorf("%w: copied_bytes=%d: %w", ErrDiskFull, copiedBytes, err)
	}
	return err
}
