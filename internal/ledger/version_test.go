package ledger_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func encodeMarker(version uint32) []byte {
	marker := &pb.VersionMarker{ProtocolVersion: version}
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_VersionMarker{VersionMarker: marker}})
}

// runToHalt commits blocks up to and including a halt height.
func (f *fixture) runToHalt() {
	f.enactProposal(f.parseAction(`"set_halt_height": %d`, f.Height+2))
	f.commitBlock()
}

func (f *fixture) upgradeProtocol() {
	f.runToHalt()
	require.True(f.t, f.proposeBlock().BeginsVersion)
}

// signVersions returns a node's next statement, in which it is ready for kv.
func (f *fixture) signVersions(node string, versions *pb.SupportedVersions) []byte {
	status := &pb.NodeStatus{}
	f.ReadRow(protocol.TableStatuses.Key(node), status)
	signed := f.Chain.SignMessage(f.NodeKeys[node].Node, protocol.DomainStatement, &pb.NodeStatement{
		Node: node, Sequence: status.GetStatement().GetSequence() + 1, Nonce: make([]byte, protocol.NonceSize),
		ReadyRuntimes: []string{"kv"}, Versions: versions,
	})
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}})
}

func (f *fixture) buildUpgrade(edit func(*pb.RuntimeDescriptor)) *pb.GovernanceAction {
	descriptor := f.readRegistry().Runtimes["kv"]
	edit(descriptor)
	return &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpgradeRuntime{UpgradeRuntime: descriptor}}
}

func TestProtocol1RefusesTheFieldsOfLaterVersions(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 1})
	transactions := [][]byte{
		f.signVersions("compute-0", &pb.SupportedVersions{}),
		f.SignBallot("operator-0", f.buildProposal(f.buildUpgrade(protocol.SetLatestVersions))),
	}
	for _, transaction := range transactions {
		f.requireInvalidBlock("unknown under protocol_version=1", transaction)
		_, err := f.Ledger.NewPool().Add(f.State, transaction)
		require.ErrorContains(t, err, "unknown under protocol_version=1")
	}
	f.upgradeProtocol()
	f.commitBlock(transactions...)

	network := ledgertest.NewNetwork(ledgertest.Config{ProtocolVersion: 1, EditDescriptor: protocol.SetLatestVersions})
	require.ErrorContains(t, ledger.ValidateGenesis(network.Genesis), "unknown under protocol_version=1")
}

func TestStateQuotaNeedsProtocol3AndEngineVersion3(t *testing.T) {
	setQuota := func(descriptor *pb.RuntimeDescriptor) {
		protocol.SetLatestVersions(descriptor)
		descriptor.StateQuotaBytes = 1 << 20
	}
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 2})
	ballot := f.SignBallot("operator-0", f.buildProposal(f.buildUpgrade(setQuota)))
	f.requireInvalidBlock("unknown under protocol_version=2", ballot)
	f.upgradeProtocol()
	f.commitBlock(ballot)

	for expected, config := range map[string]ledgertest.Config{
		"unknown under protocol_version=2": {ProtocolVersion: 2, EditDescriptor: setQuota},
		"needs engine_version=3": {EditDescriptor: func(descriptor *pb.RuntimeDescriptor) {
			setQuota(descriptor)
			descriptor.EngineVersion = 2
		}},
		"state_quota_bytes=-1 is outside": {EditDescriptor: func(descriptor *pb.RuntimeDescriptor) {
			setQuota(descriptor)
			descriptor.StateQuotaBytes = -1
		}},
	} {
		require.ErrorContains(t, ledger.ValidateGenesis(ledgertest.NewNetwork(config).Genesis), expected)
	}
}

func TestMarkerIsValidOnlyAloneInTheBlockAfterAHalt(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 1})
	marker, statement := encodeMarker(protocol.LatestProtocolVersion), f.SignStatement("compute-0", 1)
	f.requireInvalidBlock("only in the block after halt_height", marker)
	f.runToHalt()
	f.requireInvalidBlock("only transaction", marker, statement)
	f.requireInvalidBlock("only transaction", statement, marker)
	f.requireInvalidBlock("protocol_version=1 is outside", encodeMarker(1))
	f.requireInvalidBlock("needs protocol_version=5", encodeMarker(5))
	_, err := f.Ledger.NewPool().Add(f.State, marker)
	require.Error(t, err)

	require.Equal(t, [][]byte{marker}, f.selectTransactions(math.MaxInt, statement))
	require.NoError(t, f.commitBlock(marker).CheckProposal())
	require.EqualValues(t, 4, f.ReadSummary().ProtocolVersion)

	f.runToHalt()
	f.requireInvalidBlock("protocol_version=4 is outside", marker)
	require.NoError(t, f.proposeBlock(statement).CheckProposal())
}

func TestBlockWithoutMarkerGetsNoPrevoteButIsExecuted(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 1})
	f.runToHalt()
	require.ErrorContains(t, f.commitBlock().CheckProposal(), "lacks the marker")
	require.NoError(t, f.proposeBlock().CheckProposal())
	require.Zero(t, f.ReadSummary().ProtocolVersion)
}

func TestLedgerRefusesAVersionThatItLacks(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Config{ProtocolVersion: 5})
	require.ErrorContains(t, ledger.ValidateGenesis(network.Genesis), "needs protocol_version=5")

	f := newFixture(t, ledgertest.Config{})
	summary := f.ReadSummary()
	summary.ProtocolVersion = 5
	f.State = f.State.Apply(&pb.WriteLog{Writes: []*pb.Write{{Key: protocol.TableSummary.Key(""), Value: protocol.Marshal(summary)}}})
	_, err := f.CommitBlock()
	require.ErrorContains(t, err, "needs protocol_version=5")
}

func TestVersionsAreSealedOnceEnoughOperatorsStateThem(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 1})
	f.declareReady(f.ComputeNodes...)
	f.upgradeProtocol()
	f.enactProposal(f.buildUpgrade(protocol.SetLatestVersions))
	latest := protocol.GetSupportedVersions(f.ReadSummary())
	// The threshold for 3+2 of 6 is 4.
	for _, node := range f.ComputeNodes[:3] {
		f.commitBlock(f.signVersions(node, latest))
	}
	f.advanceEpoch()
	require.Zero(t, f.getCommittee().EngineVersion)

	f.commitBlock(f.signVersions("compute-3", latest))
	f.advanceEpoch()
	require.EqualValues(t, protocol.LatestEngineVersion, f.getCommittee().EngineVersion)
	require.ElementsMatch(t, f.ComputeNodes[:4], listMemberNodes(f.getCommittee())[:4], "nodes without the versions rank last")
}

func TestDescriptorSettingsAreValidated(t *testing.T) {
	f := newFixture(t, ledgertest.Config{EditDescriptor: protocol.SetLatestVersions})
	for expectedCause, edit := range map[string]func(*pb.RuntimeDescriptor){
		"engine_version=1 is below":      func(d *pb.RuntimeDescriptor) { d.EngineVersion = 0 },
		"application_version=1 is below": func(d *pb.RuntimeDescriptor) { d.ApplicationVersion = 0 },
		"expected none for a module":     func(d *pb.RuntimeDescriptor) { d.Code = &pb.RuntimeDescriptor_WasmHash{WasmHash: make([]byte, 32)} },
		"key_window_ms=-1 is outside":    func(d *pb.RuntimeDescriptor) { d.KeyWindowMs = -1 },
		"ready_wait_ms=-1 is outside":    func(d *pb.RuntimeDescriptor) { d.ReadyWaitMs = -1 },
		"retention_ms=999 is outside":    func(d *pb.RuntimeDescriptor) { d.RetentionMs = 999 },
		"archive_hosts":                  func(d *pb.RuntimeDescriptor) { d.ArchiveHosts = d.Hosts },
		"initial_state_root":             func(d *pb.RuntimeDescriptor) { d.InitialStateRoot = make([]byte, 32) },
	} {
		f.requireInvalidBlock(expectedCause, f.SignBallot("operator-0", f.buildProposal(f.buildUpgrade(edit))))
	}
	f.enactProposal(f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.KeyWindowMs = 60_000 }))
	require.EqualValues(t, 60_000, f.readRegistry().Runtimes["kv"].KeyWindowMs)
}
