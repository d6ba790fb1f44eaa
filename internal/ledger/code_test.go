package ledger_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (f *fixture) signCompiledStatement(node string, wasmHash []byte) []byte {
	status := &pb.NodeStatus{}
	f.ReadRow(protocol.TableStatuses.Key(node), status)
	signed := f.Chain.SignMessage(f.NodeKeys[node].Node, protocol.DomainStatement, &pb.NodeStatement{
		Node: node, Sequence: status.GetStatement().GetSequence() + 1, Nonce: make([]byte, protocol.NonceSize),
		ReadyRuntimes: []string{"kv"}, CompiledWasmHashes: [][]byte{wasmHash},
	})
	return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}})
}

func TestUpgradeWaitsUntilAQuorumHasCompiledTheModule(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 1})
	oldDescriptorHash, wasmHash := f.getCommittee().DescriptorHash, bytes.Repeat([]byte{7}, protocol.HashSize)
	upgrade := f.buildRuntimeUpgrade(3)
	upgrade.GetUpgradeRuntime().Code = &pb.RuntimeDescriptor_WasmHash{WasmHash: wasmHash}
	f.enactProposal(upgrade)
	f.requireInvalidBlock("compiled_wasm_hashes", f.signCompiledStatement("compute-0", wasmHash[1:]))
	f.commitBlock(f.signCompiledStatement("compute-0", make([]byte, protocol.HashSize)), f.signCompiledStatement("compute-1", wasmHash), f.signCompiledStatement("compute-2", wasmHash))
	f.advanceEpoch()
	require.Equal(t, oldDescriptorHash, f.getCommittee().DescriptorHash)

	f.commitBlock(f.signCompiledStatement("compute-4", wasmHash))
	f.advanceEpoch()
	committee := f.getCommittee()
	require.NotEqual(t, oldDescriptorHash, committee.DescriptorHash)
	require.ElementsMatch(t, []string{"compute-1", "compute-2", "compute-4"}, []string{committee.Members[0].Node, committee.Members[1].Node, committee.Members[2].Node})
}

// Each engine version needs a compilation of its own.
func TestStatementFromBeforeAnEngineUpgradeDoesNotCountAsCompiled(t *testing.T) {
	wasmHash := bytes.Repeat([]byte{7}, protocol.HashSize)
	f := newFixture(t, ledgertest.Config{})
	commitStatements := func(compiledHashes ...[]byte) {
		var statements [][]byte
		for _, node := range f.ComputeNodes {
			status := &pb.NodeStatus{}
			f.ReadRow(protocol.TableStatuses.Key(node), status)
			signed := f.Chain.SignMessage(f.NodeKeys[node].Node, protocol.DomainStatement, &pb.NodeStatement{
				Node: node, Sequence: status.GetStatement().GetSequence() + 1, Nonce: make([]byte, protocol.NonceSize),
				ReadyRuntimes: []string{"kv"}, CompiledWasmHashes: compiledHashes, Versions: protocol.GetSupportedVersions(f.ReadSummary()),
			})
			statements = append(statements, protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}}))
		}
		f.commitBlock(statements...)
	}
	f.enactProposal(f.buildUpgrade(func(d *pb.RuntimeDescriptor) {
		d.Code, d.EngineVersion, d.ApplicationVersion = &pb.RuntimeDescriptor_WasmHash{WasmHash: wasmHash}, 2, 0
	}))
	commitStatements(wasmHash)
	f.advanceEpoch()
	require.EqualValues(t, 2, f.getCommittee().EngineVersion)
	f.enactProposal(f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.EngineVersion = 3 }))

	f.advanceEpoch()
	require.EqualValues(t, 2, f.getCommittee().EngineVersion)
	commitStatements(wasmHash, protocol.ComputeCompiledHash(wasmHash, 3, 3))
	f.advanceEpoch()
	require.EqualValues(t, 3, f.getCommittee().EngineVersion)
}
