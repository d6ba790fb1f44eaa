package compute

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// migrationDisk reports the free space of the runtime "kv" alone.
type migrationDisk struct {
	vfs.FS
	// getAvailableBytes may block.
	getAvailableBytes func() uint64
	// oversizedSuffix selects the files of "kv" that seem to have 1 GiB.
	oversizedSuffix string
}

func (d migrationDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if !strings.Contains(path, "/kv/") {
		return d.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: d.getAvailableBytes()}, nil
}

type oversizedFile struct{ vfs.FileInfo }

func (oversizedFile) Size() int64 { return 1 << 30 }

func (d migrationDisk) Stat(path string) (vfs.FileInfo, error) {
	info, err := d.FS.Stat(path)
	if err == nil && d.oversizedSuffix != "" && strings.HasSuffix(path, d.oversizedSuffix) {
		return oversizedFile{info}, nil
	}
	return info, err
}

const oversizedLockSuffix = "/kv/rounds/LOCK"

// createUpgradedHost returns a stopped host of "claims" and "kv", whose log of "kv" has 20 rounds in format version 3.
func createUpgradedHost(t *testing.T) *testHost {
	host := startCluster(t, 1, 20).hosts[0]
	host.storeNextRounds(20)
	host.editLog(func(*pebble.DB) {})
	log, err := roundlog.Open(host.directory.GetRuntimeDirectory("claims").GetLogPath(), host.cluster.Chain.Chain, store.Options{})
	require.NoError(t, err)
	for _, round := range host.cluster.ListRounds("claims")[1:] {
		require.NoError(t, log.AppendRound(roundlog.Round{Data: round.Data, Proof: round.Proof}))
	}
	require.NoError(t, log.Close())
	registration := host.cluster.getRegistration(host.directory.Config.Name)
	registration.Runtimes = []string{"claims", "kv"}
	host.cluster.PutRow(protocol.TableNodes.Key(registration.Name), &pb.Node{Registration: registration})
	host.cluster.CommitBlock()
	return host
}

func requireOnlyClaimsToServe(t *testing.T, host *testHost, startCount int) {
	host.cluster.waitUntil("the other runtime serves", func() bool {
		return strings.Count(host.getLog(), "msg=serving runtime=claims") >= startCount
	})
	require.False(t, host.isReady())
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_SYNCING, host.fetchReceiptRefusal())
}

func TestOtherRuntimesServeDuringTheMigrationOfALargeLog(t *testing.T) {
	t.Parallel()
	host := createUpgradedHost(t)
	resumed := make(chan struct{})
	host.directory.RuntimeFS = migrationDisk{FS: vfs.Default, oversizedSuffix: oversizedLockSuffix, getAvailableBytes: func() uint64 {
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
	require.Contains(t, host.getLog(), "round log migrated")
	require.Equal(t, listRange(1, 20), host.listProvedRounds())
}

func TestMigrationWaitsForDiskSpace(t *testing.T) {
	t.Parallel()
	host := createUpgradedHost(t)
	var availableBytes atomic.Uint64
	host.directory.RuntimeFS = migrationDisk{FS: vfs.Default, getAvailableBytes: availableBytes.Load}
	// The node stops and restarts while it waits.
	for startCount := 1; startCount <= 2; startCount++ {
		host.start()
		host.cluster.waitUntil("the host waits", func() bool {
			return strings.Count(host.getLog(), "migration of the round log waits for disk space") >= startCount
		})
		requireOnlyClaimsToServe(t, host, startCount)
		if startCount == 1 {
			require.NoError(t, host.stop())
			requireStoredRound(t, host, 20)
		}
	}
	availableBytes.Store(50 << 30)
	host.waitUntilReady()
	require.Equal(t, listRange(1, 20), host.listProvedRounds())
}

func TestLargeLogThatItsMigrationFindsDamagedIsSalvaged(t *testing.T) {
	t.Parallel()
	holder, _ := createOnlyHolder(t)
	flipCommitmentBit(t, holder, 1)
	holder.directory.RuntimeFS = migrationDisk{
		FS: vfs.Default, oversizedSuffix: oversizedLockSuffix, getAvailableBytes: func() uint64 { return 50 << 30 },
	}
	holder.start()
	holder.waitUntilLogged("damaged round log read")
	require.Contains(t, holder.getLog(), "storage is damaged")
	require.Subset(t, holder.listProvedRounds(), listRange(50, 100))
}
