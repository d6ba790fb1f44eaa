package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	phaseRevealing = pb.BeaconPhase_BEACON_PHASE_REVEALING
	phaseElected   = pb.BeaconPhase_BEACON_PHASE_ELECTED
)

// fixture is a Runner whose methods fail the test on an unexpected error.
type fixture struct {
	ledgertest.Runner
	t testing.TB
}

func newGenesisFixture(t testing.TB, config ledgertest.Config) *fixture {
	runner, err := ledgertest.NewRunner(ledgertest.NewNetwork(config))
	require.NoError(t, err)
	return &fixture{Runner: *runner, t: t}
}

// newFixture returns a ledger at the block that activates epoch 1. It deletes the statements that the
// first election needed, so that each test decides which nodes are ready.
func newFixture(t testing.TB, config ledgertest.Config) *fixture {
	f := newGenesisFixture(t, config)
	f.declareReady(f.ComputeNodes...)
	f.advanceEpoch()
	deletions := store.NewBuffer(f.State)
	for _, node := range f.ComputeNodes {
		deletions.Delete(protocol.TableStatuses.Key(node))
	}
	f.State = f.State.Apply(deletions.BuildWriteLog())
	return f
}

func (f *fixture) forkChain(t testing.TB) *fixture { return &fixture{Runner: f.Runner, t: t} }

func (f *fixture) advanceEpoch() { require.NoError(f.t, f.AdvanceEpoch()) }

func (f *fixture) runToPhase(phase pb.BeaconPhase) {
	require.NoError(f.t, f.RunUntil(func(summary *pb.LedgerSummary) bool { return summary.BeaconPhase == phase }))
}

// runToActivation returns the result of the block that activates the next epoch.
func (f *fixture) runToActivation() *ledger.Result {
	f.runToPhase(phaseElected)
	for {
		if result := f.commitBlock(); f.ReadSummary().BeaconPhase != phaseElected {
			return result
		}
	}
}

func (f *fixture) commitBlock(transactions ...[]byte) *ledger.Result {
	f.t.Helper()
	result, err := f.CommitBlock(transactions...)
	require.NoError(f.t, err)
	return result
}

func (f *fixture) selectTransactions(maxBytes int, candidates ...[]byte) [][]byte {
	selected, err := f.Ledger.SelectTransactions(f.State, f.BuildBlock(candidates...), maxBytes)
	require.NoError(f.t, err)
	return selected
}

func (f *fixture) proposeBlock(candidates ...[]byte) *ledger.Result {
	return f.commitBlock(f.selectTransactions(math.MaxInt, candidates...)...)
}

// requireInvalidBlock checks that the last transaction makes the block invalid.
func (f *fixture) requireInvalidBlock(expectedCause string, transactions ...[]byte) {
	f.t.Helper()
	_, err := f.CommitBlock(transactions...)
	var invalid *ledger.InvalidBlockError
	require.ErrorAs(f.t, err, &invalid)
	require.ErrorContains(f.t, err, expectedCause)
	require.Equal(f.t, len(transactions)-1, invalid.TransactionIndex)
	require.NotEqual(f.t, transactions, f.selectTransactions(math.MaxInt, transactions...), "a proposer must not build this block")
}

func (f *fixture) buildBeaconTransactions(validators ...string) [][]byte {
	transactions, err := f.BuildBeaconTransactions(validators...)
	require.NoError(f.t, err)
	return transactions
}

// buildChain returns the commitments of the rounds after the runtime's tip.
func (f *fixture) buildChain(runtime string, committee *pb.Committee, roundCount int, label string) (commitments [][]byte) {
	header := f.ReadTip(runtime)
	for range roundCount {
		header = f.BuildHeader(runtime, committee, header, f.Time, label)
		commitments = append(commitments, f.SignCommitment(committee, header))
	}
	return commitments
}

func (f *fixture) getCommittee() *pb.Committee { return f.ReadCommittees("kv").Current }

func (f *fixture) finalizeRound() *pb.RoundHeader {
	f.commitBlock(f.buildChain("kv", f.getCommittee(), 1, "round")...)
	return f.ReadTip("kv")
}

func (f *fixture) listRows(keys protocol.KeyRange) (rows []*pb.Row) {
	require.NoError(f.t, f.State.Scan(keys, func(key, value []byte) bool {
		rows = append(rows, &pb.Row{Key: key, Value: value})
		return true
	}))
	return rows
}

func (f *fixture) readRegistry() *protocol.Registry {
	registry, err := protocol.DecodeRegistry(f.listRows(protocol.TableRegistry.Range()))
	if f.Height == 0 {
		registry, err = protocol.NewGenesisRegistry(f.Genesis)
	}
	require.NoError(f.t, err)
	return registry
}

// signUpdate returns the next registration of a node, with the given keys.
func (f *fixture) signUpdate(node string, keys ledger.NodeKeys) []byte {
	registration := f.readRegistry().Nodes[node].Registration
	registration.Sequence = f.Height + 1
	return f.SignRegistration(registration, keys)
}

func (f *fixture) declareReady(nodes ...string) {
	var statements [][]byte
	registry := f.readRegistry()
	for _, node := range nodes {
		statements = append(statements, f.SignStatement(node, 1, registry.Nodes[node].Registration.Runtimes...))
	}
	f.commitBlock(statements...)
}

func (f *fixture) buildProposal(actions ...*pb.GovernanceAction) *pb.GovernanceProposal {
	return &pb.GovernanceProposal{Description: fmt.Sprint(f.Height), ExpiryUnixMs: f.Time.Add(time.Hour).UnixMilli(), Actions: actions}
}

// signBallots returns as many ballots as enact the proposal.
func (f *fixture) signBallots(proposal *pb.GovernanceProposal) (ballots [][]byte) {
	members := f.readRegistry().Operators
	voters := slices.DeleteFunc(slices.Clone(f.Operators), func(name string) bool { return members[name] == nil })
	for _, operator := range voters[:ledger.ComputeRequiredApprovals(len(members))] {
		ballots = append(ballots, f.SignBallot(operator, proposal))
	}
	return ballots
}

func (f *fixture) enactProposal(actions ...*pb.GovernanceAction) {
	f.t.Helper()
	proposal := f.buildProposal(actions...)
	ballots := f.signBallots(proposal)
	f.commitBlock(ballots...)
	if f.readProposal(proposal).EnactedHeight == 0 {
		f.commitBlock(append(f.signProbeAnswers(f.ComputeNodes...), ballots[len(ballots)-1])...)
	}
	require.NotZero(f.t, f.readProposal(proposal).EnactedHeight)
}

// signProbeAnswers repeats the statements of those nodes that have one.
func (f *fixture) signProbeAnswers(nodes ...string) (statements [][]byte) {
	for _, node := range nodes {
		if status := (&pb.NodeStatus{}); f.ReadRow(protocol.TableStatuses.Key(node), status) {
			statements = append(statements, f.SignStatement(node, status.Statement.Sequence+1, status.Statement.ReadyRuntimes...))
		}
	}
	return statements
}

func (f *fixture) readProposal(proposal *pb.GovernanceProposal) *pb.ProposalStatus {
	status := &pb.ProposalStatus{}
	f.ReadRow(protocol.TableProposals.Key(ledger.ComputeProposalID(f.Chain, proposal)), status)
	return status
}

// parseAction takes the fields of a GovernanceAction in JSON.
func (f *fixture) parseAction(format string, arguments ...any) *pb.GovernanceAction {
	action := &pb.GovernanceAction{}
	require.NoError(f.t, protocol.DecodeJSON(fmt.Appendf(nil, "{"+format+"}", arguments...), action))
	return action
}

func listMemberNodes(committee *pb.Committee) (nodes []string) {
	for _, member := range committee.GetMembers() {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// flipLastBit invalidates the last signature of a transaction.
func flipLastBit(transaction []byte) []byte {
	flipped := slices.Clone(transaction)
	flipped[len(flipped)-1] ^= 1
	return flipped
}
