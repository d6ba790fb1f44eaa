package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// minGovernedEpochMs gives a committee enough time to finalize rounds.
const minGovernedEpochMs = 1000

// applyAction runs within changeRegistry, which discards its writes after an error.
func (t *transition) applyAction(action *pb.GovernanceAction) error {
	switch kind := action.Kind.(type) {
	case *pb.GovernanceAction_AdmitMember:
		return t.admitMember(kind.AdmitMember)
	case *pb.GovernanceAction_UpdateMember:
		return t.updateMember(kind.UpdateMember)
	case *pb.GovernanceAction_RemoveMember:
		return t.removeMember(kind.RemoveMember)
	case *pb.GovernanceAction_AddValidator:
		return t.addNode(kind.AddValidator)
	case *pb.GovernanceAction_RemoveNode:
		return t.editNode(kind.RemoveNode, (*pb.Node).Reset)
	case *pb.GovernanceAction_SuspendNode:
		return t.editNode(kind.SuspendNode, func(node *pb.Node) { node.Suspended = true })
	case *pb.GovernanceAction_ReinstateNode:
		return t.reinstateNode(kind.ReinstateNode)
	case *pb.GovernanceAction_CreateRuntime:
		return t.addRuntime(kind.CreateRuntime)
	case *pb.GovernanceAction_UpgradeRuntime:
		return t.upgradeRuntime(kind.UpgradeRuntime)
	case *pb.GovernanceAction_SetHosts:
		return t.setHosts(kind.SetHosts.Runtime, kind.SetHosts.Hosts)
	case *pb.GovernanceAction_RetireRuntime:
		return t.retireRuntime(kind.RetireRuntime)
	case *pb.GovernanceAction_SetParameters:
		return t.setParameters(kind.SetParameters)
	case *pb.GovernanceAction_SetHaltHeight:
		t.summary.HaltHeight = kind.SetHaltHeight
		return nil
	case *pb.GovernanceAction_SetProtocolVersion:
		return t.approveProtocolVersion(kind.SetProtocolVersion)
	case *pb.GovernanceAction_ReplaceAdmins:
		return t.replaceAdmins(kind.ReplaceAdmins)
	case *pb.GovernanceAction_ConnectRuntimes:
		return t.connectRuntimes(kind.ConnectRuntimes)
	case *pb.GovernanceAction_RemovePeer:
		return t.removePeer(kind.RemovePeer)
	default:
		return errors.New("action has no kind")
	}
}

// DecodeContribution checks that the key in a contribution has signed it.
func DecodeContribution(chain *protocol.Chain, signed *pb.Signed) (*pb.Contribution, error) {
	return newLatestDecoder(chain).decodeContribution(signed)
}

func (d decoder) decodeContribution(signed *pb.Signed) (*pb.Contribution, error) {
	contribution := &pb.Contribution{}
	if err := d.decodeCanonical(signed.GetBody(), contribution); err != nil {
		return nil, err
	}
	if operator := contribution.Operator; !d.chain.VerifyMessage(operator.GetPublicKey(), protocol.DomainContribution, signed) {
		return nil, fmt.Errorf("contribution of operator=%.80q has no valid signature for chain_id=%q", operator.GetName(), d.chain.ID())
	}
	return contribution, nil
}

func (t *transition) admitMember(signed *pb.Signed) error {
	contribution, err := t.getDecoder().decodeContribution(signed)
	if err != nil {
		return err
	}
	if err := t.addOperator(contribution.Operator); err != nil {
		return err
	}
	for index, node := range contribution.Nodes {
		if err := t.addNode(node); err != nil {
			return fmt.Errorf("nodes[%d]: %w", index, err)
		}
	}
	return nil
}

func (t *transition) updateMember(signed *pb.Signed) error {
	contribution, err := t.getDecoder().decodeContribution(signed)
	if err != nil {
		return err
	}
	if err := t.checkNamesRegistered("operator", protocol.TableOperators, contribution.Operator.Name); err != nil {
		return err
	}
	if err := protocol.CheckBounds("node_count", len(contribution.Nodes), 0, 0); err != nil {
		return err
	}
	operator := contribution.Operator
	if t.hasProtocol3() && !bytes.Equal(operator.PublicKey, t.readOperator(operator.Name).GetPublicKey()) {
		t.cancelPendingRotations(operator.Name)
	}
	return t.installOperator(operator)
}

// removeMember also removes the member's nodes, and its name from every runtime's hosts.
func (t *transition) removeMember(name string) error {
	if err := t.checkNamesRegistered("operator", protocol.TableOperators, name); err != nil {
		return err
	}
	registry := t.readRegistry(protocol.TableRegistry)
	for _, node := range slices.Sorted(maps.Keys(registry.Nodes)) {
		if registry.Nodes[node].Registration.Operator == name {
			t.updateNode(node, &pb.Node{})
			t.recordFormerOwner(node, name)
		}
	}
	for _, runtime := range slices.Sorted(maps.Keys(registry.Runtimes)) {
		descriptor := registry.Runtimes[runtime]
		if index := slices.Index(descriptor.Hosts, name); index >= 0 {
			descriptor.Hosts = slices.Delete(descriptor.Hosts, index, index+1)
			if err := t.installRuntime(descriptor); err != nil {
				return err
			}
		}
	}
	t.buffer.Delete(protocol.TableOperators.Key(name))
	return nil
}

// addNode registers a node at once, so that a validator can catch up before it gets its power.
func (t *transition) addNode(signed *pb.SignedRegistration) error {
	body, required, err := t.installNewNode(signed)
	if err != nil {
		return err
	}
	if body.Validator != nil {
		t.updateNode(body.Name, &pb.Node{Registration: body})
	}
	return t.ledger.runVerification(required)
}

func (t *transition) editNode(name string, edit func(*pb.Node)) error {
	if successor := t.findSuccessor(name); successor != "" {
		return fmt.Errorf("node=%q is removed once successor=%q gets power: start, suspend or remove that validator", name, successor)
	}
	node := t.readNextNode(name)
	if node.Registration == nil {
		return fmt.Errorf("node=%.80q is not registered, or is removed from the next epoch on", name)
	}
	edit(node)
	t.updateNode(name, node)
	return nil
}

// reinstateNode also accepts a convicted node that has been removed, since its conviction still
// excludes its operator.
func (t *transition) reinstateNode(name string) error {
	err := t.editNode(name, func(node *pb.Node) { node.Suspended = false })
	namesNode := func(conviction *pb.Conviction) bool { return conviction.Node == name }
	for runtime := range t.readRegistry(protocol.TableRuntimes).Runtimes {
		state := t.loadRuntime(runtime)
		if index := slices.IndexFunc(state.committees.Convictions, namesNode); index >= 0 {
			t.updateCommittees(runtime, func(committees *pb.RuntimeCommittees) {
				recordReinstatement(committees, committees.Convictions[index].Operator, state.tip.header.GetInput().GetRound())
				committees.Convictions = slices.DeleteFunc(committees.Convictions, namesNode)
			})
			err = nil
		}
	}
	return err
}

// recordReinstatement keeps the evidence that convicted the operator from convicting it again.
func recordReinstatement(committees *pb.RuntimeCommittees, operator string, tipRound uint64) {
	committees.Reinstatements = slices.DeleteFunc(committees.Reinstatements, func(earlier *pb.Reinstatement) bool {
		return earlier.Operator == operator || earlier.ThroughRound+protocol.EvidenceWindowRounds <= tipRound
	})
	committees.Reinstatements = append(committees.Reinstatements, &pb.Reinstatement{Operator: operator, ThroughRound: tipRound + protocol.MaxPooledRounds})
}

func (t *transition) upgradeRuntime(descriptor *pb.RuntimeDescriptor) error {
	current, err := t.readActiveDescriptor(descriptor.Name)
	if err != nil {
		return err
	}
	if err := t.checkProposedDescriptor(current, descriptor); err != nil {
		return err
	}
	if err := CheckAdminsUnchanged(current, descriptor); err != nil && t.hasProtocol3() {
		return err
	}
	upgraded := proto.CloneOf(descriptor)
	upgraded.Peers, upgraded.RemovedPeers = current.Peers, current.RemovedPeers
	if err := inheritInitialState(current, upgraded); err != nil {
		return err
	}
	if len(upgraded.Hosts) == 0 {
		upgraded.Hosts = current.GetHosts()
	}
	return t.installRuntime(upgraded)
}

// setHosts with no hosts is the decision to give up a retired runtime's data.
func (t *transition) setHosts(runtime string, hosts []string) error {
	descriptor := t.readDescriptor(runtime)
	if descriptor == nil && t.hasProtocol3() {
		descriptor = t.restoreRetiredRuntime(runtime)
	}
	if descriptor == nil {
		return fmt.Errorf("runtime=%.80q is not registered", runtime)
	}
	if descriptor.Retired && len(hosts) == 0 {
		t.unregisterRuntime(runtime)
		return nil
	}
	if err := checkPrimariesCoverHosts(descriptor, len(hosts)); err != nil && t.hasProtocol4() {
		return err
	}
	descriptor.Hosts = hosts
	return t.installRuntime(descriptor)
}

// setParameters applies at once, so that another proposal can end an epoch that is too long.
func (t *transition) setParameters(parameters *pb.Parameters) error {
	if err := protocol.CheckBounds("epoch_duration_ms", parameters.EpochDurationMs, minGovernedEpochMs, maxMilliseconds); err != nil {
		return err
	}
	if err := validateParameters(parameters); err != nil {
		return err
	}
	t.summary.Parameters = parameters
	return nil
}
