package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestOpenBugRotationOfAStoppedValidatorGivesAMemberAThird(t *testing.T) {
	f := newUnevenFixture(t, 3)
	f.commitBlock(f.signUpdate("validator-1", f.DeriveValidatorKeys("rotated")))
	f.runToActivation()
	validators, heldCount := f.ReadSummary().Validators, 0
	for _, name := range validators {
		if f.readRegistry().Nodes[name].Registration.Operator == "operator-0" {
			heldCount++
		}
	}
	var violation error
	if 3*heldCount >= len(validators) {
		violation = fmt.Errorf("one operator holds %d of %d validators", heldCount, len(validators))
	}
	knownbug.ExpectFailure(t, "K12", "holds 2 of 6 validators", violation)
}

// A statement names a module by its hash alone, but each engine version needs a compilation of its own.
func TestOpenBugStatementFromBeforeAnEngineUpgradeCountsAsCompiled(t *testing.T) {
	wasmHash := bytes.Repeat([]byte{7}, protocol.HashSize)
	f := newFixture(t, ledgertest.Config{})
	commitStatements := func(f *fixture, compiledHashes ...[]byte) {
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
	commitStatements(f, wasmHash)
	f.advanceEpoch()
	require.EqualValues(t, 2, f.getCommittee().EngineVersion)
	f.enactProposal(f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.EngineVersion = 3 }))

	// The upgrade waits if the hosts withdraw the hash before the seal.
	withdrawn := f.forkChain(t)
	commitStatements(withdrawn)
	withdrawn.advanceEpoch()
	require.EqualValues(t, 2, withdrawn.getCommittee().EngineVersion)

	f.advanceEpoch()
	var violation error
	if engineVersion := f.getCommittee().EngineVersion; engineVersion != 2 {
		violation = fmt.Errorf("engine_version=%d was sealed on statements from before the vote", engineVersion)
	}
	knownbug.ExpectFailure(t, "compiled-engine-3", "engine_version=3 was sealed", violation)
}
