package fastpath

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const peerQueueBytes = 8 * protocol.MaxLedgerTransactionBytes

// peer is another registered validator.
type peer struct {
	name   string
	sender *transport.Sender[pb.ConsensusMessage]
	// height is that of the peer's latest vote. It is unverified.
	height  atomic.Int64
	backlog backlog
}

// peerSet follows the registry.
type peerSet struct {
	options     Options
	connections *transport.Connections

	mutex   sync.Mutex
	current *peerIndex
	closed  bool
}

// peerIndex is immutable.
type peerIndex struct {
	registry                          *protocol.Registry
	byName, byNodeKey, byConsensusKey map[string]*peer
}

func newPeerSet(options Options) *peerSet {
	return &peerSet{options: options, connections: transport.NewConnections(options.Key, options.GetRegistry), current: &peerIndex{}}
}

func (s *peerSet) getIndex() *peerIndex {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if registry := s.options.GetRegistry(); registry != s.current.registry && !s.closed {
		s.replaceIndex(registry, registry.ListValidators())
	}
	return s.current
}

func (s *peerSet) replaceIndex(registry *protocol.Registry, validators []*pb.NodeRegistration) {
	next := &peerIndex{registry, map[string]*peer{}, map[string]*peer{}, map[string]*peer{}}
	for _, validator := range validators {
		if name := validator.Name; name != s.options.Name {
			member := s.current.byName[name]
			if member == nil {
				member = s.newPeer(name)
			}
			next.byName[name], next.byNodeKey[string(validator.NodeKey)] = member, member
			next.byConsensusKey[string(validator.Validator.ConsensusKey)] = member
		}
	}
	for name, former := range s.current.byName {
		if next.byName[name] == nil {
			former.sender.Close()
		}
	}
	s.current = next
}

func (s *peerSet) newPeer(name string) *peer {
	return &peer{name: name, sender: transport.NewSender(peerQueueBytes, func(ctx context.Context) (pb.ConsensusService_PushClient, error) {
		service, err := s.connectService(name)
		if err != nil {
			return nil, err
		}
		return service.Push(ctx)
	})}
}

func (s *peerSet) connectService(name string) (pb.ConsensusServiceClient, error) {
	connection, err := s.connections.Get(name)
	return pb.NewConsensusServiceClient(connection), err
}

func (s *peerSet) broadcast(message *pb.ConsensusMessage) {
	for _, recipient := range s.getIndex().byName {
		recipient.sender.Send(message)
	}
}

func (s *peerSet) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closed = true
	s.replaceIndex(nil, nil)
	s.connections.Close()
}
