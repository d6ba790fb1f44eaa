package compute

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/pebblestore"
)

// createHostWithFormat1State is createUpgradedHost, with round 15 of "kv" in a state of format 1.
func createHostWithFormat1State(t *testing.T) *testHost {
	host := createUpgradedHost(t)
	require.NoError(t, host.openLog().Close())
	path := host.getRuntimeDirectory().GetStatePath()
	require.NoError(t, os.RemoveAll(path))
	old, err := pebblestore.Open(path, host.cluster.Chain.Chain, store.Options{})
	require.NoError(t, err)
	version := old.AcquireLatest()
	for _, round := range host.cluster.ListRounds("kv")[1:16] {
		log, err := store.DecodeWriteLog(round.Data.WriteLog)
		require.NoError(t, err)
		version, err = version.Apply(log)
		require.NoError(t, err)
	}
	require.NoError(t, old.CommitDurably(version))
	require.NoError(t, old.Close())
	return host
}

func TestOtherRuntimesServeDuringTheMigrationOfALargeState(t *testing.T) {
	t.Parallel()
	host := createHostWithFormat1State(t)
	require.NoError(t, os.WriteFile(host.getRuntimeDirectory().GetStatePath()+"/temporary.0", nil, 0o600))
	resumed := make(chan struct{})
	host.directory.RuntimeFS = migrationDisk{FS: vfs.Default, oversizedSuffix: "/kv/state/temporary.0", getAvailableBytes: func() uint64 {
		select {
		case <-resumed:
		case <-t.Context().Done():
		}
		return 50 << 30
	}}
	host.start()
	requireOnlyClaimsToServe(t, host, 1)
	close(resumed)
	host.waitUntilReady()
	require.Contains(t, host.getLog(), "migrated the state")
	require.Equal(t, listRange(1, 20), host.listProvedRounds())
}

func TestMigrationOfAStateWaitsForDiskSpace(t *testing.T) {
	t.Parallel()
	host := createHostWithFormat1State(t)
	var availableBytes atomic.Uint64
	host.directory.RuntimeFS = migrationDisk{FS: vfs.Default, getAvailableBytes: availableBytes.Load}
	host.start()
	host.waitUntilLogged("migration of the state waits for disk space")
	requireOnlyClaimsToServe(t, host, 1)
	require.NoError(t, host.stop())
	requireStoredRound(t, host, 20)
	require.NotContains(t, host.getLog(), "migrating the state")

	availableBytes.Store(50 << 30)
	host.start()
	host.waitUntilReady()
	require.Contains(t, host.getLog(), "migrated the state")
}
