package store_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/pebblestore"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// format1State is a closed store of format 1 at version 2.
type format1State struct {
	disk *faultyDisk
	root protocol.Hash
	rows *pb.RangeProof
}

// writeFormat1State covers values in leaf records, in value records and in blob files.
func writeFormat1State(t *testing.T, rowCount int) format1State {
	state := format1State{disk: newFaultyDisk()}
	old, err := pebblestore.Open(store.TestDirectory, store.TestChain, store.Options{FS: state.disk.MemFS})
	require.NoError(t, err)
	for step := range 2 {
		writes := store.NewBuffer(nil)
		writes.DeletePrefix([]byte("row/00001"))
		for index := 0; index < rowCount; index += step + 1 {
			writes.Set(fmt.Appendf(nil, "row/%06d", index), []byte(strings.Repeat("v", []int{0, 64, 65, 3000, 8}[(index+step)%5])))
		}
		version, err := old.AcquireLatest().Apply(writes.BuildWriteLog())
		require.NoError(t, err)
		require.NoError(t, old.CommitDurably(version))
		state.root, state.rows = version.Root(), scanRows(t, version, protocol.KeyRange{})
	}
	require.NoError(t, errors.Join(old.Close(), store.SyncDirectory(state.disk, ".")))
	return state
}

func (s format1State) requireMigrated(t *testing.T, fs vfs.FS) {
	migrated, err := store.Open(store.TestDirectory, store.TestChain, store.Options{FS: fs})
	require.NoError(t, err)
	latest := migrated.AcquireLatest()
	require.Equal(t, []any{uint64(2), uint64(2), s.root}, []any{latest.Number(), migrated.GetDurableNumber(), latest.Root()})
	require.True(t, proto.Equal(s.rows, scanRows(t, latest, protocol.KeyRange{})))
	store.CheckTree(t, latest)
	require.NoError(t, migrated.Close())
	require.False(t, slices.ContainsFunc(listFiles(t, fs), store.IsPebbleFile))
}

func listFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(store.TestDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	return names
}

func TestMigrationKeepsEveryRowOfSeveralChunks(t *testing.T) {
	state := writeFormat1State(t, 20_000)
	state.requireMigrated(t, state.disk)
	state.requireMigrated(t, state.disk)
}

func TestMigrationSurvivesAPowerLossAtEveryStep(t *testing.T) {
	state := writeFormat1State(t, 300)
	for stepCount := 0; ; stepCount++ {
		disk := state.disk.cloneAfterPowerLoss(t, 0)
		disk.failAfter(stepCount)
		if _, err := store.Open(store.TestDirectory, store.TestChain, store.Options{FS: disk}); !disk.hasFailed() {
			require.NoError(t, err)
			require.Greater(t, stepCount, 20)
			return
		}
		for seed := range uint64(4) {
			state.requireMigrated(t, disk.cloneAfterPowerLoss(t, seed))
		}
	}
}

func TestFormat1RefusesTheNewFormatWithoutDamage(t *testing.T) {
	state := writeFormat1State(t, 10)
	state.requireMigrated(t, state.disk)
	names := listFiles(t, state.disk)
	_, err := pebblestore.Open(store.TestDirectory, store.TestChain, store.Options{FS: state.disk})
	require.ErrorContains(t, err, "unknown format major version")
	require.False(t, store.IsCorrupt(err))
	require.Equal(t, names, listFiles(t, state.disk))
}

// sizedDisk reports the results of getAvailableBytes.
type sizedDisk struct {
	vfs.FS
	getAvailableBytes func() uint64
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: d.getAvailableBytes()}, nil
}

func TestMigrationRequiresSpaceForTheUncompressedRows(t *testing.T) {
	state := writeFormat1State(t, 2000)
	names, rowBytes := listFiles(t, state.disk), uint64(proto.Size(state.rows))
	fileBytes, err := store.MeasureMigration(state.disk, store.TestDirectory)
	require.NoError(t, err)
	require.Less(t, 5*fileBytes, rowBytes)
	options := store.Options{FS: sizedDisk{state.disk, func() uint64 { return rowBytes }}}
	require.ErrorIs(t, store.Migrate(t.Context(), store.TestDirectory, store.TestChain, options), store.ErrLowDiskSpace)
	require.Equal(t, names, listFiles(t, state.disk))
	state.requireMigrated(t, sizedDisk{state.disk, func() uint64 { return 4 * rowBytes }})
}

func TestMigrationReportsProgressAndStopsWithoutLeavingFiles(t *testing.T) {
	state := writeFormat1State(t, 130_000)
	names := listFiles(t, state.disk)
	for expectedError, laterAvailableBytes := range map[error]uint64{store.ErrLowDiskSpace: 0, context.Canceled: 50 << 30} {
		ctx, cancel := context.WithCancel(t.Context())
		var log strings.Builder
		err := store.Migrate(ctx, store.TestDirectory, store.TestChain, store.Options{
			Logger: slog.New(slog.NewTextHandler(&log, nil)),
			FS: sizedDisk{state.disk, func() uint64 {
				if !strings.Contains(log.String(), "written_bytes=") {
					return 50 << 30
				}
				if laterAvailableBytes > 0 {
					cancel()
				}
				return laterAvailableBytes
			}},
		})
		cancel()
		require.ErrorIs(t, err, expectedError)
		require.Equal(t, names, listFiles(t, state.disk))
	}
}

func TestOpenRejectsAlteredRecords(t *testing.T) {
	for expectedError, record := range map[string]*pb.Row{
		"format_version=2":          {Key: []byte("m"), Value: []byte{2}},
		"metadata record has":       {Key: []byte("m"), Value: []byte{1}},
		`stored chain_id="other"`:   {Key: []byte("m"), Value: slices.Concat([]byte{1}, make([]byte, 40), []byte("other"))},
		"rows have root":            {Key: []byte("lz"), Value: []byte{0}},
		"a value record is missing": {Key: []byte("lz"), Value: []byte{1}},
	} {
		disk := writeFormat1State(t, 100).disk.MemFS
		database, err := pebble.Open(store.TestDirectory, store.NewPebbleOptions(store.Options{FS: disk}))
		require.NoError(t, err)
		require.NoError(t, errors.Join(database.Set(record.Key, record.Value, pebble.Sync), database.Flush(), database.Close()))
		names := listFiles(t, disk)

		_, err = store.Open(store.TestDirectory, store.TestChain, store.Options{FS: disk})
		require.ErrorContains(t, err, expectedError)
		require.Equal(t, names, listFiles(t, disk))
	}
}

func TestMigrationKeepsAnIncompleteRestore(t *testing.T) {
	options := store.Options{FS: vfs.NewMem()}
	keys, rows := protocol.KeyRange{Start: []byte("a"), End: []byte("c")}, []*pb.Row{{Key: []byte("b"), Value: []byte("1")}}
	old, err := pebblestore.OpenRestorer(store.TestDirectory, store.TestChain, options)
	require.NoError(t, err)
	chunk, err := store.ImportRows(store.TestChain, keys, rows)
	require.NoError(t, err)
	segment := old.NewSegment()
	require.NoError(t, errors.Join(segment.AddChunk(chunk), segment.Ingest(), old.Close()))

	_, err = store.Open(store.TestDirectory, store.TestChain, options)
	require.ErrorIs(t, err, store.ErrRestoreIncomplete)
	restorer, err := store.OpenRestorer(store.TestDirectory, store.TestChain, options)
	require.NoError(t, err)
	ranges, err := restorer.ListRanges()
	require.NoError(t, err)
	require.Equal(t, []store.RestoredRange{{Keys: keys}}, ranges)
	stored, err := restorer.ReadRows(protocol.KeyRange{}, 10, 100)
	require.NoError(t, err)
	require.True(t, proto.Equal(&pb.RangeProof{Rows: rows}, &pb.RangeProof{Rows: stored}))
	require.NoError(t, restorer.Close())
}
