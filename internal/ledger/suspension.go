package ledger

import (
	"fmt"
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// checkNoSuspensionEvaded refuses a registration that gives a node a further runtime while one of the
// operator's compute nodes is suspended. The ledger cannot tell a new machine from the suspended one
// under another name, so only the members can allow a replacement: they reinstate or remove the node.
func (t *transition) checkNoSuspensionEvaded(next *pb.NodeRegistration) error {
	if t.isProtocol1() || len(listAddedRuntimes(t.readNode(next.Name).Registration, next)) == 0 {
		return nil
	}
	t.addPassCost(1)
	nodes := t.readRegistry(protocol.TableNodes).Nodes
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		node := nodes[name]
		if node.Suspended && node.Registration.Operator == next.Operator && node.Registration.Validator == nil {
			return fmt.Errorf("operator=%q can add no runtime to a node until the members reinstate or remove its suspended node=%q",
				next.Operator, name)
		}
	}
	return nil
}

// listAddedRuntimes returns the runtimes of next that current, which may be nil, lacks.
func listAddedRuntimes(current, next *pb.NodeRegistration) []string {
	return slices.DeleteFunc(slices.Clone(next.Runtimes), func(name string) bool { return slices.Contains(current.GetRuntimes(), name) })
}
