package storetest

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// CopyDisk returns a copy of all files, synced or not.
func CopyDisk(t testing.TB, disk vfs.FS) *vfs.MemFS {
	copied := vfs.NewMem()
	_, err := vfs.Clone(disk, copied, "", "")
	require.NoError(t, err)
	return copied
}

// ReadFile returns the content of a file.
func ReadFile(t testing.TB, disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return content
}

// ReplaceFile returns a copy of disk in which a file has another content, or is missing if that is nil.
func ReplaceFile(t testing.TB, disk vfs.FS, path string, content []byte) *vfs.MemFS {
	copied := CopyDisk(t, disk)
	require.NoError(t, copied.Remove(path))
	if content != nil {
		file, err := copied.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return copied
}

// ListDamagedContents returns arguments for ReplaceFile by name: the deleted file, and truncations and
// flipped bits at up to offsetCount offsets.
func ListDamagedContents(content []byte, offsetCount int) map[string][]byte {
	contents := map[string][]byte{"deleted": nil}
	for offset := len(content) - 1; offset >= 0; offset -= 1 + len(content)/offsetCount {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		contents[fmt.Sprint("flipped at offset=", offset)] = flipped
		contents[fmt.Sprint("truncated at offset=", offset)] = slices.Clone(content[:offset])
	}
	return contents
}
