package ledger_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func buildAdminReplacement(revokesAllRoles bool, admins ...[]byte) *pb.GovernanceAction {
	replacement := &pb.AdminReplacement{Runtime: "kv", Admins: admins, RevokesAllRoles: revokesAllRoles}
	return &pb.GovernanceAction{Kind: &pb.GovernanceAction_ReplaceAdmins{ReplaceAdmins: replacement}}
}

func (f *fixture) readDescriptorInForce() *pb.RuntimeDescriptor {
	descriptor := &pb.RuntimeDescriptor{}
	f.ReadRow(protocol.TableDescriptors.Key(protocol.Hash(f.getCommittee().DescriptorHash).String()), descriptor)
	return descriptor
}

func TestAdminReplacementDoesNotWaitForNewCode(t *testing.T) {
	f := newFixture(t, ledgertest.Config{EditDescriptor: protocol.SetLatestVersions})
	account := f.DeriveKey("new admin").PublicBytes()
	f.enactProposal(f.buildUpgrade(func(d *pb.RuntimeDescriptor) {
		d.Code, d.ApplicationVersion = &pb.RuntimeDescriptor_WasmHash{WasmHash: bytes.Repeat([]byte{7}, protocol.HashSize)}, 0
	}))
	f.enactProposal(buildAdminReplacement(true, f.AdminKey.PublicBytes()))
	f.enactProposal(buildAdminReplacement(false, account, account))
	for range 2 {
		f.advanceEpoch()
		inForce := f.readDescriptorInForce()
		require.Equal(t, "kv", inForce.GetBuiltin())
		require.Equal(t, [][]byte{account}, inForce.Admins)
		require.Equal(t, []uint64{2, 1}, []uint64{inForce.AdminGeneration, inForce.RoleResetGeneration})
	}
	f.finalizeRound()
}

func TestInvalidAdminReplacementsAreRefused(t *testing.T) {
	requireRefused := func(f *fixture, expectedCause string, action *pb.GovernanceAction) {
		f.requireInvalidBlock(expectedCause, f.SignBallot("operator-0", f.buildProposal(action)))
	}
	f := newFixture(t, ledgertest.Config{EditDescriptor: protocol.SetLatestVersions})
	account := f.DeriveKey("new admin").PublicBytes()
	requireRefused(f, "admin_count=0", buildAdminReplacement(false))
	requireRefused(f, "admins", buildAdminReplacement(false, account[1:]))
	requireRefused(f, "admins", buildAdminReplacement(false, make([]byte, protocol.PublicKeySize)))
	requireRefused(f, "only by replace_admins", f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.AdminGeneration = 1 }))

	earlierBallot := f.openProposal(f.buildRuntimeUpgrade(3))
	f.enactProposal(buildAdminReplacement(true, account))
	f.requireInvalidBlock("superseded", earlierBallot)
	requireRefused(f, "only by replace_admins", f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.RoleResetGeneration = 0 }))
	f.enactProposal(f.parseAction(`"retire_runtime": "kv"`))
	requireRefused(f, "is retired", buildAdminReplacement(false, account))

	f = newFixture(t, ledgertest.Config{EditDescriptor: func(d *pb.RuntimeDescriptor) { d.EngineVersion = 3 }})
	requireRefused(f, "engine_version=3", buildAdminReplacement(false, account))

	f = newFixture(t, ledgertest.Config{ProtocolVersion: 3, EditDescriptor: protocol.SetLatestVersions})
	requireRefused(f, "unknown under protocol_version=3", buildAdminReplacement(false, account))
	requireRefused(f, "unknown under protocol_version=3", f.buildUpgrade(func(d *pb.RuntimeDescriptor) { d.AdminGeneration = 1 }))
}
