package roundlog

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/roundlog/pebblelog"
	"github.com/maren-ledger/maren/internal/compute/roundlog/pebblelog/pebblelogtest"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	"github.com/maren-ledger/maren/protocol"
)

// interceptWrites calls beforeWrite for one write at a time, and fails the write with its result.
func interceptWrites(disk vfs.FS, beforeWrite func(errorfs.Op) error) vfs.FS {
	var mutex sync.Mutex
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		return beforeWrite(operation)
	}))
}

func openDamagedLog(t *testing.T, disk vfs.FS) DamagedLog {
	log, err := OpenDamaged("rounds", protocol.NewChain("test"), store.Options{FS: disk})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

// An image with all unsynced data is what SIGKILL leaves.
func TestMigrationSurvivesAPowerLossAtEachWrite(t *testing.T) {
	t.Parallel()
	disk, random := writeVersion3Log(t), rand.New(rand.NewPCG(1, 1))
	unsyncedPercents := []int{0, 50, 100}
	if testing.Short() {
		unsyncedPercents = []int{50}
	}
	var images []*vfs.MemFS
	require.NoError(t, migrateInSmallBatches(t.Context(), store.Options{FS: interceptWrites(disk, func(errorfs.Op) error {
		for _, percent := range unsyncedPercents {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	})}))
	partialCount := 0
	for _, image := range append(images, disk) {
		t.Run("", func(t *testing.T) {
			if names := slices.Collect(maps.Keys(readFiles(t, image))); holdsDatabase(names) && hasStartedMigration(names) {
				partialCount++
				requireRefusalByPebble(t, storetest.CopyDisk(t, image))
			}
			requireVersion3Records(t, openDamagedLog(t, storetest.CopyDisk(t, image)))
			openVersion3View(t, storetest.CopyDisk(t, image), version3StateRound)
			requireVersion3Content(t, image)
		})
	}
	require.Greater(t, partialCount, 30*len(unsyncedPercents))
}

func TestMigrationOfVersion2MarksItsGapsAfterAnyPowerLoss(t *testing.T) {
	t.Parallel()
	disk, random := loadFixture(t, "version2"), rand.New(rand.NewPCG(1, 1))
	var images []*vfs.MemFS
	options := store.Options{FS: interceptWrites(disk, func(errorfs.Op) error {
		images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		return nil
	})}
	log, err := openWithMigration("rounds", protocol.NewChain("test"), options, func(m *migration) error { return m.moveRecords(t.Context(), 200) })
	require.NoError(t, err)
	require.NoError(t, log.Close())
	for _, image := range append(images, disk) {
		requireVersion2Content(t, image)
	}
}

func TestMigrationSurvivesAFullDiskAtEachWrite(t *testing.T) {
	t.Parallel()
	source := writeVersion3Log(t)
	for failingIndex, hasFailed := 0, true; hasFailed; failingIndex++ {
		disk := source.CrashClone(vfs.CrashCloneCfg{})
		var writeCount atomic.Int64
		// Pebble never returns after some failed writes, and the process then ends.
		results := make(chan error, 16)
		options := store.Options{ReportFailure: func(err error) { results <- err }, FS: interceptWrites(disk, func(errorfs.Op) error {
			if writeCount.Add(1) > int64(failingIndex) {
				return syscall.ENOSPC
			}
			return nil
		})}
		go func() { results <- migrateInSmallBatches(t.Context(), options) }()
		err := <-results
		if hasFailed = writeCount.Load() > int64(failingIndex); err != nil {
			require.ErrorContains(t, err, syscall.ENOSPC.Error())
			require.False(t, store.IsCorrupt(err), "the node would set the log aside: %v", err)
		}
		requireVersion3Content(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
	}
}

// drainingDisk has free space while the segments of its rounds take less than maxSegmentBytes.
type drainingDisk struct {
	vfs.FS
	maxSegmentBytes int64
}

func (d *drainingDisk) measureSegments() (sizeBytes int64) {
	names, _ := d.List("rounds")
	for _, name := range names {
		// Stat fails for a segment that has just been sealed.
		if info, err := d.Stat("rounds/" + name); err == nil && segmentFilePattern.MatchString(name) && !strings.HasPrefix(name, "proposals") {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

func (d *drainingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.measureSegments() >= d.maxSegmentBytes {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: maxMigrationFreeBytes}, nil
}

func measureFiles(t *testing.T, disk vfs.FS) (sizeBytes int) {
	for _, content := range readFiles(t, disk) {
		sizeBytes += len(content)
	}
	return sizeBytes
}

func TestMigrationWithoutSpaceChangesNoFile(t *testing.T) {
	disk := &drainingDisk{FS: writeVersion3Log(t)}
	expected := readFiles(t, disk)
	_, err := Open("rounds", protocol.NewChain("test"), store.Options{FS: disk})
	require.ErrorIs(t, err, store.ErrLowDiskSpace)
	require.ErrorContains(t, err, "available_bytes=1 is below required_bytes=")
	require.Equal(t, expected, readFiles(t, disk))
}

func TestMigrationFreesTheDatabaseAsItProceeds(t *testing.T) {
	const roundCount, roundsPerFile = 300, 10
	disk := &drainingDisk{FS: vfs.NewMem()}
	settings := store.NewPebbleOptions(store.Options{FS: disk.FS})
	settings.DisableAutomaticCompactions, settings.L0StopWritesThreshold = true, 1000
	database := pebblelogtest.OpenWithSettings(t, "rounds", settings)
	for number := uint64(1); number <= roundCount; number++ {
		round := buildRound(number)
		database.AppendRound(round.Data, round.Proof, true)
		if number%roundsPerFile == 0 {
			require.NoError(t, database.Flush())
		}
	}
	require.NoError(t, database.Close())
	// A start deletes the recycled write-ahead logs, whose space would hide a growth.
	opened, err := pebblelog.Open("rounds", store.Options{FS: disk})
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	initialBytes := measureFiles(t, disk)

	attemptCount := 0
	for err = store.ErrLowDiskSpace; err != nil; attemptCount++ {
		require.ErrorIs(t, err, store.ErrLowDiskSpace)
		require.Less(t, attemptCount, roundCount, "the attempts make no progress")
		disk.maxSegmentBytes += 10 * smallBatchBytes
		err = migrateInSmallBatches(t.Context(), store.Options{FS: interceptWrites(disk, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				t.Errorf("Pebble writes file=%s", operation.Path)
			}
			return nil
		})})
		require.Less(t, measureFiles(t, disk), initialBytes+initialBytes/8)
	}
	require.Greater(t, attemptCount, 5)
	log := openLog(t, disk)
	for number := uint64(1); number <= roundCount; number++ {
		data, err := log.GetData(number)
		require.NoError(t, err)
		require.Equal(t, buildRound(number).Data.WriteLog, data.WriteLog)
	}
}

// interruptMigration returns a log whose oldest rounds are only in segments.
func interruptMigration(t *testing.T) *vfs.MemFS {
	disk := writeVersion3Log(t)
	draining := &drainingDisk{FS: disk, maxSegmentBytes: 3 * smallBatchBytes / 2}
	require.ErrorIs(t, migrateInSmallBatches(t.Context(), store.Options{FS: draining}), store.ErrLowDiskSpace)
	database, err := pebblelog.OpenDamaged("rounds", store.Options{FS: disk})
	require.NoError(t, err)
	_, _, err = database.GetProof(3)
	require.ErrorIs(t, err, ErrNotFound)
	require.NoError(t, database.Close())
	return disk
}

func TestMigrationEndsWithItsContext(t *testing.T) {
	disk := writeVersion3Log(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, migrateInSmallBatches(ctx, store.Options{FS: disk}), context.Canceled)
	requireVersion3Content(t, disk)
}

func TestDamageDuringAMigrationIsReportedAndLeavesTheOtherFilesReadable(t *testing.T) {
	t.Parallel()
	disk := interruptMigration(t)
	reportedCount := 0
	for name, content := range readFiles(t, disk) {
		for kind, damagedContent := range storetest.ListDamagedContents(content, 3) {
			// Format version 4 cannot tell this from a log without placeholders.
			if name == placeholdersName && kind == "deleted" {
				continue
			}
			t.Run(name+" "+kind, func(t *testing.T) {
				damaged := storetest.ReplaceFile(t, disk, "rounds/"+name, damagedContent)
				err := migrateInSmallBatches(t.Context(), store.Options{FS: damaged, ReportCorruption: func(error) {}})
				if err == nil && segmentFilePattern.MatchString(name) {
					// Only a read finds damage inside a sealed segment.
					return
				} else if err == nil {
					requireVersion3Content(t, damaged)
					return
				}
				require.True(t, store.IsCorrupt(err), "%v", err)
				reportedCount++
				log := openDamagedLog(t, damaged)
				_, oldestErr := log.GetOutcomes(3)
				_, newestErr := log.GetOutcomes(version3LastRound)
				if pebbleFilePattern.MatchString(name) {
					require.NoError(t, oldestErr)
					// A round may be lost, but never unnoticed.
					require.False(t, errors.Is(newestErr, ErrNotFound) && log.CheckDroppedRecords() == nil)
				} else {
					require.NoError(t, newestErr)
				}
			})
		}
	}
	require.Greater(t, reportedCount, 10)
}

// Each block of a file is damaged in turn, so also the one at which a deletion ends.
func TestDeletionDropsNoIntactRecordOfADamagedFile(t *testing.T) {
	t.Parallel()
	const fileBlockBytes = 4 << 10
	disk := writeVersion3Log(t)
	for name, content := range readFiles(t, disk) {
		for offset := 100; offset < len(content) && strings.HasSuffix(name, ".sst"); offset += fileBlockBytes {
			flipped := slices.Clone(content)
			flipped[offset] ^= 1
			damaged := storetest.ReplaceFile(t, disk, "rounds/"+name, flipped)
			countKnownRounds := func() (roundCount int) {
				log, err := OpenDamaged("rounds", protocol.NewChain("test"), store.Options{FS: damaged})
				require.NoError(t, err)
				for number := range uint64(version3LastRound + 1) {
					if _, err := log.GetOutcomes(number); !errors.Is(err, ErrNotFound) {
						roundCount++
					}
				}
				require.NoError(t, log.Close())
				return roundCount
			}
			if err := migrateInSmallBatches(t.Context(), store.Options{FS: damaged, ReportCorruption: func(error) {}}); err == nil {
				requireVersion3Content(t, damaged)
			} else {
				require.True(t, store.IsCorrupt(err), "%v", err)
				require.GreaterOrEqual(t, countKnownRounds(), version3RoundCount, "file=%s offset=%d", name, offset)
			}
		}
	}
}

func TestDamagedDatabaseIsReportedInsteadOfMigrated(t *testing.T) {
	files := readFiles(t, loadFixture(t, "version2"))
	const name = "000006.sst"
	files[name][0] ^= 1
	options := store.Options{FS: createDisk(t, files, name, files[name]), ReportCorruption: func(error) {}}
	_, err := Open("rounds", protocol.NewChain("test"), options)
	require.True(t, store.IsCorrupt(err), "error=%v", err)
}
