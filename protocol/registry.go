package protocol

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// Registry is an immutable snapshot of the operators, nodes and runtimes, each by name.
type Registry struct {
	Operators map[string]*pb.Operator
	Nodes     map[string]*pb.Node
	Runtimes  map[string]*pb.RuntimeDescriptor

	nodesByKey map[string]*pb.Node
	// pendingValidators have node keys that are not in force yet.
	pendingValidators []*pb.NodeRegistration
}

// DecodeRegistry builds a Registry from the rows of TableRegistry. A validator adds those of TablePendingNodes,
// so that another validator's new directory can catch up and send its nonce.
func DecodeRegistry(rows []*pb.Row) (*Registry, error) {
	operators, operatorsErr := DecodeTable[pb.Operator](TableOperators, rows)
	nodes, nodesErr := DecodeTable[pb.Node](TableNodes, rows)
	runtimes, runtimesErr := DecodeTable[pb.RuntimeDescriptor](TableRuntimes, rows)
	pending, pendingErr := DecodeTable[pb.Node](TablePendingNodes, rows)
	if err := cmp.Or(operatorsErr, nodesErr, runtimesErr, pendingErr); err != nil {
		return nil, err
	}
	registry := &Registry{Operators: operators, Nodes: nodes, Runtimes: runtimes, nodesByKey: map[string]*pb.Node{}}
	for _, node := range nodes {
		registry.nodesByKey[string(node.GetRegistration().GetNodeKey())] = node
	}
	for _, node := range pending {
		if key := string(node.GetRegistration().GetNodeKey()); key != "" && registry.nodesByKey[key] == nil {
			registry.nodesByKey[key] = node
			registry.pendingValidators = append(registry.pendingValidators, node.Registration)
		}
	}
	return registry, nil
}

// DecodeTable decodes those rows that belong to table, by name.
func DecodeTable[Message any, Pointer interface {
	*Message
	proto.Message
}](table LedgerTable, rows []*pb.Row) (map[string]Pointer, error) {
	messages := map[string]Pointer{}
	for _, row := range rows {
		if name, found := strings.CutPrefix(string(row.Key), string(table)); found {
			messages[name] = new(Message)
			if err := proto.Unmarshal(row.Value, messages[name]); err != nil {
				return nil, fmt.Errorf("decode ledger row key=%q: %w", row.Key, err)
			}
		}
	}
	return messages, nil
}

// FindNodeByKey returns the node that registered nodeKey, or nil.
func (r *Registry) FindNodeByKey(nodeKey PublicKey) *pb.Node { return r.nodesByKey[string(nodeKey[:])] }

// IsHost reports whether the node offers the runtime and is allowed to host it.
// Convictions are not part of the registry; see IsConvicted.
func (r *Registry) IsHost(node *pb.Node, runtime string) bool {
	return IsHost(node, r.Runtimes[runtime])
}

// IsHost is Registry.IsHost for single rows, either of which may be nil.
func IsHost(node *pb.Node, descriptor *pb.RuntimeDescriptor) bool {
	registration := node.GetRegistration()
	return !node.GetSuspended() &&
		slices.Contains(registration.GetRuntimes(), descriptor.GetName()) &&
		slices.Contains(descriptor.GetHosts(), registration.GetOperator())
}

// ListEligibleOperators returns the unconvicted operators that have a host of the runtime, sorted.
func (r *Registry) ListEligibleOperators(runtime string, committees *pb.RuntimeCommittees) []string {
	descriptor, operators := r.Runtimes[runtime], map[string]bool{}
	for _, node := range r.Nodes {
		if IsHost(node, descriptor) && !IsConvicted(committees, node.Registration.Operator) {
			operators[node.Registration.Operator] = true
		}
	}
	return slices.Sorted(maps.Keys(operators))
}

// ListHosts returns the nodes for which IsHost holds, sorted by name.
func (r *Registry) ListHosts(runtime string) []*pb.NodeRegistration {
	return r.listNodes(func(node *pb.Node) bool { return r.IsHost(node, runtime) })
}

// ListActiveHosts returns the sorted names of the hosts whose operators are not convicted.
func (r *Registry) ListActiveHosts(runtime string, committees *pb.RuntimeCommittees) []string {
	names := []string{}
	for _, host := range r.ListHosts(runtime) {
		if !IsConvicted(committees, host.Operator) {
			names = append(names, host.Name)
		}
	}
	return names
}

// ListValidators returns the nodes with validator keys, sorted by name. LedgerSummary names
// those among them that have voting power.
func (r *Registry) ListValidators() []*pb.NodeRegistration {
	return r.listNodes(func(node *pb.Node) bool { return node.GetRegistration().GetValidator() != nil })
}

// ListPendingValidators returns the pending registrations that change a node key, in no order.
func (r *Registry) ListPendingValidators() []*pb.NodeRegistration { return r.pendingValidators }

func (r *Registry) listNodes(include func(*pb.Node) bool) []*pb.NodeRegistration {
	var registrations []*pb.NodeRegistration
	for _, name := range slices.Sorted(maps.Keys(r.Nodes)) {
		if node := r.Nodes[name]; include(node) {
			registrations = append(registrations, node.Registration)
		}
	}
	return registrations
}
