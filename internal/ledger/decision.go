package ledger

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A subject is something that the members decide about, and names a row of protocol.TableDecisions.
// Those that end with a slash are followed by a name.
const (
	subjectParameters = "parameters"
	subjectHalt       = "halt"
	subjectProtocol   = "protocol"
	subjectMembership = "membership/"
	subjectMemberKey  = "member-key/"
	subjectNode       = "node/"
	subjectConviction = "conviction/"
	subjectRuntime    = "runtime/"
	subjectHosts      = "hosts/"
)

// ErrSuperseded reports a proposal that could undo a decision which its author did not know.
var ErrSuperseded = errors.New("proposal is superseded")

// listSubjects returns the subjects that an action decides, and the others on which its meaning depends.
func listSubjects(action *pb.GovernanceAction) (decided, assumed []string) {
	switch kind := action.Kind.(type) {
	case *pb.GovernanceAction_AdmitMember:
		decided = []string{subjectMembership + parseContribution(kind.AdmitMember).GetOperator().GetName()}
	case *pb.GovernanceAction_UpdateMember:
		name := parseContribution(kind.UpdateMember).GetOperator().GetName()
		return []string{subjectMemberKey + name}, []string{subjectMembership + name}
	case *pb.GovernanceAction_RemoveMember:
		decided = []string{subjectMembership + kind.RemoveMember}
	case *pb.GovernanceAction_AddValidator:
		assumed = []string{subjectMembership + parseRegistration(kind.AddValidator).Operator}
	case *pb.GovernanceAction_RemoveNode:
		decided = []string{subjectNode + kind.RemoveNode}
	case *pb.GovernanceAction_SuspendNode:
		decided = []string{subjectNode + kind.SuspendNode}
	case *pb.GovernanceAction_ReinstateNode:
		return []string{subjectNode + kind.ReinstateNode}, []string{subjectConviction + kind.ReinstateNode}
	case *pb.GovernanceAction_CreateRuntime:
		decided, assumed = listDescriptorSubjects(kind.CreateRuntime)
		if replaced := kind.CreateRuntime.GetReplacedRuntime(); replaced != nil {
			decided = append(decided, subjectRuntime+replaced.Name, subjectHosts+replaced.Name)
		}
	case *pb.GovernanceAction_UpgradeRuntime:
		return listDescriptorSubjects(kind.UpgradeRuntime)
	case *pb.GovernanceAction_SetHosts:
		return []string{subjectHosts + kind.SetHosts.Runtime}, listMemberships(kind.SetHosts.Hosts)
	case *pb.GovernanceAction_RetireRuntime:
		// An empty list of hosts means something else after the retirement.
		decided = []string{subjectRuntime + kind.RetireRuntime, subjectHosts + kind.RetireRuntime}
	case *pb.GovernanceAction_ReplaceAdmins:
		decided = []string{subjectRuntime + kind.ReplaceAdmins.GetRuntime()}
	case *pb.GovernanceAction_ConnectRuntimes:
		decided = []string{subjectRuntime + kind.ConnectRuntimes.GetRuntime(), subjectRuntime + kind.ConnectRuntimes.GetPeer()}
	case *pb.GovernanceAction_RemovePeer:
		decided = []string{subjectRuntime + kind.RemovePeer.GetRuntime()}
	case *pb.GovernanceAction_SetParameters:
		decided = []string{subjectParameters}
	case *pb.GovernanceAction_SetHaltHeight:
		decided = []string{subjectHalt}
	case *pb.GovernanceAction_SetProtocolVersion:
		decided = []string{subjectProtocol}
	}
	return decided, assumed
}

func listDescriptorSubjects(descriptor *pb.RuntimeDescriptor) (decided, assumed []string) {
	decided = []string{subjectRuntime + descriptor.Name}
	if len(descriptor.Hosts) > 0 {
		decided = append(decided, subjectHosts+descriptor.Name)
	}
	return decided, listMemberships(descriptor.Hosts)
}

func listMemberships(operators []string) (subjects []string) {
	for _, operator := range operators {
		subjects = append(subjects, subjectMembership+operator)
	}
	return subjects
}

// listAddedNodes returns the names of the nodes that an action registers.
func listAddedNodes(action *pb.GovernanceAction) (names []string) {
	if validator := action.GetAddValidator(); validator != nil {
		return []string{parseRegistration(validator).Name}
	}
	for _, node := range parseContribution(action.GetAdmitMember()).Nodes {
		names = append(names, parseRegistration(node).Name)
	}
	return names
}

// parseContribution verifies nothing, and ignores an error that makes applyAction fail anyway.
func parseContribution(signed *pb.Signed) *pb.Contribution {
	contribution := &pb.Contribution{}
	_ = proto.Unmarshal(signed.GetBody(), contribution)
	return contribution
}

// parseRegistration is parseContribution for a registration.
func parseRegistration(signed *pb.SignedRegistration) *pb.NodeRegistration {
	node := &pb.NodeRegistration{}
	_ = proto.Unmarshal(signed.GetBody(), node)
	return node
}

// CheckNotSuperseded returns ErrSuperseded if a subject of the proposal was decided after the registry
// had baseVersion. findDecision returns a row of protocol.TableDecisions, which may be nil.
func CheckNotSuperseded(proposal *pb.GovernanceProposal, baseVersion uint64, findDecision func(subject string) *pb.Decision) error {
	for _, action := range proposal.GetActions() {
		decided, assumed := listSubjects(action)
		for _, subject := range append(decided, assumed...) {
			if decision := findDecision(subject); decision.GetRegistryVersion() > baseVersion {
				return fmt.Errorf("%w: subject=%.160q changed at height=%d; write a new proposal", ErrSuperseded, subject, decision.Height)
			}
		}
	}
	return nil
}

func (t *transition) readDecision(subject string) *pb.Decision {
	decision := &pb.Decision{}
	t.readRow(protocol.TableDecisions.Key(subject), decision)
	return decision
}

// recordDecision supersedes the open proposals about subject. The caller has increased the registry version.
func (t *transition) recordDecision(subject string) {
	if !t.isProtocol1() {
		t.writeRow(protocol.TableDecisions.Key(subject), &pb.Decision{RegistryVersion: t.summary.RegistryVersion, Height: t.height})
	}
}

func (t *transition) recordDecisions(proposal *pb.GovernanceProposal) {
	for _, action := range proposal.GetActions() {
		decided, _ := listSubjects(action)
		for _, subject := range decided {
			t.recordDecision(subject)
		}
		// An admission does not depend on its nodes' names, which any member can register and release.
		for _, name := range listAddedNodes(action) {
			t.recordDecision(subjectNode + name)
		}
	}
}

// recordProtocol1Decisions dates all of protocol 1's decisions at the current block. Protocol 1 did not
// record when a proposal was opened, so any open one may be older than any decision.
func (t *transition) recordProtocol1Decisions() {
	statuses, err := protocol.DecodeTable[pb.ProposalStatus](protocol.TableProposals, t.listRows(protocol.TableProposals))
	t.recordFailure(err)
	t.advanceRegistryVersion()
	for _, status := range statuses {
		if status.EnactedHeight != 0 {
			t.recordDecisions(status.Proposal)
		}
	}
}
