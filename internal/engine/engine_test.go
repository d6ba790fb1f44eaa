package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func signAsMember(body *pb.TransactionBody) { body.Account = member[:] }
func targetMember(body *pb.TransactionBody) { body.Target = member[:] }

func TestRoleChangeAppliesWithinRound(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	const increment = `{"key":"k","delta":1}`
	require.Equal(t, []string{"forbidden", `{"changed":true}`, `{"changed":false}`, `{"value":1}`, `{"changed":true}`, `{"changed":false}`, "forbidden"}, r.executeRound(
		r.newTransaction("increment", increment, signAsMember),
		r.newTransaction("grant_role", `{"role":"writer"}`, targetMember),
		r.newTransaction("grant_role", `{"role":"writer"}`, targetMember),
		r.newTransaction("increment", increment, signAsMember),
		r.newTransaction("revoke_role", `{"role":"writer"}`, targetMember),
		r.newTransaction("revoke_role", `{"role":"writer"}`, targetMember),
		r.newTransaction("increment", increment, signAsMember),
	))
}

func TestTransactionExecutesAtMostOnce(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.grantRoles("writer")
	succeeding, failing := r.newTransaction("increment", `{"key":"k","delta":1}`), r.newTransaction("increment", `{}`)
	require.Equal(t, []string{`{"value":1}`, "invalid_args"}, r.executeRound(succeeding, failing, succeeding, failing))
	for range 30 {
		require.Empty(t, r.executeRound(succeeding, failing))
		r.timeUnixMs += 30_000
	}
}
