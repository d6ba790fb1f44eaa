package compute

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// startEmptyHost starts a host without a seat, and the holder of its 20 rounds.
func startEmptyHost(t *testing.T) (host, holder *testHost, disk *storetest.Disk) {
	c := startCluster(t, 2, 20)
	holder, host, disk = c.hosts[0], c.hosts[1], storetest.NewDisk()
	require.NoError(t, holder.storeRounds().Close())
	holder.start()
	host.directory.RuntimeFS = disk
	host.start()
	return host, holder, disk
}

func (h *testHost) readRoundAfterPowerLoss(disk *storetest.Disk) uint64 {
	restarted := &nodedir.Directory{DataPath: h.directory.DataPath, Config: h.directory.Config, RuntimeFS: disk.CrashClone(vfs.CrashCloneCfg{})}
	recovered, tip := openStorage(h.cluster.t, restarted, h.cluster.Chain.Chain)
	require.NoError(h.cluster.t, recovered.Close())
	return tip.Round
}

// The operator may now replace the only other holder.
func TestReadyHostKeepsItsRoundsAtAPowerLoss(t *testing.T) {
	t.Parallel()
	host, _, disk := startEmptyHost(t)
	host.waitUntilReady()
	require.EqualValues(t, 20, host.readRoundAfterPowerLoss(disk))
}

// A vote may now remove the only other holder.
func TestHostThatConfirmsAProbeKeepsItsRoundAtAPowerLoss(t *testing.T) {
	t.Parallel()
	host, holder, disk := startEmptyHost(t)
	c := host.cluster
	c.waitUntil("the host asks for a seat", host.isAskingForSeat)
	require.NoError(t, holder.stop())
	holder.storeNextRounds(25)
	holder.start()

	committees := &pb.RuntimeCommittees{}
	c.readLedgerRow(protocol.TableCommittees.Key("kv"), committees)
	committees.Probe = &pb.HostProbe{Height: c.GetNewestBlock().Signed.Header.Height + 1, Round: 25}
	c.PutRow(protocol.TableCommittees.Key("kv"), committees)
	c.waitUntil("the host confirms the probe", func() bool {
		statement := host.getStatement()
		return statement.ObservedHeight > committees.Probe.Height && len(statement.ReadyRuntimes) > 0
	})
	require.EqualValues(t, 25, host.readRoundAfterPowerLoss(disk))
}
