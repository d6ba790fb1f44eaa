package store_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// fullDisk refuses the operations from one index on that need space. Unlike a power loss, that leaves the process
// running, so its cleanup and its later writes are tested too.
type fullDisk struct {
	// staysFull is false if only one operation fails.
	staysFull      bool
	remainingCount atomic.Int32
}

func (d *fullDisk) hasFailed() bool { return d.remainingCount.Load() < 0 }

func (d *fullDisk) wrapFS(fs vfs.FS) vfs.FS {
	needSpace := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo}
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !slices.Contains(needSpace, operation.Kind) {
			return nil
		}
		if count := d.remainingCount.Add(-1); count == -1 || count < 0 && d.staysFull {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// fillDiskAtEveryStep calls run until it needs fewer steps than the disk allows.
func fillDiskAtEveryStep(t *testing.T, minStepCount int32, run func(full *fullDisk)) {
	for _, staysFull := range []bool{false, true} {
		for stepCount := int32(0); ; stepCount++ {
			full := &fullDisk{staysFull: staysFull}
			full.remainingCount.Store(stepCount)
			if run(full); !full.hasFailed() {
				require.Greater(t, stepCount, minStepCount)
				break
			}
		}
	}
}

func TestFullDiskAtEveryStepOfFlushesAndCleaningLosesNoDurableVersion(t *testing.T) {
	fillDiskAtEveryStep(t, 25, func(full *fullDisk) {
		disk := newFaultyDisk()
		s, err := store.Open(store.TestDirectory, store.TestChain, store.Options{FS: disk})
		require.NoError(t, errors.Join(err, s.Close()))
		if s, err = store.Open(store.TestDirectory, store.TestChain, store.Options{FS: full.wrapFS(disk)}); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			return
		}
		roots, err := commitAndRewrite(t, s)
		err = errors.Join(err, s.Close())
		require.Equal(t, full.hasFailed(), errors.Is(err, syscall.ENOSPC), "%v", err)
		require.False(t, store.IsCorrupt(err))
		for _, fs := range []vfs.FS{disk.cloneAfterPowerLoss(t, 1), disk.cloneAfterPowerLoss(t, 2), disk} {
			recovered, err := store.Open(store.TestDirectory, store.TestChain, store.Options{FS: fs})
			require.NoError(t, err)
			latest := recovered.AcquireLatest()
			require.GreaterOrEqual(t, latest.Number(), s.GetDurableNumber())
			require.Equal(t, roots[latest.Number()], latest.Root())
			store.CheckTree(t, latest)
			require.NoError(t, recovered.Close())
		}
	})
}

// A compute node repeats a migration only after ErrLowDiskSpace. Any other error stops all its runtimes.
func TestFullDiskAtEveryStepOfAMigrationPostponesIt(t *testing.T) {
	state := writeFormat1State(t, 300)
	fillDiskAtEveryStep(t, 15, func(full *fullDisk) {
		disk := state.disk.cloneAfterPowerLoss(t, 0)
		err := store.Migrate(t.Context(), store.TestDirectory, store.TestChain, store.Options{FS: full.wrapFS(disk)})
		require.Equal(t, full.hasFailed(), errors.Is(err, store.ErrLowDiskSpace), "%v", err)
		state.requireMigrated(t, disk.cloneAfterPowerLoss(t, 1))
		state.requireMigrated(t, disk)
	})
}

// importMissingRows ingests each missing range of ten rows, and returns the root of the complete store.
func importMissingRows(fs vfs.FS) (root protocol.Hash, err error) {
	restorer, err := store.OpenRestorer(store.TestDirectory, store.TestChain, store.Options{FS: fs})
	if err != nil {
		return root, err
	}
	defer func() { err = errors.Join(err, restorer.Close()) }()
	restored, err := restorer.ListRanges()
	edges := [][]byte{nil, []byte("1"), []byte("2"), nil}
	for index := len(restored); index+1 < len(edges) && err == nil; index++ {
		var rows []*pb.Row
		for row := range 10 {
			rows = append(rows, &pb.Row{Key: fmt.Appendf(nil, "%d/%d", index, row), Value: []byte(strings.Repeat("v", 300*row))})
		}
		chunk, chunkErr := store.ImportRows(store.TestChain, protocol.KeyRange{Start: edges[index], End: edges[index+1]}, rows)
		segment := restorer.NewSegment()
		if err = errors.Join(chunkErr, segment.AddChunk(chunk)); err == nil {
			err = segment.Ingest()
		}
	}
	if err != nil {
		return root, err
	}
	s, err := restorer.FinishImport()
	if err != nil {
		return root, err
	}
	latest := s.AcquireLatest()
	_, err = latest.Prove(protocol.KeyRange{}, protocol.MaxChunkRows, protocol.MaxChunkBytes)
	return latest.Root(), errors.Join(err, s.Close())
}

func TestRestoreContinuesAfterAFullDiskAtEveryStep(t *testing.T) {
	expected, err := importMissingRows(vfs.NewMem())
	require.NoError(t, err)
	fillDiskAtEveryStep(t, 25, func(full *fullDisk) {
		disk := newFaultyDisk()
		_, err := importMissingRows(full.wrapFS(disk))
		require.Equal(t, full.hasFailed(), errors.Is(err, syscall.ENOSPC), "%v", err)
		for _, fs := range []vfs.FS{disk.cloneAfterPowerLoss(t, 1), disk} {
			root, err := importMissingRows(fs)
			require.NoError(t, err)
			require.Equal(t, expected, root)
		}
	})
}
