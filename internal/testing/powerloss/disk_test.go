package powerloss

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlySyncedContentAndEntriesSurvive(t *testing.T) {
	path, disk := t.TempDir(), NewDisk(vfs.Default, func() {})
	createFile := func(name string) {
		file := requireValue(disk.Create(filepath.Join(path, name), vfs.WriteCategoryUnspecified))
		requireValue(file.Write([]byte(name)))
		require.NoError(t, file.SyncData())
		requireValue(file.Write([]byte(" unsynced")))
		require.NoError(t, file.Close())
	}
	for _, name := range []string{"kept", "removed", "renamed"} {
		createFile(name)
	}
	parent := requireValue(disk.OpenDir(path))
	require.NoError(t, parent.Sync())
	require.NoError(t, parent.Close())
	createFile("new")
	require.NoError(t, disk.Remove(filepath.Join(path, "removed")))
	require.NoError(t, disk.Rename(filepath.Join(path, "renamed"), filepath.Join(path, "target")))

	disk.CutPower()
	contents := map[string]string{}
	for _, entry := range requireValue(os.ReadDir(path)) {
		contents[entry.Name()] = string(requireValue(os.ReadFile(filepath.Join(path, entry.Name()))))
	}
	require.Equal(t, map[string]string{"kept": "kept", "removed": "removed", "renamed": "renamed"}, contents)
}
