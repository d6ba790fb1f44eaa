package comet

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/version"

	"github.com/maren-ledger/maren/protocol"
)

// A partitioned link must be replaced. With CometBFT's 60 s and 45 s it would outlive the
// partition, and stay silent until TCP's next retransmission: up to as long again.
const (
	pingInterval = 4 * time.Second
	pongTimeout  = 3 * time.Second
)

// LinkOptions configures Links.
type LinkOptions struct {
	NodeKey       *protocol.PrivateKey
	ListenAddress string
	// IsStalled reports whether blocks are overdue.
	IsStalled func() bool
}

// Links are the TCP connections that carry CometBFT's gossip.
type Links struct {
	name        string
	getRegistry func() *protocol.Registry
	isStalled   func() bool
	lookUpHost  func(ctx context.Context, host string) ([]net.IPAddr, error)
	logger      *slog.Logger
	transport   *p2p.MultiplexTransport
	peers       *p2p.Switch
	// dialing holds the names of the validators that are being dialed.
	dialing sync.Map
}

// Listen returns the argument for Run. The caller must close it.
func (e *Engine) Listen(options LinkOptions) (*Links, error) {
	address, err := net.ResolveTCPAddr("tcp", options.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("consensus_listen_address: %w", err)
	}
	if address.IP == nil {
		address.IP = net.IPv4zero
	}
	key := p2p.NodeKey{PrivKey: convertPrivateKey(options.NodeKey)}
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0),
		DefaultNodeID:   key.ID(), ListenAddr: address.String(), Network: e.options.Genesis.ChainId, Moniker: e.options.Name,
	}
	for _, channel := range e.reactor.GetChannels() {
		info.Channels = append(info.Channels, channel.ID)
	}
	l := &Links{
		name: e.options.Name, getRegistry: e.options.GetRegistry, isStalled: options.IsStalled,
		lookUpHost: net.DefaultResolver.LookupIPAddr, logger: e.options.Logger,
	}
	l.createSwitch(info, key, newHandshakeFilter(address.Port))
	l.peers.SetLogger(e.logger)
	l.peers.AddReactor("CONSENSUS", e.reactor)
	if err := l.transport.Listen(*p2p.NewNetAddress(key.ID(), address)); err != nil {
		return nil, fmt.Errorf("consensus_listen_address: %w", err)
	}
	return l, nil
}

func (l *Links) createSwitch(info p2p.DefaultNodeInfo, key p2p.NodeKey, handshakes *handshakeFilter) {
	settings := config.DefaultP2PConfig()
	settings.AllowDuplicateIP = true
	settings.MaxNumInboundPeers = protocol.MaxValidators
	settings.FlushThrottleTimeout = 10 * time.Millisecond
	settings.MaxPacketMsgPayloadSize = 32 << 10
	settings.SendRate, settings.RecvRate = 256<<20, 256<<20
	connection := p2p.MConnConfig(settings)
	connection.PingInterval, connection.PongTimeout = pingInterval, pongTimeout

	l.transport = p2p.NewMultiplexTransport(info, key, connection)
	p2p.MultiplexTransportConnFilters(handshakes.admitConnection)(l.transport)
	p2p.MultiplexTransportMaxIncomingConnections(computeMaxConnections())(l.transport)
	l.peers = p2p.NewSwitch(settings, l.transport, p2p.SwitchPeerFilters(func(_ p2p.IPeerSet, peer p2p.Peer) error {
		handshakes.releaseConnection(peer.RemoteAddr())
		return l.checkPeer(peer.ID())
	}))
	l.peers.SetNodeInfo(info)
	l.peers.SetAddrBook(emptyAddressBook{})
	l.peers.SetNodeKey(&key)
}

// CountPeers returns the number of open links.
func (l *Links) CountPeers() int { return l.peers.Peers().Size() }

// Close closes the listener. Engine.Run has closed the links.
func (l *Links) Close() error { return l.transport.Close() }
