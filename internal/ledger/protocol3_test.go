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

// newHostedFixture returns a runtime with one round, whose three hosts have all stated that they hold it.
func newHostedFixture(t *testing.T, protocolVersion, primarySize uint32) *fixture {
	f := newFixture(t, ledgertest.Config{
		ProtocolVersion: protocolVersion, ComputeNodeCount: 3, PrimarySize: primarySize, BackupSize: 1,
		Parameters: &pb.Parameters{EpochDurationMs: 600_000, SealLeadMs: 5_000, MinBlocksBeforeSeal: 2, ActivationDelayBlocks: 2},
	})
	f.finalizeRound()
	f.declareReady(f.ComputeNodes...)
	return f
}

func (f *fixture) runPastProbeTimeout() { f.commitEmptyBlocks(time.Minute, time.Second) }

func (f *fixture) commitEmptyBlocks(duration, interval time.Duration) {
	for endTime := f.Time.Add(duration); f.Time.Before(endTime); {
		f.Time = f.Time.Add(interval)
		f.commitBlock()
	}
}

func (f *fixture) addToPool(pool *ledger.Pool, transaction []byte) error {
	_, err := pool.Add(f.State, transaction)
	return err
}

func TestHostIsRemovedOnlyAfterAnotherHasConfirmedItsCopy(t *testing.T) {
	f := newHostedFixture(t, 3, 2)
	proposal := f.buildProposal(f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": ["operator-0", "operator-1"]}`))
	ballots := f.signBallots(proposal)
	deciding, pool := ballots[len(ballots)-1], f.Ledger.NewPool()
	f.commitBlock(ballots...)
	require.Zero(t, f.readProposal(proposal).EnactedHeight, "statements from before the vote prove no copy")
	require.EqualValues(t, 1, f.ReadCommittees("kv").Probe.Round)
	require.NoError(t, f.addToPool(pool, deciding))

	t.Log("only the removed host and one with an empty disk answer")
	f.commitBlock(append(f.signProbeAnswers("compute-2"), f.SignStatement("compute-1", 2))...)
	f.requireInvalidBlock("could", deciding)
	f.commitBlock(f.SignStatement("compute-1", 3, "kv"))

	t.Log("an answer from before an outage")
	f.Time = f.Time.Add(time.Hour / 2)
	f.commitBlock(deciding)
	require.Zero(t, f.readProposal(proposal).EnactedHeight)
	f.requireInvalidBlock("waits until the hosts have answered", deciding)
	f.runPastProbeTimeout()
	f.requireInvalidBlock("no remaining host has confirmed", deciding)
	require.ErrorContains(t, f.addToPool(pool, deciding), "no remaining host has confirmed")

	t.Log("a remaining host returns")
	f.commitBlock(append(f.signProbeAnswers("compute-0"), deciding)...)
	require.Zero(t, f.readProposal(proposal).EnactedHeight)
	f.commitBlock(append(f.signProbeAnswers("compute-0"), deciding)...)
	require.Equal(t, f.Height, f.readProposal(proposal).EnactedHeight)
}

func TestMemberAloneRemovesItsCopyOnlyAfterAnotherIsConfirmed(t *testing.T) {
	start := newHostedFixture(t, 3, 2)
	registration := start.readRegistry().Nodes["compute-2"].Registration
	registration.Sequence, registration.Runtimes = 2, nil
	for _, removal := range [][]byte{
		start.SignRegistration(registration, start.NodeKeys["compute-2"]),
		start.SignBallot("operator-2", start.buildProposal(start.parseAction(`"remove_node": "compute-2"`))),
	} {
		f := start.forkChain(t)
		listRuntimes := func() []string { return f.readRegistry().Nodes["compute-2"].GetRegistration().GetRuntimes() }
		f.commitBlock(removal)
		require.NotEmpty(t, listRuntimes())
		f.commitBlock(append(f.signProbeAnswers("compute-0"), removal)...)
		require.Empty(t, listRuntimes())
	}
}

func TestKeyOfAHostThatTheQuorumNeedsIsReplacedOnlyIfItIsSilent(t *testing.T) {
	f := newHostedFixture(t, 3, 3)
	keys := ledger.NodeKeys{Node: f.DeriveKey("replacement")}
	replacement := f.signUpdate("compute-1", keys)
	isReplaced := func() bool { return keys.MatchRegistration(f.readRegistry().Nodes["compute-1"].Registration) }
	f.commitBlock(replacement)
	f.commitBlock(f.signProbeAnswers(f.ComputeNodes...)...)
	f.requireInvalidBlock(`below quorum=3 while nodes=["compute-1"] run`, replacement)

	f.runPastProbeTimeout()
	f.commitBlock(replacement)
	f.commitBlock(f.signProbeAnswers("compute-0", "compute-2")...)
	f.requireInvalidBlock("waits until the hosts have answered", replacement)
	require.False(t, isReplaced())
	f.runPastProbeTimeout()
	f.commitBlock(replacement)
	require.True(t, isReplaced())
}

func TestProbeConfirmsNoRoundThatWasFinalizedAfterItOpened(t *testing.T) {
	f := newHostedFixture(t, 3, 2)
	committee := f.getCommittee()
	trailing := committee.Members[2]
	proposal := f.buildProposal(
		f.parseAction(`"retire_runtime": "kv"`),
		f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": [%q]}`, trailing.Operator),
	)
	ballots := f.signBallots(proposal)
	deciding := ballots[len(ballots)-1]
	f.commitBlock(ballots...)

	t.Log("the two removed hosts finalize round 2, and the remaining one confirms round 1")
	f.finalizeRound()
	f.commitBlock(f.signProbeAnswers(trailing.Node)...)
	f.requireInvalidBlock("waits until the hosts have answered", deciding)

	f.runPastProbeTimeout()
	f.commitBlock(deciding)
	require.Zero(t, f.readProposal(proposal).EnactedHeight)
	require.EqualValues(t, 2, f.ReadCommittees("kv").Probe.Round)
	f.commitBlock(append(f.signProbeAnswers(trailing.Node), deciding)...)
	require.Equal(t, f.Height, f.readProposal(proposal).EnactedHeight)
}

func TestSignatureOnALaterRoundCompletesAnAnswer(t *testing.T) {
	f := newHostedFixture(t, 3, 2)
	members := f.getCommittee().Members
	proposal := f.buildProposal(f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": [%q, %q]}`, members[0].Operator, members[2].Operator))
	ballots := f.signBallots(proposal)
	f.commitBlock(ballots...)
	f.finalizeRound()
	f.commitBlock(append(f.signProbeAnswers(members[0].Node), ballots[len(ballots)-1])...)
	require.Equal(t, f.Height, f.readProposal(proposal).EnactedHeight)
}

// signProtocol2Statement returns the statement of a binary that knows no probes.
func (f *fixture) signProtocol2Statement(node string) []byte {
	status := &pb.NodeStatus{}
	require.True(f.t, f.ReadRow(protocol.TableStatuses.Key(node), status))
	status.Statement.Sequence++
	status.Statement.Versions.ProtocolVersion = 2
	signed := f.Chain.SignMessage(f.NodeKeys[node].Node, protocol.DomainStatement, status.Statement)
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}})
}

func TestHostThatKnowsNoProbesIsNeitherConfirmedNorLost(t *testing.T) {
	t.Run("its statement confirms no round", func(t *testing.T) {
		f := newHostedFixture(t, 3, 2)
		ballots := f.signBallots(f.buildProposal(f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": ["operator-0", "operator-1"]}`)))
		f.commitBlock(ballots...)
		f.commitBlock(f.signProtocol2Statement("compute-0"))
		f.requireInvalidBlock("waits until the hosts have answered", ballots[len(ballots)-1])
	})
	t.Run("its silence shows no loss", func(t *testing.T) {
		f := newHostedFixture(t, 3, 3)
		f.commitBlock(f.signProtocol2Statement("compute-1"))
		f.requireInvalidBlock("answers no probes", f.signUpdate("compute-1", ledger.NodeKeys{Node: f.DeriveKey("replacement")}))
	})
}

func TestPoolDropsAChangeOnceItIsRefused(t *testing.T) {
	f := newHostedFixture(t, 3, 3)
	replacement, pool := f.signUpdate("compute-1", ledger.NodeKeys{Node: f.DeriveKey("replacement")}), f.Ledger.NewPool()
	require.NoError(t, f.addToPool(pool, replacement))
	f.commitBlock(replacement)
	require.NoError(t, pool.Prune(f.State))
	require.Len(t, pool.List(), 1, "it waits for the answers")

	f.commitBlock(f.signProbeAnswers(f.ComputeNodes...)...)
	require.NoError(t, pool.Prune(f.State))
	require.ErrorContains(t, f.addToPool(pool, replacement), "below quorum")
	require.Empty(t, pool.List(), "it would apply during the node's next restart")
}

func TestRepeatedVoteEnactsAProposalThatARemovalHasGivenAMajority(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	proposal := f.buildProposal(f.parseAction(`"suspend_node": "compute-0"`))
	ballots := f.signBallots(proposal)
	f.commitBlock(ballots[:4]...)
	f.requireInvalidBlock("has already approved", ballots[0])
	f.enactProposal(f.parseAction(`"remove_member": "operator-5"`))
	f.advanceEpoch()
	f.commitBlock(ballots[0])
	require.NotZero(t, f.readProposal(proposal).EnactedHeight)
	require.Len(t, f.readProposal(proposal).Approvals, 4)
}

func TestUpgradeCannotNameOtherAdmins(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	upgrade := f.buildUpgrade(func(descriptor *pb.RuntimeDescriptor) {
		descriptor.Admins = [][]byte{f.DeriveKey("other").PublicBytes()}
	})
	f.requireInvalidBlock("cannot change the admins", f.SignBallot("operator-0", f.buildProposal(upgrade)))
}

func TestRuntimeRetiredUnderProtocol1GetsHostsAgain(t *testing.T) {
	f := newHostedFixture(t, 1, 2)
	tip := f.ReadTip("kv")
	f.enactProposal(f.parseAction(`"retire_runtime": "kv"`))
	f.upgradeProtocol()
	f.enactProposal(f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": ["operator-0", "operator-1"]}`))
	registry := f.readRegistry()
	require.True(t, registry.Runtimes["kv"].Retired)
	require.True(t, registry.IsHost(registry.Nodes["compute-0"], "kv"))
	require.False(t, registry.IsHost(registry.Nodes["compute-2"], "kv"))
	f.advanceEpoch()
	f.requireInvalidBlock("retired", f.buildChain("kv", f.getCommittee(), 1, "late")...)
	require.Equal(t, protocol.Marshal(tip), protocol.Marshal(f.ReadTip("kv")))
}

func TestProtocol2KeepsItsVerdicts(t *testing.T) {
	f := newHostedFixture(t, 2, 2)
	f.enactProposal(f.buildUpgrade(func(descriptor *pb.RuntimeDescriptor) { descriptor.Admins = nil }))
	f.enactProposal(f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": ["operator-0", "operator-1"]}`))
	require.Nil(t, f.ReadCommittees("kv").Probe)
	f.requireInvalidBlock("below quorum", f.signUpdate("compute-1", ledger.NodeKeys{Node: f.DeriveKey("replacement")}))
}

func TestSupersededProposalsDoNotCountAsOpen(t *testing.T) {
	for protocolVersion, expectedBatchCount := range map[uint32]int{2: 1, 3: 4} {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: protocolVersion})
		action := f.parseAction(`"set_halt_height": "0"`)
		var firstBallot []byte
		for range expectedBatchCount {
			for range protocol.MaxOpenProposals {
				ballot := f.SignBallot("operator-5", f.buildProposal(action))
				f.commitBlock(ballot)
				if firstBallot == nil {
					firstBallot = ballot
				}
			}
			f.enactProposal(action)
			f.advanceEpoch()
		}
		f.requireInvalidBlock("has reached max_", f.SignBallot("operator-5", f.buildProposal(action)))
		f.requireInvalidBlock("has already approved", firstBallot)
		f.Time = f.Time.Add(2 * time.Hour)
		f.commitBlock(f.SignBallot("operator-5", f.buildProposal(action)))
	}
}
