package store

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

const randomKeyCount = 120

// writeRandomVersions flushes each version to its own files, and returns the rows of all by number.
func writeRandomVersions(t *testing.T, disk vfs.FS, source *rand.ChaCha8) []map[string]string {
	s, err := Open("state", protocol.NewChain("test"), Options{FS: disk, limits: limits{minSegmentBytes: 16 << 10}})
	require.NoError(t, err)
	random := rand.New(source)
	versions := []map[string]string{{}}
	for range 4 {
		rows := maps.Clone(versions[len(versions)-1])
		writes := NewBuffer(nil)
		for range randomKeyCount {
			key := fmt.Sprint("key/", random.IntN(randomKeyCount))
			// The sizes cover deletions, inline values and external values.
			value := make([]byte, []int{0, 8, 200, 3000}[random.IntN(4)])
			_, _ = source.Read(value)
			if len(value) == 0 {
				writes.Delete([]byte(key))
				delete(rows, key)
			} else {
				writes.Set([]byte(key), value)
				rows[key] = string(value)
			}
		}
		version, err := s.AcquireLatest().Apply(writes.BuildWriteLog())
		require.NoError(t, err)
		require.NoError(t, s.Commit(version))
		require.NoError(t, s.Flush())
		versions = append(versions, rows)
	}
	require.NoError(t, s.Close())
	return versions
}

// readAllRows fails the test for a wrong row, and returns the first error of the store.
func readAllRows(t *testing.T, disk vfs.FS, versions []map[string]string) error {
	s, err := Open("state", protocol.NewChain("test"), Options{FS: disk, ReportCorruption: func(error) {}})
	if err != nil {
		return err
	}
	defer func() { _ = s.Close() }()
	version := s.AcquireLatest()
	expected := versions[version.Number()]
	for index := range randomKeyCount {
		key := fmt.Sprint("key/", index)
		value, found, err := version.Get([]byte(key))
		if err != nil {
			return err
		}
		require.Equal(t, expected[key] != "", found)
		require.Equal(t, expected[key], string(value))
	}
	scanned := map[string]string{}
	err = version.Scan(protocol.KeyRange{}, func(key, value []byte) bool {
		require.Equal(t, expected[string(key)], string(value))
		scanned[string(key)] = string(value)
		return true
	})
	if err == nil {
		require.Equal(t, expected, scanned)
	}
	return err
}

func TestFlippedBitGivesTheRightRowsOrACorruptionError(t *testing.T) {
	const footerBytes = 256
	trialsPerFile := 150
	if testing.Short() {
		trialsPerFile = 4
	}
	disk := vfs.NewMem()
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	versions := writeRandomVersions(t, disk, source)
	names, err := disk.List("state")
	require.NoError(t, err)
	slices.Sort(names)
	failureCounts := map[string]int{}
	for _, name := range names {
		file, err := disk.Open("state/" + name)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		for trial := range min(trialsPerFile, len(content)) {
			spanBytes := []int{len(content), min(footerBytes, len(content))}[trial%2]
			offset := len(content) - 1 - random.IntN(spanBytes)
			damaged := vfs.NewMem()
			_, err := vfs.Clone(disk, damaged, "state", "state")
			require.NoError(t, err)
			target, err := damaged.OpenReadWrite("state/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = target.WriteAt([]byte{content[offset] ^ 1<<random.IntN(8)}, int64(offset))
			require.NoError(t, err)
			require.NoError(t, target.Close())

			if err := readAllRows(t, damaged, versions); err != nil {
				require.True(t, IsCorrupt(err), "file=%s offset=%d: %v", name, offset, err)
				failureCounts[strings.Trim(name, "0123456789.-")]++
			}
		}
	}
	require.Positive(t, failureCounts["segment"])
	require.Positive(t, failureCounts["head"])
}
