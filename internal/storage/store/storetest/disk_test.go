package storetest

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A deadlock shows as the timeout of the test binary.
func TestCrashCloneDoesNotDeadlockWithLinkOrReuse(t *testing.T) {
	const iterationCount = 20000
	disk := NewDisk()
	file, err := disk.Create("log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	var cloner sync.WaitGroup
	defer cloner.Wait()
	cloner.Go(func() {
		for range iterationCount {
			disk.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	for range iterationCount {
		require.NoError(t, disk.Link("log", "link"))
		file, err := disk.ReuseForWrite("link", "reused", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}
