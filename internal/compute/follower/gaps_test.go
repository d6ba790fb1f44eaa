package follower

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

type sizedDisk struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (d *sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: d.availableBytes.Load()}, nil
}

// newGapFiller returns the gapFiller of an empty round log on disk.
func newGapFiller(t *testing.T, network *mocknet.Network, disk vfs.FS) *gapFiller {
	config := startHost(t, network, "compute-1").Config
	storage, _, err := state.Open(state.Config{
		Chain: config.Chain, Directory: nodedir.RuntimeDirectory{FS: disk, Path: "kv"}, Retention: config.Settings,
		Logger: config.Logger, ReportFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, storage.Close()) })
	config.Storage = storage
	return New(t.Context(), config).newGapFiller()
}

func TestBackfillLeavesTheDiskReserve(t *testing.T) {
	network := mocknet.Start(t)
	network.FinalizeRound("kv")
	startSource(t, network, "compute-0", "compute-1")
	disk := &sizedDisk{FS: vfs.NewMem()}
	disk.availableBytes.Store(store.MaxReservedDiskBytes - 1)
	filler := newGapFiller(t, network, disk)
	log, synced := filler.Storage.Log, network.ListRounds("kv")[2]
	require.NoError(t, log.MarkGap(2))
	require.NoError(t, log.AppendRound(roundlog.Round{Data: synced.Data, Proof: synced.Proof}))
	results := make(chan error, 1)
	go func() { results <- filler.runPass() }()
	require.Eventually(t, filler.disk.IsFull, time.Minute, 10*time.Millisecond)
	_, _, err := log.GetProof(1)
	require.ErrorIs(t, err, roundlog.ErrNotFound)

	disk.availableBytes.Add(1)
	require.NoError(t, <-results)
	require.Eventually(t, func() bool { return filler.runPass() == nil && filler.backfill.hasAllRounds() }, time.Minute, 10*time.Millisecond)
	_, _, err = log.GetProof(1)
	require.NoError(t, err)
}

func TestBackfillKeepsTheMarkOfASyncThatHasNotStoredItsFirstRound(t *testing.T) {
	filler := newGapFiller(t, mocknet.Start(t), vfs.NewMem())
	require.NoError(t, filler.Storage.Log.MarkGap(100))
	require.NoError(t, filler.runPass())
	marks, err := filler.Storage.Log.ListGaps()
	require.NoError(t, err)
	require.Equal(t, []uint64{100}, marks)
}
