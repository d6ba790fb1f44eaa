package ledger_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var initialRoot = bytes.Repeat([]byte{7}, protocol.HashSize)

func (f *fixture) buildImport(name string, edit func(*pb.RuntimeDescriptor)) *pb.GovernanceAction {
	action := f.buildRuntimeCreation(name, f.Genesis.Runtimes[0].Hosts...)
	descriptor := action.GetCreateRuntime()
	descriptor.InitialStateRoot, descriptor.EngineVersion = initialRoot, 4
	edit(descriptor)
	return action
}

func (f *fixture) requireRefusedAction(expectedCause string, action *pb.GovernanceAction) {
	f.t.Helper()
	f.requireInvalidBlock(expectedCause, f.SignBallot("operator-0", f.buildProposal(action)))
}

func keepDescriptor(*pb.RuntimeDescriptor) {}

func TestInitialStateNeedsProtocolAndEngineVersion4(t *testing.T) {
	earlier := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	earlier.requireRefusedAction("needs protocol_version=4", earlier.buildImport("imported", keepDescriptor))
	f := newFixture(t, ledgertest.Config{})
	f.requireRefusedAction("needs engine_version=4", f.buildImport("imported", func(d *pb.RuntimeDescriptor) { d.EngineVersion = 3 }))
	f.requireRefusedAction("initial_state_root", f.buildImport("imported", func(d *pb.RuntimeDescriptor) { d.InitialStateRoot = initialRoot[1:] }))
}

func TestInitialStateRootNeverChanges(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	f.enactProposal(f.buildImport("imported", keepDescriptor))
	buildUpgrade := func(root []byte) *pb.GovernanceAction {
		descriptor := f.readRegistry().Runtimes["imported"]
		descriptor.InitialStateRoot = root
		descriptor.MaxBatchTransactions--
		return &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpgradeRuntime{UpgradeRuntime: descriptor}}
	}
	f.requireRefusedAction("cannot change the initial_state_root", buildUpgrade(make([]byte, protocol.HashSize)))
	for _, root := range [][]byte{nil, initialRoot} {
		f.enactProposal(buildUpgrade(root))
		require.Equal(t, initialRoot, f.readRegistry().Runtimes["imported"].InitialStateRoot)
	}
}
