package ledger_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var governanceSeedCount = flag.Uint64("governance-seeds", 12, "number of random governance histories")

const governanceStepCount = 300

var (
	errStateLost      = errors.New("no host has the runtime's last round")
	errDecisionUndone = errors.New("a proposal overrode a decision that was made after it was written")
)

// governanceModel drives a ledger with random steps. It knows what the ledger cannot: which nodes run,
// and which round each disk holds. It finds decisions by comparing states, and uses none of the ledger's guards.
type governanceModel struct {
	*fixture
	random *rand.Rand
	step   int

	running map[string]bool
	// diskRounds holds the last round on each node's disk.
	diskRounds map[string]uint64
	proposals  []writtenProposal
	// decisionSteps holds the step at which a majority last changed each fact.
	decisionSteps map[string]int
	enactedCount  int
}

type writtenProposal struct {
	*pb.GovernanceProposal
	step int
}

func pickRandom[Element any](m *governanceModel, elements []Element) Element {
	return elements[m.random.IntN(len(elements))]
}

func newGovernanceModel(t *testing.T, protocolVersion uint32, seed uint64) *governanceModel {
	f := newGenesisFixture(t, ledgertest.Config{
		Seed: seed, ProtocolVersion: protocolVersion, OperatorCount: 7, ComputeNodeCount: 3,
		PrimarySize: uint32(1 + seed%2), BackupSize: uint32(1 + seed/2%2),
	})
	f.BlockInterval = 5 * time.Second
	f.declareReady(f.ComputeNodes...)
	f.advanceEpoch()
	m := &governanceModel{
		fixture: f, random: rand.New(rand.NewPCG(seed, 0)),
		running: map[string]bool{}, diskRounds: map[string]uint64{}, decisionSteps: map[string]int{},
	}
	for _, node := range f.ComputeNodes {
		m.running[node] = true
	}
	m.executeRound()
	return m
}

// runSteps returns every violation. The history ends at a loss of state.
func (m *governanceModel) runSteps() (violations []error) {
	steps := []func(){
		m.registerNode, m.registerNode, m.removeOwnNode, m.toggleRunning, m.synchronizeNodes, m.executeRound,
		m.writeProposal, m.writeProposal, m.advanceEpoch,
	}
	for m.step = 1; m.step <= governanceStepCount; m.step++ {
		if m.random.IntN(3) > 0 {
			pickRandom(m, steps)()
		} else if err := m.castVotes(); err != nil {
			violations = append(violations, err)
		}
		isRegistered := m.readRegistry().Runtimes["kv"] != nil
		if isRegistered && len(m.listCurrentHosts()) == 0 {
			return append(violations, fmt.Errorf("step=%d: %w", m.step, errStateLost))
		}
	}
	return violations
}

func (m *governanceModel) tryBlock(transactions ...[]byte) (isValid bool) {
	_, err := m.CommitBlock(transactions...)
	if err != nil {
		require.ErrorAs(m.t, err, new(*ledger.InvalidBlockError))
	}
	nodes := m.readRegistry().Nodes
	maps.DeleteFunc(m.running, func(name string, _ bool) bool { return nodes[name] == nil })
	maps.DeleteFunc(m.diskRounds, func(name string, _ uint64) bool { return nodes[name] == nil })
	return err == nil
}

func (m *governanceModel) pickNodeName() string { return fmt.Sprint("compute-", m.random.IntN(7)) }

func (m *governanceModel) getTipRound() uint64 { return m.ReadTip("kv").GetInput().GetRound() }

func (m *governanceModel) listCurrentHosts() (nodes []string) {
	for _, host := range m.readRegistry().ListHosts("kv") {
		if m.diskRounds[host.Name] == m.getTipRound() {
			nodes = append(nodes, host.Name)
		}
	}
	return nodes
}

// registerNode adds a node that has not started, or changes whether a node offers the runtime.
func (m *governanceModel) registerNode() {
	name := m.pickNodeName()
	node := m.readRegistry().Nodes[name].GetRegistration()
	keys := m.NodeKeys[name]
	if node == nil {
		node = &pb.NodeRegistration{Name: name, Operator: pickRandom(m, m.Operators), Address: "127.0.0.1:0"}
		keys = ledger.NodeKeys{Node: m.DeriveKey(fmt.Sprint("node-", m.step))}
	}
	node.Sequence++
	node.Runtimes = pickRandom(m, [][]string{{"kv"}, {"kv"}, {"kv"}, nil})
	if m.tryBlock(m.SignRegistration(node, keys)) {
		m.NodeKeys[name] = keys
	}
}

func (m *governanceModel) removeOwnNode() {
	if node := m.readRegistry().Nodes[m.pickNodeName()].GetRegistration(); node != nil {
		m.tryBlock(m.SignBallot(node.Operator, m.buildProposal(m.parseAction(`"remove_node": %q`, node.Name))))
	}
}

func (m *governanceModel) toggleRunning() { m.running[m.pickNodeName()] = m.random.IntN(4) > 0 }

// synchronizeNodes lets some running hosts copy the state from another one, and state that they are ready.
func (m *governanceModel) synchronizeNodes() {
	if !slices.ContainsFunc(m.listCurrentHosts(), func(node string) bool { return m.running[node] }) {
		return
	}
	for _, host := range m.readRegistry().ListHosts("kv") {
		if m.running[host.Name] && m.random.IntN(3) > 0 {
			m.diskRounds[host.Name] = m.getTipRound()
			m.commitBlock(m.signVersions(host.Name, nil))
		}
	}
}

// executeRound leaves the round on no disk but those of its signers.
func (m *governanceModel) executeRound() {
	committees, currentHosts := m.ReadCommittees("kv"), m.listCurrentHosts()
	committee := committees.Current
	var seats []uint32
	for seat := range protocol.FindActiveMembers(committees, committee).All() {
		if node := committee.Members[seat].Node; m.running[node] && slices.Contains(currentHosts, node) {
			seats = append(seats, seat)
		}
	}
	if len(seats) < int(committee.Quorum) {
		return
	}
	seats = seats[:committee.Quorum]
	header := m.BuildHeader("kv", committee, m.ReadTip("kv"), m.Time, "round")
	header.Input.ProposerSeat = seats[0]
	if m.tryBlock(m.SignCommitment(committee, header, seats...)) {
		for _, seat := range seats {
			m.diskRounds[committee.Members[seat].Node] = header.Input.Round
		}
	}
}

func (m *governanceModel) drawAction() *pb.GovernanceAction {
	// The first four members have the validators.
	member := pickRandom(m, m.Operators[4:])
	switch m.random.IntN(10) {
	case 0:
		return m.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.MaxBatchTransactions = uint32(m.step) })
	case 1:
		return m.buildUpgrade(func(d *pb.RuntimeDescriptor) {
			d.Code = &pb.RuntimeDescriptor_Builtin{Builtin: fmt.Sprint("application-", m.step)}
			d.Hosts = nil
		})
	case 2, 3:
		hosts := slices.DeleteFunc(slices.Sorted(maps.Keys(m.readRegistry().Operators)), func(string) bool { return m.random.IntN(3) == 0 })
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_SetHosts{SetHosts: &pb.RuntimeHosts{Runtime: "kv", Hosts: hosts}}}
	case 4, 5, 6:
		return m.parseAction(`%q: %q`, pickRandom(m, []string{"remove_node", "suspend_node", "reinstate_node"}), m.pickNodeName())
	case 7:
		return m.parseAction(`"remove_member": %q`, member)
	case 8:
		contribution := m.signContribution(member, "region-0", m.DeriveKey(fmt.Sprint("member-", m.step)))
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_AdmitMember{AdmitMember: contribution}}
	default:
		// Under protocol 1, a retirement ends the runtime's hosting by design.
		if m.Genesis.ProtocolVersion != 0 && m.random.IntN(10) == 0 {
			return m.parseAction(`"retire_runtime": "kv"`)
		}
		parameters := m.ReadSummary().Parameters
		parameters.SealLeadMs = int64(m.step)
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_SetParameters{SetParameters: parameters}}
	}
}

// writeProposal casts no vote, so a proposal can also be opened long after it was written.
func (m *governanceModel) writeProposal() {
	if m.readRegistry().Runtimes["kv"] == nil {
		return
	}
	proposal := m.buildProposal(m.drawAction())
	proposal.ExpiryUnixMs = m.Time.AddDate(1, 0, 0).UnixMilli()
	proposal.Description = fmt.Sprint(m.step)
	if m.Genesis.ProtocolVersion != 0 {
		proposal.BaseRegistryVersion = new(m.ReadSummary().RegistryVersion)
	}
	const maxKeptProposals = 8
	m.proposals = append(m.proposals[max(0, len(m.proposals)-maxKeptProposals):], writtenProposal{proposal, m.step})
}

func (m *governanceModel) castVotes() error {
	if len(m.proposals) == 0 {
		return nil
	}
	proposal := pickRandom(m, m.proposals)
	before := m.listFacts()
	for _, operator := range m.Operators {
		if m.random.IntN(4) == 0 {
			continue
		}
		requiredCount := ledger.ComputeRequiredApprovals(len(m.readRegistry().Operators))
		isValid := m.tryBlock(m.SignBallot(operator, proposal.GovernanceProposal))
		if isValid && len(m.readProposal(proposal.GovernanceProposal).Approvals) >= requiredCount {
			return m.recordEnactment(proposal, before)
		}
	}
	return nil
}

// listFacts returns what the members have decided. An absent fact has the empty value.
func (m *governanceModel) listFacts() map[string]string {
	registry := m.readRegistry()
	descriptor := registry.Runtimes["kv"]
	facts := map[string]string{
		"seal_lead":  fmt.Sprint(m.ReadSummary().Parameters.SealLeadMs),
		"code":       descriptor.GetBuiltin(),
		"batch_size": fmt.Sprint(descriptor.GetMaxBatchTransactions()),
		"retired":    fmt.Sprint(descriptor.GetRetired()),
	}
	for _, host := range descriptor.GetHosts() {
		facts["host/"+host] = "true"
	}
	for name, operator := range registry.Operators {
		facts["member/"+name] = string(operator.PublicKey)
	}
	for name, node := range registry.Nodes {
		facts["suspended/"+name] = fmt.Sprint(node.Suspended)
	}
	return facts
}

func (m *governanceModel) recordEnactment(proposal writtenProposal, before map[string]string) (violation error) {
	m.enactedCount++
	action := proposal.Actions[0]
	if signed := action.GetAdmitMember(); signed != nil {
		contribution, err := ledger.DecodeContribution(m.Chain, signed)
		require.NoError(m.t, err)
		m.OperatorKeys[contribution.Operator.Name] = m.DeriveKey(fmt.Sprint("member-", proposal.step))
	}
	after := m.listFacts()
	names := slices.Sorted(maps.Keys(before))
	names = append(names, slices.Sorted(maps.Keys(after))...)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if before[name] == after[name] {
			continue
		}
		decisionStep := m.decisionSteps[name]
		if host, isHost := strings.CutPrefix(name, "host/"); isHost && after[name] != "" {
			decisionStep = max(decisionStep, m.decisionSteps["member/"+host])
		}
		// A removed member loses all its rights and nodes, whenever it got them.
		isConsequence := action.GetRemoveMember() != "" && !strings.HasPrefix(name, "member/")
		if decisionStep > proposal.step && !isConsequence {
			violation = fmt.Errorf("step=%d fact=%s: %w", m.step, name, errDecisionUndone)
		}
		m.decisionSteps[name] = m.step
	}
	return violation
}

func TestNoGovernanceHistoryLosesStateOrUndoesADecision(t *testing.T) {
	t.Parallel()
	for version := uint32(2); version <= protocol.LatestProtocolVersion; version++ {
		t.Run(fmt.Sprint("protocol ", version), func(t *testing.T) { testGovernanceHistories(t, version) })
	}
}

func testGovernanceHistories(t *testing.T, protocolVersion uint32) {
	t.Parallel()
	var enactedCount, roundCount uint64
	for seed := range *governanceSeedCount {
		m := newGovernanceModel(t, protocolVersion, seed)
		require.Empty(t, m.runSteps(), "seed=%d", seed)
		enactedCount += uint64(m.enactedCount)
		roundCount += m.getTipRound()
	}
	t.Logf("enacted_count=%d round_count=%d", enactedCount, roundCount)
	// A ledger that refused everything would also keep both properties.
	require.Greater(t, enactedCount, 5**governanceSeedCount)
	require.Greater(t, roundCount, 5**governanceSeedCount)
}

// Protocol 1 lacks both guards, which shows that the model can detect their absence.
func TestGovernanceModelFindsTheFaultsOfProtocol1(t *testing.T) {
	t.Parallel()
	seedCounts := map[error]int{}
	for seed := range *governanceSeedCount {
		violations := errors.Join(newGovernanceModel(t, 1, seed).runSteps()...)
		for _, kind := range []error{errStateLost, errDecisionUndone} {
			if errors.Is(violations, kind) {
				seedCounts[kind]++
			}
		}
	}
	t.Logf("seed_counts=%v", seedCounts)
	require.Len(t, seedCounts, 2)
}
