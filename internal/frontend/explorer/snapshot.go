package explorer

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/protocol"
)

// snapshot is the body of /snapshot.json. clients/typescript/explorer/snapshot.ts declares the same fields.
type snapshot struct {
	ChainID    string `json:"chain_id"`
	TimeUnixMs int64  `json:"time_unix_ms"`
	// Error is the failure of the latest read. Network is then that of the last successful one.
	Error   string   `json:"error,omitempty"`
	Network *network `json:"network,omitempty"`
}

type network struct {
	Height           uint64       `json:"height"`
	HaltHeight       uint64       `json:"halt_height"`
	BlockTimeUnixMs  int64        `json:"block_time_unix_ms"`
	Epoch            uint64       `json:"epoch"`
	EpochStartUnixMs int64        `json:"epoch_start_unix_ms"`
	EpochDurationMs  int64        `json:"epoch_duration_ms"`
	BeaconOutput     string       `json:"beacon_output"`
	BeaconPhase      string       `json:"beacon_phase"`
	RateTimesUnixMs  []int64      `json:"rate_times_unix_ms"`
	Runtimes         []runtime    `json:"runtimes"`
	Nodes            []*node      `json:"nodes"`
	Convictions      []conviction `json:"convictions"`
}

type runtime struct {
	Name             string       `json:"name"`
	State            runtimeState `json:"state"`
	Code             string       `json:"code"`
	Successor        string       `json:"successor,omitempty"`
	Round            uint64       `json:"round"`
	Root             string       `json:"root"`
	Proposer         string       `json:"proposer"`
	Primary          []string     `json:"primary"`
	Backup           []string     `json:"backup"`
	HostCount        int          `json:"host_count"`
	ReadyCount       int          `json:"ready_count"`
	TransactionCount uint64       `json:"transaction_count"`
	BackupRoundCount uint64       `json:"backup_round_count"`
	MissedVoteCount  uint64       `json:"missed_vote_count"`
	Rates            rates        `json:"rates"`
}

type node struct {
	Name            string    `json:"name"`
	Operator        string    `json:"operator"`
	Region          string    `json:"region"`
	State           nodeState `json:"state"`
	ReadyRuntimes   []string  `json:"ready_runtimes,omitempty"`
	UnreadyRuntimes []string  `json:"unready_runtimes,omitempty"`
	MissedVoteCount uint64    `json:"missed_vote_count"`
}

type conviction struct {
	Node     string `json:"node"`
	Operator string `json:"operator"`
	Runtime  string `json:"runtime"`
	Round    uint64 `json:"round"`
	Height   uint64 `json:"height"`
}

// describeNetwork requires at least one sample.
func describeNetwork(state *ledgerState, samples history, probes probePass) *network {
	probed := newHealth(probes, samples)
	summary := state.summary
	described := &network{
		Height: state.height, HaltHeight: summary.GetHaltHeight(), BlockTimeUnixMs: state.timeUnixMs,
		Epoch: summary.GetEpoch(), EpochStartUnixMs: summary.GetEpochStartUnixMs(),
		EpochDurationMs: summary.GetParameters().GetEpochDurationMs(),
		BeaconOutput:    hex.EncodeToString(summary.GetBeaconOutput()),
		BeaconPhase:     strings.ToLower(strings.TrimPrefix(summary.GetBeaconPhase().String(), "BEACON_PHASE_")),
		RateTimesUnixMs: samples.listRateTimes(), Runtimes: []runtime{}, Convictions: []conviction{},
	}
	nodes := map[string]*node{}
	for _, name := range slices.Sorted(maps.Keys(state.registry.Nodes)) {
		operator := state.registry.Nodes[name].GetRegistration().GetOperator()
		nodes[name] = &node{Name: name, Operator: operator, Region: state.registry.Operators[operator].GetRegion()}
		described.Nodes = append(described.Nodes, nodes[name])
	}
	convicted := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(state.registry.Runtimes)) {
		entry := describeRuntime(state, probed, name, nodes)
		entry.Rates = samples.computeRates(name)
		described.Runtimes = append(described.Runtimes, entry)
		for _, c := range state.committees[name].GetConvictions() {
			convicted[c.Node] = true
			described.Convictions = append(described.Convictions, conviction{c.Node, c.Operator, name, c.Round, c.Height})
		}
	}
	for name, entry := range nodes {
		entry.State = probed.classifyNode(state, entry, convicted[name])
	}
	return described
}

// describeRuntime also adds the runtime's readiness and missed votes to nodes.
func describeRuntime(state *ledgerState, probed health, name string, nodes map[string]*node) runtime {
	descriptor := state.registry.Runtimes[name]
	committees := state.committees[name]
	tip := state.tips[name].GetHeader()
	counters := state.counters[name]
	described := runtime{
		Name: name, Code: cmp.Or(descriptor.GetBuiltin(), "WebAssembly"), Primary: []string{}, Backup: []string{},
		Round: tip.GetInput().GetRound(), Root: hex.EncodeToString(tip.GetOutput().GetStateRoot()),
		TransactionCount: counters.GetOutcomeCount(), BackupRoundCount: counters.GetBackupRoundCount(),
		State: probed.classifyRuntime(name, committees),
	}
	if successor := descriptor.GetSuccessor(); successor != nil {
		described.Successor = successor.Name + "; " + protocol.DescribeLostRounds(successor.RestoredRound, successor.LastRound)
	}
	for seat, member := range committees.GetCurrent().GetMembers() {
		if seat < int(committees.Current.Quorum) {
			described.Primary = append(described.Primary, member.Node)
		} else {
			described.Backup = append(described.Backup, member.Node)
		}
	}
	if seat, found := protocol.FindProposerSeat(committees, tip); found {
		described.Proposer = committees.Current.Members[seat].Node
	}
	for _, host := range state.registry.ListHosts(name) {
		if protocol.IsConvicted(committees, host.Operator) {
			continue
		}
		described.HostCount++
		entry := nodes[host.Name]
		isElectable := ledger.IsReady(state.statuses[host.Name], descriptor, state.summary)
		if isElectable && probed.isServing(host.Name, name) {
			described.ReadyCount++
			entry.ReadyRuntimes = append(entry.ReadyRuntimes, name)
		} else {
			entry.UnreadyRuntimes = append(entry.UnreadyRuntimes, name)
		}
	}
	for _, missed := range counters.GetMissedVotes() {
		described.MissedVoteCount += missed.Count
		// The counters can name a node that has left the registry.
		if entry := nodes[missed.Node]; entry != nil {
			entry.MissedVoteCount += missed.Count
		}
	}
	return described
}
