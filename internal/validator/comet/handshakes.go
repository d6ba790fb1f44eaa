package comet

import (
	"net"
	"sync"

	"github.com/cometbft/cometbft/p2p"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	"github.com/maren-ledger/maren/protocol"
)

// handshakeFilter bounds the inbound consensus connections that have not proved a validator's key.
// CometBFT creates its own listener, whose only limit stops accepting once it is reached.
type handshakeFilter struct {
	listenPort int
	checkRate  func(net.Conn) error
	budget     *ratelimit.Budget

	// mutex is also held during an eviction, which only admitConnection causes.
	mutex sync.Mutex
	// accounts is keyed by remote address. CometBFT does not report a failed handshake, so its entry
	// stays until it is evicted as the oldest.
	accounts map[string]*ratelimit.Reservation
}

// computeMaxConnections bounds all inbound connections, also those that await the filter. CometBFT panics
// if it lacks a descriptor for one, so they take half of the share that no other budget covers.
func computeMaxConnections() int {
	return max(2, min(protocol.MaxValidators+2*protocol.MaxConsensusHandshakes, ratelimit.GetDescriptorLimit()/transport.DescriptorShares/2))
}

func newHandshakeFilter(listenPort int) *handshakeFilter {
	return &handshakeFilter{
		listenPort: listenPort, checkRate: ratelimit.NewHandshakeCheck(),
		budget: ratelimit.NewBudget(min(protocol.MaxConsensusHandshakes, computeMaxConnections()/2), 0), accounts: map[string]*ratelimit.Reservation{},
	}
}

// admitConnection is a p2p.ConnFilterFunc, which CometBFT also calls for outbound connections.
func (f *handshakeFilter) admitConnection(_ p2p.ConnSet, connection net.Conn, _ []net.IP) error {
	if connection.LocalAddr().(*net.TCPAddr).Port != f.listenPort {
		return nil
	}
	if err := f.checkRate(connection); err != nil {
		return err
	}
	address := connection.RemoteAddr().String()
	f.releaseConnection(connection.RemoteAddr())
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.accounts[address] = f.budget.OpenReservation(address, func() error {
		delete(f.accounts, address)
		return connection.Close()
	})
	return nil
}

// releaseConnection exempts a connection from eviction.
func (f *handshakeFilter) releaseConnection(remoteAddress net.Addr) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if reservation := f.accounts[remoteAddress.String()]; reservation != nil {
		delete(f.accounts, remoteAddress.String())
		reservation.Close()
	}
}
