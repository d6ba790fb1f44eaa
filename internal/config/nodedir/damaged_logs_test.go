package nodedir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestEveryQuarantinedLogOutlastsTheObsoleteCopies(t *testing.T) {
	directory := RuntimeDirectory{FS: vfs.NewMem(), Path: "/kv"}
	for _, label := range []string{"first", "second"} {
		createDatabase(t, directory.FS, directory.GetLogPath(), label)
		require.NoError(t, directory.QuarantineLog())
	}
	require.NoError(t, directory.DeleteObsoleteCopies())
	require.Equal(t, []string{"rounds.damaged", "rounds.damaged.2"}, listNames(t, directory.FS, directory.Path))
	require.Equal(t, []string{"second1", "second2"}, listNames(t, directory.FS, "/kv/rounds.damaged.2"))
}
