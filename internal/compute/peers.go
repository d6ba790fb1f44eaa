package compute

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const peerQueueBytes = 3 * protocol.MaxPeerMessageBytes

// urgentQueueBytes holds the largest alert.
const urgentQueueBytes = 2 * protocol.MaxTransactionBytes

// peerSet holds a stream to each node that may receive one runtime's data, and to no other.
// Runtimes have separate streams, so that an overloaded one does not delay the rest.
type peerSet struct {
	node    *node
	runtime string
	budgets *ratelimit.Table[string, *operatorBudget]

	mutex sync.RWMutex
	// registry and committees are what hosts was derived from.
	registry   *protocol.Registry
	committees *pb.RuntimeCommittees
	hosts      []string
	operators  map[string]string
	byName     map[string]*peer
}

type peer struct {
	name   string
	sender *transport.Sender[pb.PeerEnvelope]
	// urgentSender carries heartbeats and alerts on a stream of their own, so that no backlog is ahead of them.
	urgentSender *transport.Sender[pb.PeerEnvelope]
	// serving is held while one of the peer's requests for rounds is answered.
	serving sync.Mutex
	budget  *operatorBudget
	hasSeat atomic.Bool
}

func newPeerSet(n *node, runtime string) *peerSet {
	return &peerSet{node: n, runtime: runtime, budgets: ratelimit.NewTable(newOperatorBudget), byName: map[string]*peer{}}
}

// updateHosts returns the sorted names of the runtime's unconvicted hosts.
func (s *peerSet) updateHosts(committees *pb.RuntimeCommittees) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	registry := s.node.ledger.GetRegistry()
	if registry == s.registry && committees.GetCurrent().GetEpoch() == s.committees.GetCurrent().GetEpoch() &&
		committees.GetNext().GetEpoch() == s.committees.GetNext().GetEpoch() &&
		slices.EqualFunc(committees.GetConvictions(), s.committees.GetConvictions(), func(a, b *pb.Conviction) bool { return a.Operator == b.Operator }) {
		return s.hosts
	}
	s.registry, s.committees, s.hosts = registry, committees, registry.ListActiveHosts(s.runtime, committees)
	s.operators = map[string]string{}
	for _, host := range s.hosts {
		s.addPeer(host)
		s.operators[host] = s.getOperator(host)
	}
	s.dropFormerHosts()
	s.markSeats()
	s.connectPeers()
	return s.hosts
}

func (s *peerSet) markSeats() {
	seatedNodes := map[string]bool{}
	seatedOperators := map[string]bool{}
	for _, committee := range []*pb.Committee{s.committees.GetPrevious(), s.committees.GetCurrent(), s.committees.GetNext()} {
		for _, member := range slices.Concat(committee.GetMembers(), committee.GetReserveMembers()) {
			seatedNodes[member.Node] = true
			seatedOperators[member.Operator] = true
		}
	}
	for name, host := range s.byName {
		host.hasSeat.Store(seatedNodes[name])
		host.budget.hasSeat.Store(seatedOperators[s.getOperator(name)])
	}
}

func (s *peerSet) getOperator(name string) string {
	return s.registry.Nodes[name].Registration.Operator
}

// connectPeers dials the seats, and a few other nodes of each operator, ahead of the first message. It runs
// again before each epoch, so a new committee waits for no handshake.
func (s *peerSet) connectPeers() {
	nodeCounts := map[string]int{}
	for _, name := range s.hosts {
		nodeCounts[s.getOperator(name)]++
		isNeeded := s.byName[name].hasSeat.Load() || nodeCounts[s.getOperator(name)] <= maxRequestersPerOperator
		if !isNeeded || name == s.node.name {
			continue
		}
		if connection, err := s.node.peers.Get(name); err == nil {
			connection.Connect()
		}
	}
}

func (s *peerSet) addPeer(name string) {
	if s.byName[name] != nil {
		return
	}
	openStream := func(ctx context.Context) (pb.PeerService_DeliverClient, error) {
		connection, err := s.node.peers.Get(name)
		if err != nil {
			return nil, err
		}
		stream, err := pb.NewPeerServiceClient(connection).Deliver(ctx)
		if err != nil {
			return nil, err
		}
		return filteredStream{stream, s.node.newVersionFilter(stream.Context())}, nil
	}
	s.byName[name] = &peer{
		name:         name,
		budget:       s.budgets.Get(s.getOperator(name)),
		sender:       transport.NewSender(peerQueueBytes, openStream),
		urgentSender: transport.NewSender(urgentQueueBytes, openStream),
	}
}

func (s *peerSet) dropFormerHosts() {
	for name, former := range s.byName {
		if !slices.Contains(s.hosts, name) {
			former.sender.Close()
			former.urgentSender.Close()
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

func (s *peerSet) getCommittees() *pb.RuntimeCommittees {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.committees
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
	envelope := &pb.PeerEnvelope{Runtime: s.runtime, Message: message}
	queued = true
	for _, name := range recipients {
		if recipient := s.findPeer(name); recipient == nil || !recipient.selectSender(message).Send(envelope) {
			queued = false
		}
	}
	return queued
}

func (p *peer) selectSender(message *pb.PeerMessage) *transport.Sender[pb.PeerEnvelope] {
	if message.GetHeartbeat() != nil || round.IsAlert(message) {
		return p.urgentSender
	}
	return p.sender
}

func (s *peerSet) sendHeartbeat(recipients []string) { s.send(recipients, round.NewHeartbeat()) }

// getOperators returns the operator of each host of the last updateHosts.
func (s *peerSet) getOperators() map[string]string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.operators
}

func (s *peerSet) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hosts = nil
	s.dropFormerHosts()
}
