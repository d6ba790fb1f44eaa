package explorer

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func buildState(timeUnixMs int64, round uint64) *ledgerState {
	return &ledgerState{
		timeUnixMs: timeUnixMs,
		tips:       map[string]*pb.RuntimeTip{"kv": {Header: &pb.RoundHeader{Input: &pb.RoundInput{Round: round}}}},
		counters:   map[string]*pb.RuntimeCounters{"kv": {OutcomeCount: 100 * round, BackupRoundCount: round / 2}},
	}
}

func TestRatesUseBlockTimeAndSkipRepeatedBlocks(t *testing.T) {
	var samples history
	for _, state := range []*ledgerState{buildState(0, 2), buildState(0, 2), buildState(1000, 3), buildState(2000, 10), buildState(10_000, 14)} {
		samples = samples.addSample(state)
	}
	require.Equal(t, []int64{2000, 10_000}, samples.listRateTimes())
	require.Equal(t, rates{[]float64{400, 50}, []float64{4, 0.5}, []float64{2, 0.25}}, samples.computeRates("kv"))
	require.Equal(t, []float64{0, 0}, samples.computeRates("without-rounds").Rounds)
}

func TestHistoryKeepsTheLatestSamples(t *testing.T) {
	var samples history
	for index := range int64(2 * maxSamples) {
		samples = samples.addSample(buildState(2000*index, 1))
	}
	require.Len(t, samples, maxSamples)
	require.EqualValues(t, 2000*maxSamples, samples[0].timeUnixMs)
}

func TestNodeStates(t *testing.T) {
	state := buildState(0, 1)
	state.summary = &pb.LedgerSummary{Epoch: protocol.ReadinessEpochs, Validators: []string{"validator"}}
	state.registry = &protocol.Registry{
		Nodes:    map[string]*pb.Node{},
		Runtimes: map[string]*pb.RuntimeDescriptor{"kv": {Name: "kv", Hosts: []string{"clinic"}, Code: &pb.RuntimeDescriptor_Builtin{Builtin: "kv"}}},
	}
	// Each node is named after its expected state.
	for _, name := range []string{"validator", "standby"} {
		state.registry.Nodes[name] = &pb.Node{Registration: &pb.NodeRegistration{Name: name, Validator: &pb.ValidatorKeys{}}}
	}
	state.statuses = map[string]*pb.NodeStatus{}
	for _, name := range []string{"ready", "unready", "suspended", "convicted"} {
		registration := &pb.NodeRegistration{Name: name, Operator: "clinic", Runtimes: []string{"kv"}}
		state.registry.Nodes[name] = &pb.Node{Registration: registration, Suspended: name == "suspended"}
		state.statuses[name] = &pb.NodeStatus{Epoch: 1, Statement: &pb.NodeStatement{ReadyRuntimes: []string{"kv"}}}
	}
	state.statuses["unready"].Epoch = 0
	state.committees = map[string]*pb.RuntimeCommittees{"kv": {Convictions: []*pb.Conviction{{Node: "convicted"}, {Node: "removed"}}}}
	state.counters["kv"].MissedVotes = []*pb.MissedVotes{{Node: "convicted", Count: 3}, {Node: "removed", Count: 4}}

	described := describeNetwork(state, history{}.addSample(state))
	require.Len(t, described.Nodes, 6)
	for _, entry := range described.Nodes {
		require.Equal(t, entry.Name, entry.State)
	}
	require.Len(t, described.Convictions, 2)
	require.EqualValues(t, 3, described.Nodes[0].MissedVoteCount)
	require.EqualValues(t, 7, described.Runtimes[0].MissedVoteCount)
}
