package relay

import (
	"math"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxNodeCalls keeps the relay's calls within half of the memory that a node has for all clients.
	maxNodeCalls = 4096
	// maxConnectionCalls is the least that a node admits on one connection, also during a rolling upgrade.
	maxConnectionCalls = 256
	// The last connection carries new calls while evicted ones are ending.
	connectionsPerNode = maxNodeCalls/maxConnectionCalls + 1
)

// linkSet gives each call a connection with a free stream, so that no call waits behind another. It is
// safe for concurrent use.
type linkSet struct {
	connections [connectionsPerNode]*transport.Connections
	usage       *ratelimit.Table[string, *nodeUsage]
}

// nodeUsage describes the running calls to one node.
type nodeUsage struct {
	calls *ratelimit.Budget

	mutex        sync.Mutex
	streamCounts [connectionsPerNode]int
}

func newLinkSet(getRegistry func() *protocol.Registry) *linkSet {
	s := &linkSet{usage: ratelimit.NewTable(func(string) *nodeUsage {
		return &nodeUsage{calls: ratelimit.NewBudget(maxNodeCalls, math.MaxInt)}
	})}
	for index := range s.connections {
		s.connections[index] = transport.NewConnections(nil, getRegistry)
	}
	return s
}

// runCall calls invoke with a connection to a registered node. At maxNodeCalls, it first evicts a call of
// the source that has the most.
func (s *linkSet) runCall(node string, from *caller, invoke func(*grpc.ClientConn) error) error {
	defer s.usage.Get(node).calls.OpenSourceReservation(from.source, from.evict).Close()
	return s.useConnection(node, invoke)
}

func (s *linkSet) useConnection(node string, invoke func(*grpc.ClientConn) error) error {
	usage := s.usage.Get(node)
	index := usage.acquireStream()
	defer usage.releaseStream(index)
	connection, err := s.connections[index].Get(node)
	if err != nil {
		return err
	}
	return invoke(connection)
}

// acquireStream returns the index of the first connection with a free stream.
func (u *nodeUsage) acquireStream() int {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	index := slices.IndexFunc(u.streamCounts[:], func(count int) bool { return count < maxConnectionCalls })
	if index < 0 {
		index = connectionsPerNode - 1
	}
	u.streamCounts[index]++
	return index
}

func (u *nodeUsage) releaseStream(index int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.streamCounts[index]--
}

func (s *linkSet) close() {
	for _, connections := range s.connections {
		connections.Close()
	}
}
