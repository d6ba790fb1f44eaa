package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// newLostRuntimeFixture has three rounds of kv.
func newLostRuntimeFixture(t *testing.T) *fixture {
	f := newFixture(t, ledgertest.Config{})
	f.commitBlock(f.buildChain("kv", f.getCommittee(), 3, "round")...)
	return f
}

func (f *fixture) buildSuccessor(name string, edit func(*pb.ReplacedRuntime)) *pb.GovernanceAction {
	return f.buildImport(name, func(descriptor *pb.RuntimeDescriptor) {
		descriptor.ReplacedRuntime = &pb.ReplacedRuntime{Name: "kv", RestoredRound: 1, LastRound: 3, KeyRuntime: "kv"}
		edit(descriptor.ReplacedRuntime)
	})
}

func keepReplacement(*pb.ReplacedRuntime) {}

func (f *fixture) signHeldRound(node string, round uint64, protocolVersion uint32) []byte {
	status := &pb.NodeStatus{}
	f.ReadRow(protocol.TableStatuses.Key(node), status)
	signed := f.Chain.SignMessage(f.NodeKeys[node].Node, protocol.DomainStatement, &pb.NodeStatement{
		Node: node, Sequence: status.GetStatement().GetSequence() + 1, Nonce: make([]byte, protocol.NonceSize),
		Versions: &pb.SupportedVersions{ProtocolVersion: protocolVersion}, HeldRounds: []*pb.HeldRound{{Runtime: "kv", Round: round}},
	})
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}})
}

// runProbe includes a deciding ballot, which only opens a probe, and lets that close.
func (f *fixture) runProbe(ballot []byte, answers ...[]byte) {
	f.commitBlock(ballot)
	require.Nil(f.t, f.readRegistry().Runtimes["kv"].Successor)
	f.commitBlock(answers...)
	f.commitEmptyBlocks(21*time.Second, time.Second)
}

func TestSuccessorRetiresItsPredecessorAfterARecentProbe(t *testing.T) {
	f := newLostRuntimeFixture(t)
	ballot := f.openProposal(f.buildSuccessor("kv-2", keepReplacement))
	early := f.forkChain(t)
	early.commitBlock(ballot)
	early.requireInvalidBlock("waits until the hosts have answered", ballot)

	f.runProbe(ballot, f.signHeldRound("compute-0", 1, 4))
	f.runPastProbeTimeout()
	f.runProbe(ballot)
	f.commitBlock(ballot)
	predecessor := f.readRegistry().Runtimes["kv"]
	require.True(t, predecessor.Retired)
	require.True(t, proto.Equal(&pb.Successor{Name: "kv-2", RestoredRound: 1, LastRound: 3}, predecessor.Successor))
	f.requireInvalidBlock("was retired", f.buildChain("kv", f.getCommittee(), 1, "late")...)
	f.requireRefusedAction(`already has successor="kv-2"`, f.buildSuccessor("kv-3", keepReplacement))

	upgrade := f.readRegistry().Runtimes["kv-2"]
	action := &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpgradeRuntime{UpgradeRuntime: upgrade}}
	upgrade.ReplacedRuntime.KeyRuntime = "other"
	f.requireRefusedAction("cannot change the replaced_runtime", action)
	upgrade.ReplacedRuntime = nil
	f.enactProposal(action)
	require.Equal(t, "kv", f.readRegistry().Runtimes["kv-2"].ReplacedRuntime.GetKeyRuntime())
}

func TestHostWithLaterRoundsMustBeIgnoredByName(t *testing.T) {
	for expectedCause, sign := range map[string]func(*fixture) []byte{
		`node="compute-1" holds round=2`: func(f *fixture) []byte { return f.signHeldRound("compute-1", 2, 4) },
		"does not state its round":       func(f *fixture) []byte { return f.signHeldRound("compute-1", 0, 3) },
	} {
		f := newLostRuntimeFixture(t)
		ballot := f.openProposal(f.buildSuccessor("kv-2", keepReplacement))
		f.runProbe(ballot, sign(f))
		f.requireInvalidBlock(expectedCause, ballot)
		ignoreHost := func(operator string) *pb.GovernanceAction {
			return f.buildSuccessor("kv-2", func(replaced *pb.ReplacedRuntime) { replaced.IgnoredHosts = []string{operator} })
		}
		f.requireRefusedAction("--ignore-hosts operator-1", ignoreHost("operator-2"))
		f.enactProposal(ignoreHost("operator-1"))
	}
}

func TestProposalCannotDelistAHostWithLaterRoundsUnnamed(t *testing.T) {
	f := newLostRuntimeFixture(t)
	f.commitBlock(f.signHeldRound("compute-1", 2, 4))
	others := slices.DeleteFunc(slices.Clone(f.Genesis.Runtimes[0].Hosts), func(name string) bool { return name == "operator-1" })
	proposal := f.buildProposal(buildHostsChange(others), f.buildSuccessor("kv-2", keepReplacement))
	f.requireInvalidBlock(`node="compute-1" holds round=2`, f.SignBallot("operator-0", proposal))
}

func keepAllRounds(replaced *pb.ReplacedRuntime) { replaced.RestoredRound = replaced.LastRound }

func TestSuccessorThatNeverStartedCanBeProposedAgain(t *testing.T) {
	f := newLostRuntimeFixture(t)
	f.enactProposal(f.buildSuccessor("kv-2", keepAllRounds))
	removal := []*pb.GovernanceAction{f.parseAction(`"retire_runtime": "kv-2"`), f.parseAction(`"set_hosts": {"runtime": "kv-2"}`)}

	started := f.forkChain(t)
	started.startRuntime("kv-2")
	started.enactProposal(removal...)
	started.requireRefusedAction(`already has successor="kv-2"`, started.buildSuccessor("kv-3", keepAllRounds))

	f.enactProposal(removal...)
	f.enactProposal(f.buildSuccessor("kv-3", keepAllRounds))
	require.Equal(t, "kv-3", f.readRegistry().Runtimes["kv"].Successor.Name)
}

// startRuntime registers ready hosts of a new runtime, and finalizes its first round.
func (f *fixture) startRuntime(runtime string) {
	f.commitBlock(f.registerHosts(runtime)...)
	f.advanceEpoch()
	f.commitBlock(f.buildChain(runtime, f.ReadCommittees(runtime).Current, 1, "first")...)
}

// registerHosts adds a node of each operator that offers runtime, and returns their statements of readiness.
func (f *fixture) registerHosts(runtime string) (statements [][]byte) {
	for _, operator := range f.Operators {
		node := runtime + "-" + operator
		f.commitBlock(f.signNewComputeNode(node, operator, runtime))
		statements = append(statements, f.SignStatement(node, 1, runtime))
	}
	return statements
}

func TestSuccessorThatIsLostBeforeItsFirstBackupRestartsFromItsInitialState(t *testing.T) {
	f := newLostRuntimeFixture(t)
	f.enactProposal(f.buildSuccessor("kv-2", keepAllRounds))
	f.startRuntime("kv-2")
	restart := f.buildSuccessor("kv-3", func(r *pb.ReplacedRuntime) { r.Name, r.RestoredRound, r.LastRound = "kv-2", 0, 1 })
	otherState := proto.CloneOf(restart)
	otherState.GetCreateRuntime().InitialStateRoot[0]++
	f.requireRefusedAction("restored_round=0 is outside", otherState)

	ballot := f.openProposal(restart)
	f.commitBlock(ballot)
	f.commitEmptyBlocks(21*time.Second, time.Second)
	f.commitBlock(ballot)
	require.True(t, proto.Equal(&pb.Successor{Name: "kv-3", LastRound: 1}, f.readRegistry().Runtimes["kv-2"].Successor))
}

func TestReplacementMustDeclareTheTrueRounds(t *testing.T) {
	f := newLostRuntimeFixture(t)
	for expectedCause, edit := range map[string]func(*pb.ReplacedRuntime){
		"is not registered":            func(r *pb.ReplacedRuntime) { r.Name = "other" },
		`"kv-2": it is not registered`: func(r *pb.ReplacedRuntime) { r.Name, r.RestoredRound, r.LastRound, r.KeyRuntime = "kv-2", 0, 0, "kv" },
		"has finalized round=3":        func(r *pb.ReplacedRuntime) { r.LastRound = 2 },
		"restored_round=0 is outside":  func(r *pb.ReplacedRuntime) { r.RestoredRound = 0 },
		"restored_round=4 is outside":  func(r *pb.ReplacedRuntime) { r.RestoredRound = 4 },
		`key_runtime="kv-2", expected`: func(r *pb.ReplacedRuntime) { r.KeyRuntime = "kv-2" },
	} {
		f.requireRefusedAction(expectedCause, f.buildSuccessor("kv-2", edit))
	}
	withoutState := f.buildSuccessor("kv-2", keepReplacement)
	withoutState.GetCreateRuntime().InitialStateRoot = nil
	f.requireRefusedAction("initial_state_root", withoutState)
	f.requireRefusedAction("successor is set only", f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.Successor = &pb.Successor{Name: "kv-2"} }))

	// A runtime that revives invalidates the proposal.
	ballot := f.openProposal(f.buildSuccessor("kv-2", keepReplacement))
	f.finalizeRound()
	f.requireInvalidBlock("has finalized round=4", ballot)
	// A backup of the last round loses nothing, and needs no probe.
	f.commitBlock(f.openProposal(f.buildSuccessor("kv-2", func(r *pb.ReplacedRuntime) { r.RestoredRound, r.LastRound = 4, 4 })))
	require.NotNil(t, f.readRegistry().Runtimes["kv"].Successor)
}

func TestProtocol3RefusesTheFieldsOfASuccessor(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	f.requireInvalidBlock("held_rounds is unknown", f.signHeldRound("compute-0", 1, 4))
	f.requireRefusedAction("replaced_runtime is unknown", f.buildSuccessor("kv-2", keepReplacement))
}
