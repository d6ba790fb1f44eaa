package compute

import (
	"bytes"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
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

func TestCopyFromADamagedLogWaitsForDiskSpace(t *testing.T) {
	t.Parallel()
	host := startCluster(t, 1, 20).hosts[0]
	host.storeNextRounds(20)
	require.NoError(t, os.RemoveAll(host.getRuntimeDirectory().GetStatePath()))
	require.NoError(t, host.getRuntimeDirectory().QuarantineLog())
	disk := &sizedDisk{FS: vfs.Default}
	disk.availableBytes.Store(preallocatedBytes + 16<<10)
	host.directory.RuntimeFS = disk
	// The node stops and restarts while it waits.
	for startCount := 1; startCount <= 2; startCount++ {
		host.start()
		host.cluster.waitUntil("the host waits or is ready", func() bool {
			return host.isReady() || strings.Count(host.getLog(), "runtime waits for disk space") == startCount
		})
		require.False(t, host.isReady())
		require.Equal(t, pb.RefusalCode_REFUSAL_CODE_SYNCING, host.fetchReceiptRefusal())
		if startCount == 1 {
			require.NoError(t, host.stop())
			requireStoredRound(t, host, 20)
		}
	}
	disk.availableBytes.Store(maxReservedDiskBytes)
	host.waitUntilReady()
	require.Equal(t, listRange(1, 20), host.listProvedRounds())
}

func TestSmallCopyMayUseTheReservedDiskSpace(t *testing.T) {
	disk := &sizedDisk{}
	disk.availableBytes.Store(1 << 30)
	require.NoError(t, checkCopySpace(nodedir.RuntimeDirectory{FS: disk}, 1<<27))
	require.ErrorIs(t, checkCopySpace(nodedir.RuntimeDirectory{FS: disk}, 1<<28), errDiskFull)
}
