package walfile

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/sector"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
)

const testPath = "logs"

func openFile(t *testing.T, disk vfs.FS) *File {
	file, err := Open(disk, testPath)
	require.NoError(t, err)
	return file
}

func writeLog(t *testing.T, file *File, number uint64, content []byte) *Writer {
	writer, err := file.CreateLog(number)
	require.NoError(t, err)
	require.NoError(t, writer.Append(content))
	require.NoError(t, writer.Sync())
	return writer
}

func readLog(t *testing.T, file *File, number uint64) []byte {
	content, err := file.ReadLog(number)
	require.NoError(t, err)
	return content
}

func replaceBothCopies(t *testing.T, disk vfs.FS, content []byte) *vfs.MemFS {
	disk = storetest.ReplaceFile(t, disk, testPath, slices.Clone(content))
	return storetest.ReplaceFile(t, disk, testPath+MirrorSuffix, slices.Clone(content))
}

// loseSectors returns a disk on which each unsynced sector has its old or its new content.
func loseSectors(t *testing.T, disk *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range listCopyPaths(testPath) {
		file, err := crashed.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, lossShare := storetest.ReadFile(t, disk, path), random.Float64()*random.Float64()
		for offset := 0; offset < len(content); offset += sector.SizeBytes {
			if random.Float64() >= lossShare {
				_, err := file.WriteAt(content[offset:offset+sector.SizeBytes], int64(offset))
				require.NoError(t, err)
			}
		}
		require.NoError(t, file.Sync())
	}
	return crashed
}

func TestTornWritesKeepASyncedPrefixOfEachLog(t *testing.T) {
	disk, source := vfs.NewCrashableMem(), rand.NewChaCha8([32]byte{})
	random, file := rand.New(source), openFile(t, disk)
	expected := map[uint64][]byte{}
	for number := uint64(1); number <= 60; number++ {
		writer := writeLog(t, file, number, []byte("first"))
		written := []byte("first")
		expected[number] = written
		for range 12 {
			data := make([]byte, random.IntN(1<<random.IntN(19)))
			_, _ = source.Read(data)
			require.NoError(t, writer.Append(data))
			if written = append(written, data...); random.IntN(3) == 0 {
				require.NoError(t, writer.Sync())
				expected[number] = written
			}
		}
		disk = loseSectors(t, disk, random)
		file = openFile(t, disk)
		content := readLog(t, file, number)
		require.True(t, bytes.HasPrefix(content, expected[number]) && bytes.HasPrefix(written, content), "number=%d", number)
		expected[number] = content
		delete(expected, number-2)
		for _, listed := range file.ListLogs() {
			if expected[listed] == nil {
				file.RemoveLog(listed)
			}
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), file.ListLogs())
		require.True(t, bytes.Equal(expected[number-1], readLog(t, file, number-1)), "number=%d", number)
	}
	require.LessOrEqual(t, len(file.owners), 16, "the extents of removed logs are reused")
}

func TestTornFirstSectorKeepsTheNumberOfItsLog(t *testing.T) {
	disk := vfs.NewMem()
	file := openFile(t, disk)
	writeLog(t, file, 1, []byte("removed"))
	before := storetest.ReadFile(t, disk, testPath)
	file.RemoveLog(1)
	writeLog(t, file, 2, make([]byte, 1000))
	torn := storetest.ReadFile(t, disk, testPath)
	copy(torn, before[:pageBytes+sector.SizeBytes])

	reopened := openFile(t, replaceBothCopies(t, disk, torn))
	require.Equal(t, []uint64{2}, reopened.ListLogs())
	require.Empty(t, readLog(t, reopened, 2))
}

func TestDamageIsNotTakenForATornWrite(t *testing.T) {
	disk := vfs.NewMem()
	writeLog(t, openFile(t, disk), 1, make([]byte, extentBytes))
	intact := storetest.ReadFile(t, disk, testPath)
	contents := storetest.ListDamagedContents(intact, 100)
	delete(contents, "deleted")
	contents["empty"], contents["truncated at an extent"] = []byte{}, slices.Clone(intact[:getExtentOffset(1)])
	contents["misdirected write"] = slices.Concat(intact[:2*pageBytes], intact[pageBytes:2*pageBytes], intact[3*pageBytes:])
	for kind, content := range contents {
		_, err := Open(replaceBothCopies(t, disk, content), testPath)
		require.ErrorIs(t, err, ErrDamaged, "%s", kind)
	}
	grown := replaceBothCopies(t, disk, append(intact, make([]byte, 1000)...))
	require.Len(t, readLog(t, openFile(t, grown), 1), extentBytes, "an interrupted growth is no damage")
}

func TestFaultOfOneCopyLosesNothingAndIsRepaired(t *testing.T) {
	disk := vfs.NewMem()
	writer := writeLog(t, openFile(t, disk), 1, []byte("first"))
	older := storetest.ReadFile(t, disk, testPath)
	expected := append([]byte("first"), make([]byte, extentBytes)...)
	require.NoError(t, writer.Append(make([]byte, extentBytes)))
	require.NoError(t, writer.Sync())
	intact := storetest.ReadFile(t, disk, testPath)
	contents := storetest.ListDamagedContents(intact, 6)
	contents["older"] = older
	// A disk without atomic sectors can leave this.
	contents["torn sector"] = slices.Concat(intact[:2*pageBytes+10], older[2*pageBytes+10:], intact[len(older):])
	for _, path := range listCopyPaths(testPath) {
		for kind, content := range contents {
			damaged := storetest.ReplaceFile(t, disk, path, slices.Clone(content))
			file := openFile(t, damaged)
			require.True(t, bytes.Equal(expected, readLog(t, file, 1)), "file=%s %s", path, kind)
			_, err := file.CreateLog(2)
			require.NoError(t, err)
			require.True(t, bytes.Equal(intact, storetest.ReadFile(t, damaged, path)), "file=%s %s", path, kind)
		}
	}
}
