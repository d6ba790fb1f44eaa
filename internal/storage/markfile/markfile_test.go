package markfile

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/sector"
)

const testPath = "mark"

func buildRecord(value byte, sizeBytes int) []byte { return bytes.Repeat([]byte{value}, sizeBytes) }

// storeRecord returns the file's bytes afterwards.
func storeRecord(t *testing.T, disk vfs.FS, record []byte) []byte {
	file, _, err := Open(disk, testPath)
	require.NoError(t, err)
	require.NoError(t, file.Store(record))
	require.NoError(t, file.Close())
	reader, err := disk.Open(testPath)
	require.NoError(t, err)
	encoded, err := io.ReadAll(reader)
	require.NoError(t, err)
	return encoded
}

func createDisk(t *testing.T, encoded []byte) *vfs.MemFS {
	disk := vfs.NewMem()
	file, err := disk.Create(testPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(encoded))
	require.NoError(t, err)
	return disk
}

func readContent(t *testing.T, disk vfs.FS) Content {
	content, err := Read(disk, testPath)
	require.NoError(t, err)
	return content
}

// listTornFiles returns each combination of the sectors in which the files differ. The last one equals after.
func listTornFiles(before, after []byte) [][]byte {
	files := [][]byte{before}
	for offset := 0; offset < len(before); offset += sector.SizeBytes {
		if written := after[offset : offset+sector.SizeBytes]; !bytes.HasPrefix(before[offset:], written) {
			for _, file := range files {
				files = append(files, slices.Concat(file[:offset], written, file[offset+sector.SizeBytes:]))
			}
		}
	}
	return files
}

func TestTwoTornWritesLeaveThePreviousRecord(t *testing.T) {
	const sizeBytes = 2*sector.MaxPayloadBytes + 1
	disk := vfs.NewMem()
	storeRecord(t, disk, buildRecord(1, sizeBytes))
	before := storeRecord(t, disk, buildRecord(2, sizeBytes))
	firstFiles := listTornFiles(before, storeRecord(t, disk, buildRecord(3, sizeBytes)))
	require.Len(t, firstFiles, 8)
	for _, first := range firstFiles[:7] {
		secondFiles := listTornFiles(first, storeRecord(t, createDisk(t, first), buildRecord(4, sizeBytes)))
		for _, second := range secondFiles[:7] {
			require.Equal(t, Content{Record: buildRecord(2, sizeBytes)}, readContent(t, createDisk(t, second)))
		}
		require.Equal(t, Content{Record: buildRecord(4, sizeBytes)}, readContent(t, createDisk(t, secondFiles[7])))
	}
}

func TestPowerLossAtAnyOperationKeepsTheSyncedRecord(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	// The elements are the synced record and those written since.
	expected := []Content{{}}
	checkPowerLoss := func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 50, 100} {
			require.Contains(t, expected, readContent(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})))
		}
		return nil
	}
	file, _, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(checkPowerLoss)), testPath)
	require.NoError(t, err)
	for index, sizeBytes := range []int{10, 0, sector.MaxPayloadBytes, 20, 9000, 9001, 9002, 9003, 5, 40_000, 7, 8} {
		record := buildRecord(byte(index), sizeBytes)
		expected = append(expected, Content{Record: record})
		require.NoError(t, file.Write(record))
		require.Equal(t, Content{Record: record}, readContent(t, disk))
		if index%3 != 1 {
			require.NoError(t, file.Sync())
			expected = []Content{{Record: record}}
		}
	}
	require.NoError(t, checkPowerLoss(errorfs.Op{}))
}

func TestDamageIsReportedAndTheNextWriteRepairsIt(t *testing.T) {
	disk := vfs.NewMem()
	storeRecord(t, disk, []byte("old"))
	intact := storeRecord(t, disk, []byte("new"))
	for offset := range intact {
		flipped, erased := slices.Clone(intact), slices.Clone(intact)
		flipped[offset] ^= 1 << (offset % 8)
		clear(erased[offset/sector.SizeBytes*sector.SizeBytes:][:sector.SizeBytes])
		for _, damaged := range [][]byte{flipped, erased, intact[:offset]} {
			content, _ := decodeFile(damaged)
			require.True(t, content.IsDamaged, "offset=%d", offset)
		}
	}
	disk = createDisk(t, intact[:len(intact)/2])
	require.Equal(t, Content{Record: []byte("old"), IsDamaged: true}, readContent(t, disk))
	storeRecord(t, disk, []byte("next"))
	require.Equal(t, Content{Record: []byte("next")}, readContent(t, disk))
}

func TestStoreOverwritesInPlaceWithOneSync(t *testing.T) {
	disk := vfs.NewMem()
	sizeBytes := len(storeRecord(t, disk, []byte("first")))
	var operations []errorfs.OpKind
	file, _, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		operations = append(operations, operation.Kind)
		return nil
	})), testPath)
	require.NoError(t, err)
	operations = nil
	require.NoError(t, file.Store(buildRecord(1, 1000)))
	require.Equal(t, []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}, operations)
	require.Len(t, storeRecord(t, disk, nil), sizeBytes)
}
