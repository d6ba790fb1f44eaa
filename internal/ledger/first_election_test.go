package ledger_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func useDefaultReadyWait(descriptor *pb.RuntimeDescriptor) {
	descriptor.MinReadyHosts = 0
	descriptor.ReadyWaitMs = 0
}

func TestFirstHostsOfANewRuntimeDoNotGetItsCommittee(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 25, PrimarySize: 7, BackupSize: 5})
	creation := f.buildRuntimeCreation("new", f.Operators...)
	creation.GetCreateRuntime().MinReadyHosts = 6
	f.requireInvalidBlock("min_ready_hosts=6 is below", f.SignBallot("operator-0", f.buildProposal(creation)))
	useDefaultReadyWait(creation.GetCreateRuntime())
	f.enactProposal(creation)
	electWithHosts := func(f *fixture, operators []string) []*pb.Member {
		for _, operator := range operators {
			f.commitBlock(f.signNewComputeNode("new-"+operator, operator, "new"))
			f.declareReady("new-" + operator)
		}
		f.advanceEpoch()
		return f.ReadCommittees("new").Current.Members
	}
	require.Empty(t, electWithHosts(f, f.Operators[:7]))

	withinADay := f.forkChain(t)
	require.Empty(t, electWithHosts(withinADay, f.Operators[7:24]))
	require.Len(t, electWithHosts(withinADay, f.Operators[24:]), 12)

	f.Time = f.Time.Add(24 * time.Hour)
	require.Empty(t, electWithHosts(f, f.Operators[7:19]))
	require.Len(t, electWithHosts(f, f.Operators[19:20]), 12)
	for range protocol.ReadinessEpochs {
		require.Len(t, electWithHosts(f, nil), 12, "the rule applies only to the first committee")
	}
}

func TestFirstEpochWaitsForTheHostsOfTheGenesis(t *testing.T) {
	parameters := &pb.Parameters{
		EpochDurationMs: (24 * time.Hour).Milliseconds(), SealLeadMs: time.Hour.Milliseconds(), MinBlocksBeforeSeal: 2, ActivationDelayBlocks: 2,
	}
	f := newGenesisFixture(t, ledgertest.Config{
		Parameters: parameters, OperatorCount: 4, ComputeNodeCount: 8, Runtimes: []string{"kv", "late"}, RuntimesPerNode: 1,
		EditDescriptor: useDefaultReadyWait,
	})
	f.BlockInterval = time.Minute
	startTime := f.Time
	require.NoError(t, f.RunUntil(func(*pb.LedgerSummary) bool { return f.Height == 20 }))
	require.Zero(t, f.ReadSummary().Epoch)
	f.declareReady(f.ComputeNodes[:4]...)

	complete := f.forkChain(t)
	complete.declareReady(f.ComputeNodes[4:]...)
	complete.advanceEpoch()
	require.Less(t, complete.Time.Sub(startTime), 30*time.Minute)
	require.Len(t, complete.ReadCommittees("late").Current.Members, 4)

	f.advanceEpoch()
	require.InDelta(t, time.Hour, f.Time.Sub(startTime), float64(10*time.Minute))
	require.Len(t, f.getCommittee().Members, 4)
	require.Empty(t, f.ReadCommittees("late").Current.Members)
}

func TestRuntimeThatProtocol1NeverStartedWaitsForItsHosts(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 1})
	f.enactProposal(f.buildRuntimeCreation("new", f.Operators...))
	f.upgradeProtocol()
	for _, operator := range f.Operators[:3] {
		f.commitBlock(f.signNewComputeNode("new-"+operator, operator, "new"))
	}
	f.advanceEpoch()
	require.Empty(t, f.ReadCommittees("new").Current.Members)
	require.Len(t, f.getCommittee().Members, 5)
}

func TestClaimingAModuleFirstDoesNotAffectTheRanking(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 25, RegionCount: 25, PrimarySize: 7, BackupSize: 5})
	oldDescriptorHash, wasmHash := f.getCommittee().DescriptorHash, bytes.Repeat([]byte{7}, protocol.HashSize)
	f.declareReady(f.ComputeNodes...)
	f.enactProposal(f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.Code = &pb.RuntimeDescriptor_WasmHash{WasmHash: wasmHash} }))
	// The dealings fix the beacon's output for every fork.
	f.proposeBlock(f.buildBeaconTransactions(f.Validators...)...)
	electWithClaims := func(claimCount int) *pb.Committee {
		fork := f.forkChain(t)
		for _, node := range f.ComputeNodes[:claimCount] {
			fork.BlockInterval = time.Millisecond
			fork.commitBlock(fork.signCompiledStatement(node, wasmHash))
		}
		fork.BlockInterval = time.Second
		fork.advanceEpoch()
		return fork.getCommittee()
	}
	require.Equal(t, oldDescriptorHash, electWithClaims(14).DescriptorHash)
	committee := electWithClaims(15)
	require.NotEqual(t, oldDescriptorHash, committee.DescriptorHash)
	require.Equal(t, listMemberNodes(electWithClaims(25)), listMemberNodes(committee))
}
