package execution

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const roleChanged, roleUnchanged = `{"changed":true}`, `{"changed":false}`

// replaceAdmins changes the descriptor as the ledger does.
func (r *testRuntime) replaceAdmins(account protocol.PublicKey, revokesAllRoles bool) {
	descriptor := r.engine.descriptor
	descriptor.Admins = [][]byte{account[:]}
	descriptor.AdminGeneration++
	if revokesAllRoles {
		descriptor.RoleResetGeneration = descriptor.AdminGeneration
	}
}

func (r *testRuntime) newRoleChange(method, role string, signer, target protocol.PublicKey) *protocol.Transaction {
	return r.newTransaction(method, `{"role":"`+role+`"}`, func(body *pb.TransactionBody) { body.Account, body.Target = signer[:], target[:] })
}

func (r *testRuntime) requireRoles(account protocol.PublicKey, expected ...string) {
	r.t.Helper()
	roles, err := ListRoles(r.state, account)
	require.NoError(r.t, err)
	require.Equal(r.t, expected, roles)
	hasRole, err := HasAnyRole(r.state, account)
	require.NoError(r.t, err)
	require.Equal(r.t, len(expected) > 0, hasRole)
}

func TestReplacementRevokesEveryOtherAdmin(t *testing.T) {
	hidden := protocol.PublicKey{3}
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")} {
		r.grantRoles("writer")
		r.executeRound(r.newRoleChange("grant_role", "admin", admin, hidden))
		r.replaceAdmins(member, false)
		require.Equal(t, []string{"forbidden", "forbidden", roleChanged, roleUnchanged, rowWasAbsent}, r.executeRound(
			r.newRoleChange("revoke_role", "admin", admin, member),
			r.newRoleChange("grant_role", "admin", hidden, hidden),
			r.newRoleChange("grant_role", "auditor", member, member),
			r.newRoleChange("revoke_role", "admin", member, hidden),
			r.newTransaction("put", `{"key":"k","value":1}`),
		))
		r.requireRoles(admin, "writer")
		r.requireRoles(hidden)
		r.requireRoles(member, "admin", "auditor")

		t.Log("a replacement applies once, and a former admin can get the role again")
		require.Equal(t, []string{roleChanged, roleChanged}, r.executeRound(
			r.newRoleChange("grant_role", "admin", member, admin),
			r.newRoleChange("revoke_role", "admin", admin, member),
		))
		r.executeRound()
		r.requireRoles(member, "auditor")
		r.requireRoles(admin, "admin", "writer")

		t.Log("the members can name the same account again")
		r.replaceAdmins(member, false)
		r.executeRound()
		r.requireRoles(member, "admin", "auditor")
		r.requireRoles(admin, "writer")
	}
}

func TestRoleResetFreesTheQuotaThatAdminsHaveFilled(t *testing.T) {
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")} {
		r.engine.descriptor.StateQuotaBytes = 1 << 20
		r.grantRoles("writer")
		first := r.newTransaction("put", `{"key":"k","value":1}`, setKey("first", r.timeUnixMs))
		r.executeRound(first)
		repetition := formatRepetition(first.ID[:], r.parent.Input.Round)
		var grants []*protocol.Transaction
		for index := range 1000 {
			grants = append(grants, r.newRoleChange("grant_role", "admin", admin, protocol.PublicKey{0xee, byte(index), byte(index >> 8)}))
		}
		r.executeRound(grants...)
		r.replaceAdmins(member, false)
		require.Equal(t, []string{"quota_exceeded"}, r.executeRound(r.newRoleChange("grant_role", "writer", member, member)))

		// No round has the descriptor of the reset itself.
		r.replaceAdmins(admin, true)
		r.replaceAdmins(member, false)
		require.Equal(t, []string{"forbidden", roleChanged, rowExisted, repetition}, r.executeRound(
			r.newTransaction("put", `{"key":"k","value":2}`),
			r.newRoleChange("grant_role", "writer", member, member),
			r.newTransaction("put", `{"key":"k","value":3}`, signAsMember),
			r.newTransaction("put", `{"key":"k","value":1}`, setKey("first", r.timeUnixMs)),
		))
		r.requireRoles(admin)
		require.Less(t, r.measureRows(protocol.RoleSpace), int64(100))

		r.replaceAdmins(admin, false)
		r.executeRound()
		r.requireRoles(member, "writer")
	}
}

func TestReplacementGivesTheSameRoundInParallelAndInAGuest(t *testing.T) {
	for _, revokesAllRoles := range []bool{false, true} {
		native, guest := newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")
		native.engine.minPartitionSize = 1
		executeOnBoth(native, guest, native.newRoleChange("grant_role", "writer", admin, admin))
		native.replaceAdmins(member, revokesAllRoles)
		guest.replaceAdmins(member, revokesAllRoles)
		var transactions []*protocol.Transaction
		for index := range 200 {
			transactions = append(transactions,
				native.newTransaction("put", formatLargeRow(index)),
				native.newRoleChange("grant_role", "admin", member, protocol.PublicKey{0xee, byte(index)}))
		}
		answers := executeOnBoth(native, guest, transactions...)
		require.Equal(t, revokesAllRoles, answers[0] == "forbidden")
	}
}
