package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// openProposal casts all ballots but the deciding one, which it returns.
func (f *fixture) openProposal(actions ...*pb.GovernanceAction) (decidingBallot []byte) {
	ballots := f.signBallots(f.buildProposal(actions...))
	f.commitBlock(ballots[:len(ballots)-1]...)
	return ballots[len(ballots)-1]
}

func (f *fixture) signNewComputeNode(name, operator string, runtimes ...string) []byte {
	f.NodeKeys[name] = ledger.NodeKeys{Node: f.DeriveKey(name + f.Time.String())}
	node := &pb.NodeRegistration{Name: name, Operator: operator, Address: "127.0.0.1:0", Runtimes: runtimes}
	return f.SignRegistration(node, f.NodeKeys[name])
}

func (f *fixture) signOwnRemoval(operator, node string) []byte {
	return f.SignBallot(operator, f.buildProposal(f.parseAction(`"remove_node": %q`, node)))
}

func (f *fixture) buildAdmission(member string, validators ...string) *pb.GovernanceAction {
	f.OperatorKeys[member] = f.DeriveKey(member + f.Time.String())
	var nodes []*pb.SignedRegistration
	for _, name := range validators {
		nodes = append(nodes, f.signNewValidator(name, member))
	}
	contribution := f.signContribution(member, "region-0", f.OperatorKeys[member], nodes...)
	return &pb.GovernanceAction{Kind: &pb.GovernanceAction_AdmitMember{AdmitMember: contribution}}
}

func TestLaterDecisionSupersedesOnlyProposalsAboutItsSubject(t *testing.T) {
	for _, version := range []uint32{1, 2} {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: version})
		resizing := f.openProposal(f.buildRuntimeUpgrade(4))
		unrelated := f.openProposal(f.parseAction(`"suspend_node": "compute-5"`))
		f.enactProposal(f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.Code = &pb.RuntimeDescriptor_Builtin{Builtin: "later"} }))
		if version == 1 {
			f.upgradeProtocol()
		}
		f.requireInvalidBlock(`superseded: subject="runtime/kv"`, resizing)
		f.commitBlock(unrelated)
		f.enactProposal(f.buildRuntimeUpgrade(4))
	}
}

func TestNewMemberInheritsNothingFromARemovedOneOfTheSameName(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	hosting := f.openProposal(f.buildRuntimeCreation("new", f.Operators...))
	f.enactProposal(f.parseAction(`"remove_member": "operator-5"`))
	f.enactProposal(f.buildAdmission("operator-5"))
	f.requireInvalidBlock(`subject="membership/operator-5"`, hosting)
}

func TestReinstatementDoesNotCoverALaterConviction(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	reinstatement := f.openProposal(f.parseAction(`"reinstate_node": %q`, f.getCommittee().Members[1].Node))
	f.commitBlock(f.SignEvidence(f.getCommittee(), f.finalizeRound(), 1))
	f.requireInvalidBlock("superseded", reinstatement)
}

func TestMemberAloneCannotSupersedeAProposalAboutIt(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	suspension := f.openProposal(f.parseAction(`"suspend_node": "compute-5"`))
	removal := f.openProposal(f.parseAction(`"remove_member": "operator-5"`))
	f.commitBlock(f.signOwnRemoval("operator-5", "compute-5"))

	otherOwner := f.forkChain(t)
	otherOwner.commitBlock(f.signNewComputeNode("compute-5", "operator-1"))
	otherOwner.requireInvalidBlock("superseded", suspension)

	f.commitBlock(f.signNewComputeNode("compute-5", "operator-5"))
	f.commitBlock(f.SignBallot("operator-5", f.buildProposal(f.buildMemberUpdate("operator-5", "region-1", f.DeriveKey("next")))))
	require.Equal(t, f.DeriveKey("next").PublicBytes(), f.readRegistry().Operators["operator-5"].PublicKey)
	f.commitBlock(suspension, removal)
	require.NotContains(t, f.readRegistry().Operators, "operator-5")
}

func TestMemberCannotBlockAnAdmissionByTakingANodeName(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	admission := f.buildAdmission("new", "v")
	requireAdmitted := func(f *fixture) { require.Equal(t, "new", f.readRegistry().Nodes["v"].Registration.Operator) }

	late := f.forkChain(t)
	decidingBallot := late.openProposal(admission)
	late.commitBlock(late.signNewComputeNode("v", "operator-5"), decidingBallot)
	requireAdmitted(late)

	// A node that the voters could see is removed only by an explicit action.
	f.commitBlock(f.signNewComputeNode("v", "operator-5"))
	f.requireInvalidBlock("duplicate name", f.SignBallot("operator-0", f.buildProposal(admission)))
	decidingBallot = f.openProposal(f.parseAction(`"remove_node": "v"`), admission)
	f.commitBlock(f.signOwnRemoval("operator-5", "v"), decidingBallot)
	requireAdmitted(f)
}

func TestLastCopyOfAStateIsKeptUntilAnotherHostHasIt(t *testing.T) {
	f := newGenesisFixture(t, ledgertest.Config{ComputeNodeCount: 2, PrimarySize: 2, BackupSize: 2})
	f.declareReady(f.ComputeNodes...)
	f.advanceEpoch()
	f.finalizeRound()
	f.commitBlock(f.signNewComputeNode("a", "operator-2", "kv"), f.signNewComputeNode("b", "operator-3", "kv"))
	f.advanceEpoch()
	move := f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": ["operator-2", "operator-3"]}`)
	f.requireInvalidBlock("ready_operator_count=0", f.SignBallot("operator-0", f.buildProposal(move)))
	for range 5 {
		f.advanceEpoch()
	}
	f.requireInvalidBlock("known to hold its last round", f.SignBallot("operator-0", f.buildProposal(move)))
	f.declareReady("a", "b")
	f.ComputeNodes = []string{"a", "b"}
	f.enactProposal(move)
}
