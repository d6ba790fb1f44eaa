package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestChangesAfterTheSealGiveNobodyASeat(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 12})
	tip := f.finalizeRound()
	f.runToPhase(phaseRevealing)
	unchanged := f.forkChain(t)
	unchanged.advanceEpoch()
	expected := unchanged.getCommittee()

	f.declareReady(f.ComputeNodes[6:]...)
	added := &pb.NodeRegistration{Name: "added", Operator: expected.Members[0].Operator, Address: "127.0.0.1:0", Runtimes: []string{"kv"}}
	replacement := f.signUpdate(expected.Members[1].Node, ledger.NodeKeys{Node: f.DeriveKey("replacement")})
	f.commitBlock(replacement)
	f.commitBlock(f.signProbeAnswers(f.ComputeNodes...)...)
	f.commitBlock(
		replacement,
		f.SignRegistration(added, ledger.NodeKeys{Node: f.DeriveKey("added")}),
		f.SignEvidence(f.getCommittee(), tip, 0),
	)
	f.advanceEpoch()
	expected.RevokedSeats = 1 << 1
	require.True(t, proto.Equal(expected, f.getCommittee()))
}

func TestReadinessNeedsNoRoundAndExpires(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 30})
	f.declareReady(f.ComputeNodes[:4]...)
	for range protocol.ReadinessEpochs {
		f.advanceEpoch()
		require.ElementsMatch(t, f.ComputeNodes[:4], listMemberNodes(f.getCommittee())[:4])
		require.Len(t, f.getCommittee().Members, 5)
	}
	f.advanceEpoch()
	require.NotElementsMatch(t, f.ComputeNodes[:4], listMemberNodes(f.getCommittee())[:4])
}

func TestMissedVotesAreCountedAndDoNotAffectTheElection(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	f.commitBlock()
	f.proposeBlock(f.buildBeaconTransactions(f.Validators...)...)
	committee, unframed := f.getCommittee(), f.forkChain(t)
	for range 5 {
		f.commitBlock(f.SignCommitment(committee, f.BuildHeader("kv", committee, f.ReadTip("kv"), f.Time, "round"), 0, 2, 4))
	}
	f.finalizeRound()
	counters := &pb.RuntimeCounters{}
	f.ReadRow(protocol.TableCounters.Key("kv"), counters)
	expected := &pb.RuntimeCounters{
		OutcomeCount: 6, BackupRoundCount: 5, CommitmentBytes: counters.CommitmentBytes,
		MissedVotes: []*pb.MissedVotes{{Node: committee.Members[1].Node, Count: 5}},
	}
	require.True(t, proto.Equal(expected, counters), "%v", counters)

	f.advanceEpoch()
	unframed.advanceEpoch()
	require.True(t, proto.Equal(unframed.getCommittee(), f.getCommittee()))
}

func estimateRisk(t *testing.T, readyCount int) []ledger.Risk {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 25, RegionCount: 25, PrimarySize: 7, BackupSize: 5})
	f.declareReady(f.ComputeNodes[:readyCount]...)
	f.advanceEpoch()
	ranges := ledger.GetSealRanges(2)
	risks, err := ledger.EstimateRisk(f.Chain, 2, append(f.listRows(ranges[0]), f.listRows(ranges[1])...), "kv")
	require.NoError(t, err)
	return risks
}

func TestRiskOfAUniformPoolIsHypergeometric(t *testing.T) {
	t.Parallel()
	risks := estimateRisk(t, 25)
	require.Equal(t, ledger.Risk{OperatorCount: 5}, risks[4])
	require.Zero(t, risks[5].WrongResult)
	// Reserve seats make up for ten failed operators.
	require.Zero(t, risks[9].Stall)
	require.InEpsilon(t, 1915068.0/4457400, risks[10].Stall, 0.1)
	require.InEpsilon(t, (792.0*13+495)/1081575, risks[7].WrongResult, 0.1)
	require.Equal(t, ledger.Risk{OperatorCount: 20, WrongResult: 1, Stall: 1}, risks[19])
}

func TestRiskCountsOnlyReadyOperatorsWhileTheyFillTheSeats(t *testing.T) {
	t.Parallel()
	require.Equal(t, ledger.Risk{OperatorCount: 7, WrongResult: 1, Stall: 1}, estimateRisk(t, 12)[6])
}
