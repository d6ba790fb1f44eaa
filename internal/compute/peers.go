package compute

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const peerQueueBytes = 3 * protocol.MaxPeerMessageBytes

// peerSet holds a stream to each node that may receive one runtime's data, and to no other.
// Runtimes have separate streams, so that an overloaded one does not delay the rest.
type peerSet struct {
	node    *node
	runtime string

	mutex sync.RWMutex
	// registry and committees are what hosts was derived from.
	registry   *protocol.Registry
	committees *pb.RuntimeCommittees
	hosts      []string
	byName     map[string]*peer
}

type peer struct {
	sender *transport.Sender[pb.PeerEnvelope]
	// serving is held while one of the peer's requests for rounds is answered.
	serving    sync.Mutex
	forwarding *forwardingBudget
}

func newPeerSet(n *node, runtime string) *peerSet {
	return &peerSet{node: n, runtime: runtime, byName: map[string]*peer{}}
}

// updateHosts returns the sorted names of the runtime's unconvicted hosts.
func (s *peerSet) updateHosts(committees *pb.RuntimeCommittees) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	registry := s.node.ledger.GetRegistry()
	if registry == s.registry && committees.GetNext().GetEpoch() == s.committees.GetNext().GetEpoch() &&
		slices.EqualFunc(committees.GetConvictions(), s.committees.GetConvictions(), func(a, b *pb.Conviction) bool { return a.Operator == b.Operator }) {
		return s.hosts
	}
	s.registry, s.committees, s.hosts = registry, committees, registry.ListActiveHosts(s.runtime, committees)
	for _, host := range s.hosts {
		s.connectPeer(host)
	}
	s.dropFormerHosts()
	return s.hosts
}

// connectPeer dials ahead of the first message. It runs again before each epoch, so a new
// committee waits for no handshake.
func (s *peerSet) connectPeer(name string) {
	if connection, err := s.node.peers.Get(name); err == nil && name != s.node.name {
		connection.Connect()
	}
	if s.byName[name] != nil {
		return
	}
	s.byName[name] = &peer{forwarding: newForwardingBudget(), sender: transport.NewSender(peerQueueBytes, func(ctx context.Context) (pb.PeerService_DeliverClient, error) {
		connection, err := s.node.peers.Get(name)
		if err != nil {
			return nil, err
		}
		stream, err := pb.NewPeerServiceClient(connection).Deliver(ctx)
		if err != nil {
			return nil, err
		}
		return filteredStream{stream, s.node.newVersionFilter(stream.Context())}, nil
	})}
}

func (s *peerSet) dropFormerHosts() {
	for name, former := range s.byName {
		if !slices.Contains(s.hosts, name) {
			former.sender.Close()
			delete(s.byName, name)
		}
	}
}

// findPeer returns nil unless the node is an unconvicted host.
func (s *peerSet) findPeer(name string) *peer {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.byName[name]
}

// hasHosts reports whether the ledger has shown who the hosts are.
func (s *peerSet) hasHosts() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.registry != nil
}

// listSources returns the other unconvicted hosts in random order, which spreads the load. Requests
// reveal keys, so no other node may be asked.
func (s *peerSet) listSources() []string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	names := slices.DeleteFunc(slices.Clone(s.hosts), func(name string) bool { return name == s.node.name })
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// send reports whether the message was queued for every recipient.
func (s *peerSet) send(recipients []string, message *pb.PeerMessage) (queued bool) {
	envelope, queued := &pb.PeerEnvelope{Runtime: s.runtime, Message: message}, true
	for _, name := range recipients {
		if recipient := s.findPeer(name); recipient == nil || !recipient.sender.Send(envelope) {
			queued = false
		}
	}
	return queued
}

func (s *peerSet) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hosts = nil
	s.dropFormerHosts()
}
