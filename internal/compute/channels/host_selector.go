package channels

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// hostSelector gives the tasks for one peer its hosts. It passes through the operators, those of the node's region first,
// and takes a random host of each, so that an operator gains no turns from many nodes.
type hostSelector struct {
	ledger        Ledger
	node, runtime string

	mutex sync.Mutex
	// remaining holds the hosts of the current pass, and busyOperators the operators of those in use.
	remaining     []*pb.NodeRegistration
	busyOperators []string
}

// acquireHost returns nil if each operator that hosts the runtime is in use.
func (s *hostSelector) acquireHost() *pb.NodeRegistration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.remaining) == 0 {
		s.remaining = s.planPass()
	}
	if len(s.remaining) == 0 {
		return nil
	}
	host := s.remaining[0]
	s.remaining, s.busyOperators = s.remaining[1:], append(s.busyOperators, host.Operator)
	return host
}

func (s *hostSelector) releaseHost(host *pb.NodeRegistration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.busyOperators = slices.DeleteFunc(s.busyOperators, func(operator string) bool { return operator == host.Operator })
}

func (s *hostSelector) planPass() (pass []*pb.NodeRegistration) {
	registry := s.ledger.GetRegistry()
	hosts := registry.ListHosts(s.runtime)
	rand.Shuffle(len(hosts), func(left, right int) { hosts[left], hosts[right] = hosts[right], hosts[left] })
	listedOperators := slices.Clone(s.busyOperators)
	for _, host := range hosts {
		if !slices.Contains(listedOperators, host.Operator) {
			pass, listedOperators = append(pass, host), append(listedOperators, host.Operator)
		}
	}
	// An operator with many hosts would otherwise tend to come first.
	rand.Shuffle(len(pass), func(left, right int) { pass[left], pass[right] = pass[right], pass[left] })
	ownRegion := registry.Operators[registry.Nodes[s.node].GetRegistration().GetOperator()].GetRegion()
	getDistance := func(host *pb.NodeRegistration) int {
		if registry.Operators[host.Operator].GetRegion() == ownRegion {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(pass, func(left, right *pb.NodeRegistration) int { return cmp.Compare(getDistance(left), getDistance(right)) })
	return pass
}
