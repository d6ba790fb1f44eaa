package compute

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (c *testCluster) readLedgerRow(key []byte, into proto.Message) {
	for _, row := range c.GetNewestBlock().ProveRow(key).Rows {
		require.NoError(c.t, proto.Unmarshal(row.Value, into))
	}
}

func TestHostBelowAProbesRoundDoesNotConfirmIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 20)
	host := c.hosts[0]
	host.storeLog(storedLog{rounds: listRange(1, 20)})
	host.start()
	c.waitUntil("the host asks for a seat", host.isAskingForSeat)
	fetchAnswer := func(round uint64) []string {
		committees, status := &pb.RuntimeCommittees{}, &pb.NodeStatus{}
		c.readLedgerRow(protocol.TableCommittees.Key("kv"), committees)
		committees.Probe = &pb.HostProbe{Height: c.GetNewestBlock().Signed.Header.Height + 1, Round: round}
		c.PutRow(protocol.TableCommittees.Key("kv"), committees)
		c.waitUntil("the host answers", func() bool {
			c.readLedgerRow(protocol.TableStatuses.Key(host.directory.Config.Name), status)
			return status.Statement.ObservedHeight > committees.Probe.Height || len(status.Statement.ReadyRuntimes) == 0
		})
		return status.Statement.ReadyRuntimes
	}
	require.Equal(t, []string{"kv"}, fetchAnswer(20))
	require.Empty(t, fetchAnswer(21))
}
