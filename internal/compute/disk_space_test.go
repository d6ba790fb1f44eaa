package compute

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
)

type sizedDisk struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (d *sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: d.availableBytes.Load()}, nil
}

func TestSyncAlertsAndWaitsUntilTheDiskHasSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		disk := &sizedDisk{}
		disk.availableBytes.Store(maxReservedDiskBytes - 1)
		guard := newDiskGuard(nodedir.RuntimeDirectory{FS: disk}, slog.New(slog.NewTextHandler(&log, nil)))
		results := make(chan error, 1)
		go func() { results <- guard.waitForSpace(t.Context()) }()
		time.Sleep(time.Hour)
		synctest.Wait()
		require.Empty(t, results)
		require.True(t, guard.isFull.Load())

		disk.availableBytes.Store(maxReservedDiskBytes)
		require.NoError(t, <-results)
		require.False(t, guard.isFull.Load())
		require.Contains(t, log.String(), "level=ERROR msg=\"checkpoint sync waits for disk space")
	})
}
