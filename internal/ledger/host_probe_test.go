package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestStatementThatWasSignedBeforeAProbeIsNoAnswer(t *testing.T) {
	f := newHostedFixture(t, 3, 2)
	// The host loses its disk after it has signed this statement.
	delayedStatements := f.signProbeAnswers("compute-0")
	proposal := f.buildProposal(f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": ["operator-0", "operator-1"]}`))
	ballots := f.signBallots(proposal)
	deciding := ballots[len(ballots)-1]
	f.commitBlock(ballots...)
	f.commitBlock(delayedStatements...)
	f.requireInvalidBlock("waits until the hosts have answered", deciding)
	f.commitBlock(append(f.signProbeAnswers("compute-0"), deciding)...)
	require.Equal(t, f.Height, f.readProposal(proposal).EnactedHeight)
}

func (f *fixture) signKeyReplacement(node string) (replacement []byte, isReplaced func() bool) {
	keys := ledger.NodeKeys{Node: f.DeriveKey("replacement/" + node)}
	return f.signUpdate(node, keys), func() bool { return keys.MatchRegistration(f.readRegistry().Nodes[node].Registration) }
}

func TestKeyOfTheOnlyHolderIsReplacedOnlyIfItIsSilent(t *testing.T) {
	f := newHostedFixture(t, 3, 2)
	replacement, isReplaced := f.signKeyReplacement("compute-0")
	f.commitBlock(replacement)
	require.False(t, isReplaced(), "the other hosts may have lost their disks")
	f.commitBlock(f.signProbeAnswers("compute-0")...)
	f.requireInvalidBlock("waits until the hosts have answered", replacement)
	f.commitEmptyBlocks(20*time.Second, time.Second)
	require.ErrorContains(t, f.addToPool(f.Ledger.NewPool(), replacement), `only the old keys of nodes=["compute-0"]`)

	t.Log("the holder stops")
	f.runPastProbeTimeout()
	f.commitBlock(replacement)
	require.False(t, isReplaced())
	f.runPastProbeTimeout()
	f.commitBlock(replacement)
	require.True(t, isReplaced())
}

func TestHaltDuringAProbeMakesNoHostSilent(t *testing.T) {
	for name, primarySize := range map[string]uint32{"only holder": 2, "needed for the quorum": 3} {
		for _, haltDuration := range []time.Duration{10 * time.Second, 19 * time.Second, 25 * time.Second, 10 * time.Minute} {
			t.Run(name+"/"+haltDuration.String(), func(t *testing.T) {
				f := newHostedFixture(t, 3, primarySize)
				replacement, isReplaced := f.signKeyReplacement("compute-0")
				f.commitBlock(replacement)
				f.commitEmptyBlocks(20*time.Second, haltDuration)
				f.commitBlock(replacement)
				require.False(t, isReplaced(), "no block could include the host's answer")
				require.Equal(t, f.Height, f.ReadCommittees("kv").Probe.Height)

				t.Log("the host stays silent while slow blocks follow")
				f.commitEmptyBlocks(20*time.Second, 2*time.Second)
				f.commitBlock(replacement)
				require.True(t, isReplaced())
			})
		}
	}
}

func TestNewKeyInheritsNoAnswerToAProbe(t *testing.T) {
	f := newHostedFixture(t, 3, 2)
	f.enactProposal(f.parseAction(`"retire_runtime": "kv"`))
	ballots := f.signBallots(f.buildProposal(f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": ["operator-0"]}`)))
	f.commitBlock(ballots...)
	replacement, isReplaced := f.signKeyReplacement("compute-0")
	f.commitBlock(append(f.signProbeAnswers(f.ComputeNodes...), replacement)...)
	require.True(t, isReplaced())
	f.requireInvalidBlock("waits until the hosts have answered", ballots[len(ballots)-1])
}

func TestChangeThatMayCostTheSealedCommitteeItsQuorumWaitsForTheElection(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 12, PrimarySize: 2, BackupSize: 1})
	f.runToPhase(phaseRevealing)
	unchanged := f.forkChain(t)
	unchanged.runToPhase(phaseElected)
	elected := unchanged.ReadCommittees("kv").Next.Members
	hosts := slices.DeleteFunc(f.readRegistry().Runtimes["kv"].Hosts, func(operator string) bool {
		return operator == elected[0].Operator || operator == elected[1].Operator
	})
	ballots := f.signBallots(f.buildProposal(
		&pb.GovernanceAction{Kind: &pb.GovernanceAction_SetHosts{SetHosts: &pb.RuntimeHosts{Runtime: "kv", Hosts: hosts}}}))
	deciding := ballots[len(ballots)-1]
	f.commitBlock(ballots[:len(ballots)-1]...)
	f.requireInvalidBlock("election", deciding)
	require.NoError(t, f.addToPool(f.Ledger.NewPool(), deciding))
	f.runToPhase(phaseElected)
	f.requireInvalidBlock("in epoch=2, active_seat_count=1 would be below quorum=2", deciding)
}

func TestProtocol2RefusesAnObservedHeight(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 2})
	statement := &pb.NodeStatement{Node: "compute-0", Sequence: 1, Nonce: make([]byte, protocol.NonceSize), ObservedHeight: 1}
	signed := f.Chain.SignMessage(f.NodeKeys["compute-0"].Node, protocol.DomainStatement, statement)
	f.requireInvalidBlock("observed_height is unknown", protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}}))
}
