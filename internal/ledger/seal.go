package ledger

import (
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// sealInputs holds the rows that determine who is eligible and ready.
type sealInputs struct {
	registry *protocol.Registry
	statuses map[string]*pb.NodeStatus
}

func (t *transition) readSealInputs() sealInputs {
	statuses, err := protocol.DecodeTable[pb.NodeStatus](protocol.TableStatuses, t.listRows(protocol.TableStatuses))
	t.recordFailure(err)
	return sealInputs{registry: t.readRegistry(protocol.TableRegistry), statuses: statuses}
}

// sealElection copies every input of the next election into its transcript.
func (t *transition) sealElection(inputs sealInputs) {
	registry := inputs.registry
	tables, runtimes := getTranscriptTables(t.summary.Epoch+1), slices.Sorted(maps.Keys(registry.Runtimes))

	seal := &pb.Seal{Height: t.height, ProtocolVersion: t.summary.ProtocolVersion}
	// A runtime that is not in descriptors gets no candidates, and so no members.
	descriptors := map[string]*pb.RuntimeDescriptor{}
	for _, name := range runtimes {
		descriptor := t.selectDescriptor(inputs, name)
		if !t.isWaitingForHosts(inputs, descriptor) {
			descriptors[name] = descriptor
		}
		hash := hashDescriptor(t.ledger.chain, descriptor)
		// Otherwise the hosts that withhold new code would also keep a committee that they can win.
		sizes := descriptor
		if t.hasProtocol4() {
			sizes = registry.Runtimes[name]
		}
		seal.Runtimes = append(seal.Runtimes, &pb.SealedRuntime{
			Name: name, DescriptorHash: hash[:], PrimarySize: sizes.PrimarySize, BackupSize: sizes.BackupSize,
			EngineVersion: descriptor.EngineVersion, ApplicationVersion: descriptor.ApplicationVersion,
		})
	}
	t.writeRow(tables.seal.Key(""), seal)

	nodesByOperator := map[string][]*pb.SealedNode{}
	for _, name := range slices.Sorted(maps.Keys(registry.Nodes)) {
		node := registry.Nodes[name]
		sealed := t.sealNode(registry, runtimes, descriptors, node, inputs.statuses[name])
		if len(sealed.ReadyRuntimes)+len(sealed.UnreadyRuntimes) > 0 {
			nodesByOperator[node.Registration.Operator] = append(nodesByOperator[node.Registration.Operator], sealed)
		}
	}
	for name, nodes := range nodesByOperator {
		t.writeRow(tables.operators.Key(name), &pb.SealedOperator{Name: name, Region: registry.Operators[name].Region, Nodes: nodes})
	}
}

// sealNode decides for which of the sorted runtimes a node is eligible and ready.
func (t *transition) sealNode(
	registry *protocol.Registry, runtimes []string, descriptors map[string]*pb.RuntimeDescriptor, node *pb.Node, status *pb.NodeStatus,
) *pb.SealedNode {
	sealed := &pb.SealedNode{Name: node.Registration.Name, NodeKey: node.Registration.NodeKey}
	for _, runtime := range node.Registration.Runtimes {
		if descriptors[runtime] == nil || !registry.IsHost(node, runtime) {
			continue
		}
		if protocol.IsConvicted(t.loadRuntime(runtime).committees, node.Registration.Operator) {
			continue
		}
		index, _ := slices.BinarySearch(runtimes, runtime)
		if t.isRankedReady(status, descriptors[runtime]) {
			sealed.ReadyRuntimes = append(sealed.ReadyRuntimes, uint32(index))
		} else {
			sealed.UnreadyRuntimes = append(sealed.UnreadyRuntimes, uint32(index))
		}
	}
	return sealed
}

// isRankedReady ignores a node's modules from protocol 2 on: a claim to have one costs nothing, and
// would rank those first who make it first. A seat that lacks the module fetches it.
func (t *transition) isRankedReady(status *pb.NodeStatus, descriptor *pb.RuntimeDescriptor) bool {
	if t.isProtocol1() {
		return IsReady(status, descriptor, t.summary)
	}
	return claimsState(status, descriptor.Name, t.summary.Epoch) && protocol.SupportsVersions(status.GetStatement(), descriptor)
}
