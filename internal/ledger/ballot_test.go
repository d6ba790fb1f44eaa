package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (f *fixture) signContribution(name, region string, key *protocol.PrivateKey, nodes ...*pb.SignedRegistration) *pb.Signed {
	operator := &pb.Operator{Name: name, Region: region, PublicKey: key.PublicBytes()}
	return f.Chain.SignMessage(key, protocol.DomainContribution, &pb.Contribution{Operator: operator, Nodes: nodes})
}

func (f *fixture) buildMemberUpdate(name, region string, key *protocol.PrivateKey) *pb.GovernanceAction {
	return &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpdateMember{UpdateMember: f.signContribution(name, region, key)}}
}

func TestProposalNeedsMoreThanTwoThirdsOfMembers(t *testing.T) {
	for operatorCount, requiredCount := range map[int]int{4: 3, 6: 5, 7: 5, 40: 27} {
		f := newFixture(t, ledgertest.Config{OperatorCount: operatorCount})
		proposal := f.buildProposal(f.parseAction(`"set_halt_height": 5000`))
		for _, operator := range f.Operators[:requiredCount] {
			require.Zero(t, f.ReadSummary().HaltHeight)
			f.commitBlock(f.SignBallot(operator, proposal))
		}
		require.EqualValues(t, 5000, f.ReadSummary().HaltHeight)
		require.Equal(t, f.Height, f.readProposal(proposal).EnactedHeight)
		f.requireInvalidBlock("was enacted", f.SignBallot(f.Operators[requiredCount], proposal))
	}
}

func TestInvalidBallotsAreRejected(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	proposal := f.buildProposal(f.parseAction(`"set_halt_height": 5000`))
	ballot := f.SignBallot("operator-0", proposal)
	f.requireInvalidBlock("invalid signature", flipLastBit(ballot))
	f.requireInvalidBlock("already approved", ballot, ballot)
	f.requireInvalidBlock("invalid signature", ledgertest.NewNetwork(ledgertest.Config{ChainID: "other"}).SignBallot("operator-0", proposal))
	f.requireInvalidBlock("action_count=0", f.SignBallot("operator-0", f.buildProposal()))
	f.requireInvalidBlock("action_count=0", f.SignBallot("operator-0", nil))
	f.OperatorKeys["outsider"] = f.DeriveKey("outsider")
	f.requireInvalidBlock(`operator="outsider" is not registered`, f.SignBallot("outsider", proposal))
	f.BlockInterval = 2 * time.Hour
	f.requireInvalidBlock("proposal expired", ballot)
}

func TestApprovalOfReplacedKeyOrRemovedMemberDoesNotCount(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	proposal := f.buildProposal(f.parseAction(`"set_halt_height": 5000`))
	f.commitBlock(f.SignBallot("operator-3", proposal), f.SignBallot("operator-4", proposal), f.SignBallot("operator-5", proposal))
	f.enactProposal(f.parseAction(`"remove_member": "operator-5"`), f.buildMemberUpdate("operator-4", "region-9", f.DeriveKey("new")))
	f.requireInvalidBlock("invalid signature", f.SignBallot("operator-4", proposal))

	f.commitBlock(f.SignBallot("operator-0", proposal), f.SignBallot("operator-1", proposal))
	require.Len(t, f.readProposal(proposal).Approvals, 3)
	require.Zero(t, f.ReadSummary().HaltHeight)
	f.OperatorKeys["operator-4"] = f.DeriveKey("new")
	f.commitBlock(f.SignBallot("operator-4", proposal))
	require.EqualValues(t, 5000, f.ReadSummary().HaltHeight)
}

func TestMemberDecidesAloneOnlyAboutItsKeyAndComputeNodes(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	oldKey, newKey := f.OperatorKeys["operator-0"], f.DeriveKey("new")
	isEnactedAlone := func(actions ...*pb.GovernanceAction) bool {
		proposal := f.buildProposal(actions...)
		f.commitBlock(f.SignBallot("operator-0", proposal))
		return f.readProposal(proposal).EnactedHeight > 0
	}
	require.False(t, isEnactedAlone(f.parseAction(`"remove_node": "compute-1"`)))
	require.False(t, isEnactedAlone(f.parseAction(`"reinstate_node": "compute-0"`)))
	require.False(t, isEnactedAlone(f.parseAction(`"remove_node": "compute-0"`), f.parseAction(`"set_halt_height": 5000`)))
	require.False(t, isEnactedAlone(f.buildMemberUpdate("operator-1", "region-1", newKey)))
	require.False(t, isEnactedAlone(f.buildMemberUpdate("operator-0", "region-9", newKey)))
	require.True(t, isEnactedAlone(f.parseAction(`"remove_node": "compute-0"`)))
	require.True(t, isEnactedAlone(f.buildMemberUpdate("operator-0", "region-0", newKey)))

	f.requireInvalidBlock("invalid signature", f.signUpdate("validator-0", f.NodeKeys["validator-0"]))
	f.OperatorKeys["operator-0"] = newKey
	f.requireInvalidBlock("is or was a key", f.SignBallot("operator-0", f.buildProposal(f.buildMemberUpdate("operator-0", "region-0", oldKey))))
}

func TestDecidingBallotIsRefusedWhileActionsAreInvalid(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3, ValidatorCount: 6})
	ballots := f.signBallots(f.buildProposal(f.parseAction(`"set_halt_height": 5000`), f.parseAction(`"remove_node": "validator-0"`)))
	f.commitBlock(ballots[:4]...)
	f.enactProposal(f.parseAction(`"remove_node": "validator-1"`))

	f.requireInvalidBlock("only 4 of 6 validators", ballots[4])
	f.proposeBlock(ballots[4])
	require.Zero(t, f.ReadSummary().HaltHeight, "no action of a refused proposal may apply")
	f.advanceEpoch()
	f.commitBlock(ballots[4])
	f.advanceEpoch()
	require.Equal(t, f.Validators[2:], f.ReadSummary().Validators)
}

func TestOpenProposalsAreBoundedAndExpire(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	signOpeningBallot := func(operator string) []byte {
		return f.SignBallot(operator, f.buildProposal(f.parseAction(`"set_halt_height": 0`)))
	}
	for range protocol.MaxOpenProposals {
		f.commitBlock(signOpeningBallot("operator-0"))
	}
	f.requireInvalidBlock("max_open_proposals", signOpeningBallot("operator-0"))
	f.commitBlock(signOpeningBallot("operator-1"))
	f.Time = f.Time.Add(2 * time.Hour)
	f.commitBlock(signOpeningBallot("operator-0"))
	require.Len(t, f.listRows(protocol.TableProposals.Range()), 2)
}

func TestRequiredApprovalsAreTheLeastAboveTwoThirds(t *testing.T) {
	for operatorCount := 1; operatorCount <= protocol.MaxOperators; operatorCount++ {
		requiredCount := ledger.ComputeRequiredApprovals(operatorCount)
		require.Greater(t, 3*requiredCount, 2*operatorCount)
		require.LessOrEqual(t, 3*(requiredCount-1), 2*operatorCount)
	}
}
