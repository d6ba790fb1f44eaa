package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestRoleListIsCompleteOverSeveralPages(t *testing.T) {
	f := newFixture(t, Options{})
	initial, err := f.client.ListRoles(f.ctx, f.AdminKey, "kv", 0)
	require.NoError(t, err)
	require.Contains(t, initial.Grants, Grant{f.AdminKey.Public(), "admin"})

	expected := initial.Grants
	var grants []*protocol.Transaction
	for index := range protocol.MaxReadRows + 10 {
		role := fmt.Sprint("site:", index)
		grants = append(grants, f.SignCall("kv", "grant_role", fmt.Sprintf(`{"role":%q}`, role)))
		expected = append(expected, Grant{f.AdminKey.Public(), role})
	}
	round := f.FinalizeRound("kv", grants...)
	list, err := f.client.ListRoles(f.ctx, f.AdminKey, "kv", round.Number)
	require.NoError(t, err)
	require.Len(t, list.Grants, len(expected))
	require.Subset(t, list.Grants, expected)
}

func TestRoleListOmitsReplacedAdmins(t *testing.T) {
	f := newFixture(t, Options{})
	newAdmin := f.GrantRoles("kv", "writer")
	f.ReplaceAdmins("kv", newAdmin.Public())
	round := f.FinalizeRound("kv")
	list, err := f.client.ListRoles(f.ctx, newAdmin, "kv", round.Number)
	require.NoError(t, err)
	require.Contains(t, list.Grants, Grant{newAdmin.Public(), "admin"})
	require.Contains(t, list.Grants, Grant{f.AdminKey.Public(), "writer"})
	require.NotContains(t, list.Grants, Grant{f.AdminKey.Public(), "admin"})
}

func TestHostsCannotOmitARole(t *testing.T) {
	f := newFixture(t, Options{})
	_, err := f.client.ListRoles(f.ctx, f.AdminKey, "kv", 0)
	require.NoError(t, err)
	f.SetFault(mocknet.AlterResponses(func(response *pb.Response) {
		if proof := response.GetRead().GetProof(); proof != nil {
			proof.Rows = proof.Rows[1:]
		}
	}), f.ComputeNodes...)
	ctx, cancel := context.WithTimeout(f.ctx, 300*time.Millisecond)
	defer cancel()
	_, err = f.client.ListRoles(ctx, f.AdminKey, "kv", 0)
	require.Error(t, err)
}

func TestEarlierEnginesRefuseRoleListsRoleEventsAndProofsOfValues(t *testing.T) {
	f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion2: true}), Options{})
	_, err := f.client.ListRoles(f.ctx, f.AdminKey, "kv", 0)
	require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED), err)
	_, err = f.collectRoleEvents(f.AdminKey, Cursor{})
	require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED), err)
	_, _, err = f.client.ProveKey(f.ctx, f.AdminKey, KeyQuery{Runtime: "kv", Key: "a"})
	require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_UNSUPPORTED), err)
}
