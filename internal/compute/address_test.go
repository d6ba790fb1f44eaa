package compute

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (h *testHost) registerAddress(address string) {
	registration := h.cluster.getRegistration(h.directory.Config.Name)
	registration.Runtimes, registration.Address = []string{"kv"}, address
	h.cluster.PutRow(protocol.TableNodes.Key(registration.Name), &pb.Node{Registration: registration})
}

func TestHostIsUnreadyWhileNobodyCanDialItsAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	for _, host := range c.hosts {
		host.storeLog(storedLog{rounds: listRange(1, 2)})
		host.start()
	}
	host := c.hosts[0]
	isReadyAndAsking := func() bool { return host.isReady() && host.isAskingForSeat() }
	c.waitUntil("the host is ready and asks for a seat", isReadyAndAsking)
	unused, err := net.Listen("tcp", net.JoinHostPort(c.hostIP, "0"))
	require.NoError(t, err)
	require.NoError(t, unused.Close())

	host.registerAddress(unused.Addr().String())
	c.waitUntil("the host has withdrawn", func() bool { return !host.isReady() && !host.isAskingForSeat() })
	host.waitUntilLogged("peers cannot dial the registered address")
	host.registerAddress(host.directory.Config.ListenAddress)
	c.waitUntil("the host is ready again", isReadyAndAsking)
}
