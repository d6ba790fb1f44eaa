package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (f *fixture) signNewValidator(name, operator string) *pb.SignedRegistration {
	f.NodeKeys[name] = f.DeriveValidatorKeys(name)
	registration := &pb.NodeRegistration{Name: name, Operator: operator, Address: "127.0.0.1:0", Validator: &pb.ValidatorKeys{ConsensusAddress: "127.0.0.1:0"}}
	return ledger.SignRegistration(f.Chain, registration, f.OperatorKeys[operator], f.NodeKeys[name])
}

func (f *fixture) buildValidatorAddition(name, operator string) *pb.GovernanceAction {
	return &pb.GovernanceAction{Kind: &pb.GovernanceAction_AddValidator{AddValidator: f.signNewValidator(name, operator)}}
}

func (f *fixture) buildRuntimeCreation(name string, hosts ...string) *pb.GovernanceAction {
	descriptor := proto.CloneOf(f.Genesis.Runtimes[0])
	descriptor.Name, descriptor.Hosts = name, hosts
	return &pb.GovernanceAction{Kind: &pb.GovernanceAction_CreateRuntime{CreateRuntime: descriptor}}
}

func (f *fixture) buildRuntimeUpgrade(primarySize uint32) *pb.GovernanceAction {
	descriptor := proto.CloneOf(f.Genesis.Runtimes[0])
	descriptor.PrimarySize, descriptor.Hosts = primarySize, nil
	return &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpgradeRuntime{UpgradeRuntime: descriptor}}
}

func TestInvalidOrStoppingProposalIsRefusedAndChainContinues(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3, ComputeNodeCount: 8})
	var suspensions []*pb.GovernanceAction
	for _, node := range listMemberNodes(f.getCommittee())[:3] {
		suspensions = append(suspensions, f.parseAction(`"suspend_node": %q`, node))
	}
	forged := f.buildValidatorAddition("forged", "operator-4")
	forged.GetAddValidator().ConsensusSignature[0] ^= 1
	const parameters = `"set_parameters": {"epoch_duration_ms": %d, "min_blocks_before_seal": %d, "activation_delay_blocks": 1}`

	for expectedCause, actions := range map[string][]*pb.GovernanceAction{
		"validator_count=3":         {f.parseAction(`"remove_member": "operator-0"`)},
		"is outside [4, 1024]":      {f.parseAction(`"suspend_node": "validator-0"`)},
		"holds 2 of 5 validators":   {f.buildValidatorAddition("a", "operator-0")},
		"only 4 of 6 validators":    {f.buildValidatorAddition("a", "operator-4"), f.buildValidatorAddition("b", "operator-5")},
		"invalid signature":         {forged},
		"active_seat_count=2":       suspensions,
		"eligible_operator_count=2": {f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": ["operator-0", "operator-1"]}`)},
		"would be below quorum=9":   {f.buildRuntimeUpgrade(9)},
		"primary_size=0":            {f.buildRuntimeUpgrade(0)},
		"host_count=1":              {f.buildRuntimeCreation("new", "operator-0")},
		`name="nobody" is not`:      {f.buildRuntimeCreation("new", "nobody")},
		`duplicate name="kv"`:       {f.buildRuntimeCreation("kv", f.Operators...)},
		"epoch_duration_ms=5":       {f.parseAction(parameters, 5, 1)},
		"min_blocks_before_seal=0":  {f.parseAction(parameters, 5000, 0)},
		"halt_height=1 is not":      {f.parseAction(`"set_halt_height": 1`)},
		"no valid signature":        {f.parseAction(`"admit_member": {}`)},
		"is not registered":         {f.parseAction(`"reinstate_node": %q`, strings.Repeat("x", 2*protocol.MaxKeyBytes))},
		"action has no kind":        {f.parseAction(``)},
	} {
		ballot := f.SignBallot("operator-1", f.buildProposal(actions...))
		f.requireInvalidBlock(expectedCause, ballot)
		_, err := f.Ledger.NewPool().Add(f.State, ballot)
		require.ErrorContains(t, err, expectedCause)
	}
	f.finalizeRound()
}

func TestAdmittedValidatorIsRegisteredAtOnceAndGetsPowerAtActivation(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	f.OperatorKeys["new"] = f.DeriveKey("new")
	contribution, version := f.signContribution("new", "region-0", f.OperatorKeys["new"], f.signNewValidator("v", "new")), f.ReadSummary().RegistryVersion
	f.enactProposal(&pb.GovernanceAction{Kind: &pb.GovernanceAction_AdmitMember{AdmitMember: contribution}})
	require.Len(t, f.readRegistry().ListValidators(), 5)
	require.Equal(t, f.Validators, f.ReadSummary().Validators)
	require.Greater(t, f.ReadSummary().RegistryVersion, version)

	f.commitBlock(f.signNonce("v", f.NodeKeys["v"].Consensus))
	require.Equal(t, []ledger.ValidatorUpdate{{ConsensusKey: f.NodeKeys["v"].Consensus.Public(), Power: 1}}, f.runToActivation().ValidatorUpdates)
	require.Contains(t, f.ReadSummary().Validators, "v")
	f.Validators = []string{"v", "validator-0"}
	require.Empty(t, f.runToActivation().ValidatorUpdates, "the new validator completes the beacon's threshold")
}

func TestRemovedMemberLosesEverything(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ValidatorCount: 5, ComputeNodeCount: 5})
	update := f.signUpdate("validator-4", f.NodeKeys["validator-4"])
	f.enactProposal(f.parseAction(`"remove_member": "operator-4"`))

	registry := f.readRegistry()
	require.NotContains(t, registry.Operators, "operator-4")
	require.NotContains(t, registry.Nodes, "compute-4")
	require.Equal(t, f.Operators[:4], registry.Runtimes["kv"].Hosts)
	require.EqualValues(t, 1<<slices.Index(listMemberNodes(f.getCommittee()), "compute-4"), f.getCommittee().RevokedSeats)
	f.requireInvalidBlock("is not registered", f.SignStatement("compute-4", 1))
	f.requireInvalidBlock("is removed from the next epoch on", update)
	f.requireInvalidBlock("is not registered", f.SignBallot("operator-4", f.buildProposal(f.parseAction(`"set_halt_height": 0`))))
	f.requireInvalidBlock("is removed from the next epoch on", f.SignBallot("operator-0", f.buildProposal(f.parseAction(`"reinstate_node": "validator-4"`))))

	require.Equal(t, []ledger.ValidatorUpdate{{ConsensusKey: f.NodeKeys["validator-4"].Consensus.Public()}}, f.runToActivation().ValidatorUpdates)
	require.NotContains(t, f.readRegistry().Nodes, "validator-4")
	require.ElementsMatch(t, f.ComputeNodes[:4], listMemberNodes(f.getCommittee()))
}

func TestSuspendedNodeLosesItsSeatUntilAnElectionAfterReinstatement(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 5})
	committee := f.getCommittee()
	node, header := committee.Members[1].Node, f.BuildHeader("kv", committee, nil, f.Time, "round")
	f.enactProposal(f.parseAction(`"suspend_node": %q`, node))
	f.requireInvalidBlock("revoked", f.SignCommitment(committee, header))
	f.commitBlock(f.SignCommitment(committee, header, 0, 2, 3), f.signUpdate(node, f.NodeKeys[node]))
	require.True(t, f.readRegistry().Nodes[node].Suspended, "a registration must not end a suspension")
	f.advanceEpoch()
	require.NotContains(t, listMemberNodes(f.getCommittee()), node)

	f.enactProposal(f.parseAction(`"reinstate_node": %q`, node))
	f.advanceEpoch()
	require.Contains(t, listMemberNodes(f.getCommittee()), node)
}

func TestSuspendedValidatorLosesAndRegainsItsPower(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3, ValidatorCount: 5})
	key := f.NodeKeys["validator-2"].Consensus.Public()
	f.enactProposal(f.parseAction(`"suspend_node": "validator-2"`))
	require.Equal(t, []ledger.ValidatorUpdate{{ConsensusKey: key}}, f.runToActivation().ValidatorUpdates)
	f.commitBlock(f.signUpdate("validator-2", f.NodeKeys["validator-2"]))
	require.Empty(t, f.runToActivation().ValidatorUpdates)
	f.enactProposal(f.parseAction(`"reinstate_node": "validator-2"`))
	require.Empty(t, f.runToActivation().ValidatorUpdates)
	f.commitBlock(f.signNonce("validator-2", f.NodeKeys["validator-2"].Consensus))
	require.Equal(t, []ledger.ValidatorUpdate{{ConsensusKey: key, Power: 1}}, f.runToActivation().ValidatorUpdates)
}

func TestCreatedRuntimeIsElectedOnceNodesOfferIt(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	f.enactProposal(f.buildRuntimeCreation("new", f.Operators[:4]...))
	f.advanceEpoch()
	require.Empty(t, f.ReadCommittees("new").Current.Members)

	for _, node := range f.ComputeNodes {
		registration := f.readRegistry().Nodes[node].Registration
		registration.Sequence, registration.Runtimes = 2, []string{"kv", "new"}
		f.commitBlock(f.SignRegistration(registration, f.NodeKeys[node]))
	}
	require.Zero(t, f.getCommittee().RevokedSeats)
	f.declareReady(f.ComputeNodes...)
	f.advanceEpoch()
	committee := f.ReadCommittees("new").Current
	require.ElementsMatch(t, f.ComputeNodes[:4], listMemberNodes(committee))
	f.commitBlock(f.buildChain("new", committee, 1, "round")...)
}

func TestUpgradeAfterTheSealWaitsForTheFollowingEpoch(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	oldHash := f.getCommittee().DescriptorHash
	f.runToPhase(phaseRevealing)
	f.enactProposal(f.buildRuntimeUpgrade(4))
	f.advanceEpoch()
	require.Equal(t, oldHash, f.getCommittee().DescriptorHash)
	f.finalizeRound()

	f.advanceEpoch()
	descriptor := &pb.RuntimeDescriptor{}
	require.True(t, f.ReadRow(protocol.TableDescriptors.Key(protocol.Hash(f.getCommittee().DescriptorHash).String()), descriptor))
	require.Equal(t, f.Operators, descriptor.Hosts)
	require.EqualValues(t, 4, f.getCommittee().Quorum)
	require.EqualValues(t, 2, f.finalizeRound().Input.Round)
}

func TestRetiredRuntimeFinalizesNothingAndKeepsItsHostsAndName(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	tip := f.finalizeRound()
	f.runToPhase(phaseRevealing)
	f.enactProposal(f.parseAction(`"retire_runtime": "kv"`))
	for range 3 {
		f.requireInvalidBlock("was retired at height", f.buildChain("kv", f.getCommittee(), 1, "round")...)
		f.advanceEpoch()
	}
	require.True(t, proto.Equal(tip, f.ReadTip("kv")))
	require.True(t, f.readRegistry().Runtimes["kv"].Retired)
	require.Len(t, f.readRegistry().ListHosts("kv"), 6)
	require.Equal(t, 5, protocol.FindActiveMembers(f.ReadCommittees("kv"), f.getCommittee()).Len(), "seats still attest reads")
	f.requireInvalidBlock("is retired", f.SignBallot("operator-0", f.buildProposal(f.buildRuntimeUpgrade(3))))

	f.enactProposal(f.parseAction(`"set_hosts": {"runtime": "kv"}`))
	require.NotContains(t, f.readRegistry().Runtimes, "kv")
	f.commitBlock(f.signUpdate("compute-0", f.NodeKeys["compute-0"]))
	f.requireInvalidBlock("retired runtime", f.SignBallot("operator-0", f.buildProposal(f.buildRuntimeCreation("kv", f.Operators...))))
}

func TestParametersApplyToTheRunningEpoch(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	startTime := f.Time
	f.enactProposal(f.parseAction(`"set_parameters": {"epoch_duration_ms": 60000, "seal_lead_ms": 9000, "min_blocks_before_seal": 1, "activation_delay_blocks": 1}`))
	f.advanceEpoch()
	require.Equal(t, time.Minute, f.Time.Sub(startTime))
}
