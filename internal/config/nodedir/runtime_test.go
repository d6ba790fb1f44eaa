package nodedir

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// createDatabase durably creates a directory with two files whose names start with label.
func createDatabase(t *testing.T, disk vfs.FS, path, label string) {
	require.NoError(t, disk.MkdirAll(path, 0o700))
	for _, name := range []string{label + "1", label + "2"} {
		_, err := disk.Create(disk.PathJoin(path, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
	}
	for _, synced := range []string{path, disk.PathDir(path), "/"} {
		directory, err := disk.OpenDir(synced)
		require.NoError(t, err)
		require.NoError(t, directory.Sync())
	}
}

func listNames(t *testing.T, disk vfs.FS, path string) []string {
	names, err := disk.List(path)
	require.NoError(t, err)
	slices.Sort(names)
	return names
}

func TestPowerLossDuringAnInstallationLeavesOneWholeState(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var images []vfs.FS
	captureImages := func(errorfs.Op) error {
		// A rename is atomic, so only the images with all or none of the unsynced changes can occur.
		for _, percent := range []int{0, 100} {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(0, 0))}))
		}
		return nil
	}
	directory := RuntimeDirectory{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(captureImages)), Path: "/kv"}
	createDatabase(t, disk, directory.GetStatePath(), "old")
	createDatabase(t, disk, directory.GetNextStatePath(), "new")
	require.NoError(t, directory.InstallNextState())
	require.Equal(t, []string{"state"}, listNames(t, disk, directory.Path))
	require.Equal(t, []string{"new1", "new2"}, listNames(t, disk.CrashClone(vfs.CrashCloneCfg{}), directory.GetStatePath()))

	for _, image := range images {
		directory.FS = image
		require.NoError(t, directory.CompleteChanges())
		require.Contains(t, [][]string{{"old1", "old2"}, {"new1", "new2"}}, listNames(t, image, directory.GetStatePath()))
		require.Subset(t, []string{"state", "state.next"}, listNames(t, image, directory.Path))
	}
}

func TestStateStaysWithoutANextState(t *testing.T) {
	directory := RuntimeDirectory{FS: vfs.NewMem(), Path: "/kv"}
	createDatabase(t, directory.FS, directory.GetStatePath(), "old")
	require.Error(t, directory.InstallNextState())
	require.Equal(t, []string{"state"}, listNames(t, directory.FS, directory.Path))
}

func TestFirstQuarantinedStateStaysUntilItIsObsolete(t *testing.T) {
	directory := RuntimeDirectory{FS: vfs.NewMem(), Path: "/kv"}
	for _, label := range []string{"first", "second"} {
		createDatabase(t, directory.FS, directory.GetStatePath(), label)
		require.NoError(t, directory.QuarantineState())
	}
	require.Equal(t, []string{"first1", "first2"}, listNames(t, directory.FS, "/kv/state.damaged"))
	require.NoError(t, directory.DeleteObsoleteCopies())
	require.Empty(t, listNames(t, directory.FS, directory.Path))
}
