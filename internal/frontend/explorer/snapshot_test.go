package explorer

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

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

// encodeRoundRates takes the states by the second of the local clock at which they were read.
func encodeRoundRates(t *testing.T, states map[int64]*ledgerState) string {
	var samples history
	for _, second := range slices.Sorted(maps.Keys(states)) {
		samples = samples.addSample(time.Unix(second, 0), states[second])
	}
	encoded, err := json.Marshal(samples.computeRates("kv").Rounds)
	require.NoError(t, err)
	return string(encoded)
}

func TestRatesSpanAtLeastTheSampleInterval(t *testing.T) {
	var samples history
	for second, round := range []uint64{2, 3, 10} {
		samples = samples.addSample(time.Unix(int64(second), 0), buildState(1000*int64(second), round))
	}
	require.Equal(t, []int64{2000}, samples.listRateTimes())
	expected := rates{[]*float64{new(400.0)}, []*float64{new(4.0)}, []*float64{new(2.0)}}
	require.Equal(t, expected, samples.computeRates("kv"))
	require.Equal(t, []*float64{new(0.0)}, samples.computeRates("without-rounds").Rounds)
}

func TestHaltHasNoTraffic(t *testing.T) {
	require.Equal(t, "[4,0,0,null,1]", encodeRoundRates(t, map[int64]*ledgerState{
		0: buildState(0, 2), 2: buildState(2000, 10),
		4: buildState(2000, 10), 60: buildState(2000, 10),
		62: buildState(62_000, 70), 64: buildState(64_000, 72),
	}))
}

func TestRateIsUnknownWithoutTimelyReads(t *testing.T) {
	require.Equal(t, "[null,null,null,1]", encodeRoundRates(t, map[int64]*ledgerState{
		0: buildState(0, 2), 2: nil, 4: buildState(4000, 10), 11: buildState(6000, 20), 13: buildState(8000, 22),
	}))
}

func TestHistoryKeepsTheLatestSamples(t *testing.T) {
	var samples history
	for index := range int64(2 * maxSamples) {
		samples = samples.addSample(time.Unix(2*index, 0), buildState(0, 1))
	}
	require.Len(t, samples, maxSamples)
	require.EqualValues(t, 2*maxSamples, samples[0].localTime.Unix())
}

const tipRound, tipHeight = 7, 30

// probedNetwork builds a ledger on which every node has stated its readiness for the runtime kv.
type probedNetwork struct {
	state   *ledgerState
	results map[string]probeResult
}

func newProbedNetwork() probedNetwork {
	state := buildState(0, tipRound)
	state.height = tipHeight
	state.summary = &pb.LedgerSummary{Epoch: protocol.ReadinessEpochs}
	state.statuses = map[string]*pb.NodeStatus{}
	state.committees = map[string]*pb.RuntimeCommittees{"kv": {}}
	state.registry = &protocol.Registry{Nodes: map[string]*pb.Node{}, Runtimes: map[string]*pb.RuntimeDescriptor{
		"kv": {Name: "kv", Hosts: []string{"clinic"}, Code: &pb.RuntimeDescriptor_Builtin{Builtin: "kv"}},
	}}
	return probedNetwork{state, map[string]probeResult{}}
}

func (n probedNetwork) addValidator(name string, result probeResult) {
	n.state.registry.Nodes[name] = &pb.Node{Registration: &pb.NodeRegistration{Name: name, Validator: &pb.ValidatorKeys{}}}
	n.results[name] = result
}

func (n probedNetwork) addHost(name string, result probeResult) {
	registration := &pb.NodeRegistration{Name: name, Operator: "clinic", Runtimes: []string{"kv"}}
	n.state.registry.Nodes[name] = &pb.Node{Registration: registration}
	n.state.statuses[name] = &pb.NodeStatus{Epoch: 1, Statement: &pb.NodeStatement{ReadyRuntimes: []string{"kv"}}}
	n.results[name] = result
}

// describeAfter takes the time between the read of the ledger and the probes.
func (n probedNetwork) describeAfter(delay time.Duration) *network {
	readTime := time.Unix(1, 0)
	return describeNetwork(n.state, history{}.addSample(readTime, n.state), probePass{readTime.Add(delay), n.results})
}

func buildHostResult(round uint64) probeResult {
	return probeResult{outcome: probeAnswered, servedRounds: map[string]uint64{"kv": round}}
}

func TestNodeStates(t *testing.T) {
	// Each node's name starts with its expected state.
	n := newProbedNetwork()
	n.addValidator("validator", probeResult{outcome: probeAnswered, height: tipHeight})
	n.addValidator("standby", probeResult{outcome: probeAnswered, height: tipHeight})
	n.addValidator("unready-validator", probeResult{outcome: probeAnswered, height: tipHeight - 1})
	n.addValidator("down-validator", probeResult{outcome: probeFailed})
	n.addValidator("unprobed-validator", probeResult{})
	n.state.summary.Validators = []string{"validator", "unready-validator", "down-validator", "unprobed-validator"}
	for _, name := range []string{"ready", "unready-statement", "suspended", "convicted"} {
		n.addHost(name, buildHostResult(tipRound))
	}
	n.addHost("unready-behind", buildHostResult(tipRound-1))
	n.addHost("unready-syncing", probeResult{outcome: probeAnswered})
	n.addHost("down", probeResult{outcome: probeFailed})
	n.addHost("unprobed", probeResult{})
	n.state.registry.Nodes["suspended"].Suspended = true
	n.state.statuses["unready-statement"].Epoch = 0
	n.state.committees["kv"].Convictions = []*pb.Conviction{{Node: "convicted"}, {Node: "removed"}}
	n.state.counters["kv"].MissedVotes = []*pb.MissedVotes{{Node: "convicted", Count: 3}, {Node: "removed", Count: 4}}

	described := n.describeAfter(2 * maxLag)
	require.Len(t, described.Nodes, 13)
	for _, entry := range described.Nodes {
		expected, _, _ := strings.Cut(entry.Name, "-")
		require.EqualValues(t, expected, entry.State, "node=%s", entry.Name)
	}
	require.Len(t, described.Convictions, 2)
	require.EqualValues(t, 3, described.Nodes[0].MissedVoteCount)
	require.EqualValues(t, 7, described.Runtimes[0].MissedVoteCount)
	require.Equal(t, 2, described.Runtimes[0].ReadyCount)
	require.Equal(t, 3, n.describeAfter(maxLag / 2).Runtimes[0].ReadyCount, "a lag below maxLag is tolerated")
}

func TestReplacedRuntimeNamesItsSuccessor(t *testing.T) {
	n := newProbedNetwork()
	require.Empty(t, n.describeAfter(0).Runtimes[0].Successor)
	n.state.registry.Runtimes["kv"].Successor = &pb.Successor{Name: "kv-2", RestoredRound: 4, LastRound: tipRound}
	require.Equal(t, "kv-2; rounds 5 to 7 are lost", n.describeAfter(0).Runtimes[0].Successor)
}

func TestRuntimeServesOnlyWithAProbedQuorum(t *testing.T) {
	for expected, result := range map[runtimeState]probeResult{
		runtimeServing:  buildHostResult(tipRound),
		runtimeStopped:  {outcome: probeFailed},
		runtimeUnprobed: {outcome: probeInconclusive},
	} {
		n := newProbedNetwork()
		n.addHost("first", buildHostResult(tipRound))
		n.addHost("second", result)
		n.addHost("unseated", buildHostResult(tipRound))
		n.state.committees["kv"].Current = &pb.Committee{Quorum: 2, Members: []*pb.Member{{Node: "first"}, {Node: "second"}}}
		require.Equal(t, expected, n.describeAfter(2 * maxLag).Runtimes[0].State)
	}
}
