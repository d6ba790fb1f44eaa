package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/walfile"
)

func openLoggedDatabase(t *testing.T, disk vfs.FS, preallocatesLog bool) *pebble.DB {
	database, err := OpenPebble("database", NewPebbleOptions(Options{FS: disk, PreallocatesLog: preallocatesLog}))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return database
}

func requireKeys(t *testing.T, database *pebble.DB, keyCount int) {
	for index := range keyCount {
		_, closer, err := database.Get(fmt.Append(nil, index))
		require.NoError(t, err, "index=%d", index)
		require.NoError(t, closer.Close())
	}
}

func TestPreallocatedLogOpensAfterRepeatedTornRecords(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	keyCount := 0
	for range 40 {
		database := openLoggedDatabase(t, disk, true)
		requireKeys(t, database, keyCount)
		// In half of the logs the torn record is the first.
		for range random.IntN(2) {
			require.NoError(t, database.Set(fmt.Append(nil, keyCount), nil, pebble.Sync))
			keyCount++
		}
		before := disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, database.Set([]byte("torn"), generateIncompressible(20_000), pebble.Sync))
		for _, path := range []string{"database/" + PreallocatedLogName, "database/" + PreallocatedLogName + walfile.MirrorSuffix} {
			old, _ := (&pebbleFS{FS: before}).readFile(path)
			torn, _ := (&pebbleFS{FS: disk}).readFile(path)
			for offset := 4096; offset < len(old); offset += 512 {
				if random.IntN(3) == 0 {
					copy(torn[offset:offset+512], old[offset:])
				}
			}
			file, err := before.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(torn)
			require.NoError(t, err)
			require.NoError(t, file.Sync())
		}
		disk = before
	}
}

func TestPowerLossDuringTheChangeToAPreallocatedLogLosesNoWrite(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, openLoggedDatabase(t, disk, false).Set([]byte("0"), nil, pebble.Sync))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	var mutex sync.Mutex
	var images []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	database, err := OpenPebble("database", NewPebbleOptions(Options{PreallocatesLog: true, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		return nil
	}))}))
	require.NoError(t, err)
	require.NoError(t, database.Close())
	for _, image := range images {
		requireKeys(t, openLoggedDatabase(t, image, true), 1)
	}
	names, err := disk.List("database")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{PreallocatedLogName, PreallocatedLogName + walfile.MirrorSuffix},
		slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, ".log") }))
}

func TestChangeToAPreallocatedLogChecksTheEarlierLog(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		disk := vfs.NewCrashableMem()
		require.NoError(t, openLoggedDatabase(t, disk, false).Set([]byte("0"), nil, pebble.Sync))
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		names, err := disk.List("database")
		require.NoError(t, err)
		path := "database/" + names[slices.IndexFunc(names, isWriteAheadLog)]
		require.NoError(t, disk.Remove(path))
		if !isDeleted {
			_, err = disk.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
		}
		_, err = OpenPebble("database", NewPebbleOptions(Options{FS: disk, PreallocatesLog: true}))
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestOpenWithoutThePreallocatedLogIsRefusedAndLosesNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, openLoggedDatabase(t, disk, true).Set([]byte("0"), nil, pebble.Sync))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	_, err := OpenPebble("database", NewPebbleOptions(Options{FS: disk}))
	require.ErrorContains(t, err, "lacks the write-ahead log")
	// The first two releases use Pebble on the bare file system.
	_, err = pebble.Open("database", &pebble.Options{FS: disk})
	require.ErrorContains(t, err, PreallocatedLogName)
	requireKeys(t, openLoggedDatabase(t, disk, true), 1)
}

func TestPreallocatedLogKeepsNoObsoleteLog(t *testing.T) {
	database := openLoggedDatabase(t, vfs.NewMem(), true)
	for index := range 5 {
		require.NoError(t, database.Set(fmt.Append(nil, index), nil, pebble.Sync))
		require.NoError(t, database.Flush())
	}
	database.TestOnlyWaitForCleaning()
	require.Zero(t, database.Metrics().WAL.ObsoleteFiles)
	requireKeys(t, database, 5)
}

func generateIncompressible(sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestPreallocatedLogWritesARepeatedValueOnce(t *testing.T) {
	const keyCount, valueBytes = 5, 40_000
	disk := vfs.NewCrashableMem()
	database := openLoggedDatabase(t, disk, true)
	for index := range keyCount {
		require.NoError(t, database.Set(fmt.Append(nil, index), generateIncompressible(valueBytes), pebble.Sync))
	}
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	logs, err := walfile.Open(disk, "database/"+PreallocatedLogName)
	require.NoError(t, err)
	content, err := logs.ReadLog(slices.Max(logs.ListLogs()))
	require.NoError(t, err)
	require.Less(t, len(content), 2*valueBytes)
	requireKeys(t, openLoggedDatabase(t, disk, true), keyCount)
}
