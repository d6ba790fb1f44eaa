package comet

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

type mockConnection struct {
	net.Conn
	local, remote net.TCPAddr
	isClosed      bool
}

func (c *mockConnection) LocalAddr() net.Addr  { return &c.local }
func (c *mockConnection) RemoteAddr() net.Addr { return &c.remote }
func (c *mockConnection) Close() error         { c.isClosed = true; return nil }

func TestUnfinishedHandshakesCloseNoConnectionOfAValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const listenPort, floodingHost, otherHost = 26656, 1, 2
		filter, remotePort := newHandshakeFilter(listenPort), 0
		openConnection := func(host byte, localPort int) (*mockConnection, error) {
			remotePort++
			connection := &mockConnection{local: net.TCPAddr{Port: localPort}, remote: net.TCPAddr{IP: net.IPv4(192, 0, 2, host), Port: remotePort}}
			return connection, filter.admitConnection(nil, connection, nil)
		}
		outbound, _ := openConnection(floodingHost, listenPort+1)
		authenticated, _ := openConnection(floodingHost, listenPort)
		filter.releaseConnection(authenticated.RemoteAddr())
		slow, _ := openConnection(otherHost, listenPort)
		silent, _ := openConnection(floodingHost, listenPort)
		time.Sleep(time.Second)
		for range protocol.MaxHandshakeRate * protocol.RateBurstSeconds {
			_, err := openConnection(floodingHost, listenPort)
			require.NoError(t, err)
		}
		_, err := openConnection(floodingHost, listenPort)
		require.ErrorContains(t, err, "max_handshakes_per_second")
		require.Equal(t, []bool{false, false, false, true}, []bool{outbound.isClosed, authenticated.isClosed, slow.isClosed, silent.isClosed})
		require.Len(t, filter.accounts, protocol.MaxConsensusHandshakes)
	})
}
