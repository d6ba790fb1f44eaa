package execution

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func (r *testRuntime) listRoleEvents() (events []string) {
	r.executeRound(
		r.newRoleChange("grant_role", "provider:north", admin, member),
		r.newRoleChange("grant_role", "provider:north", admin, member),
		r.newRoleChange("grant_role", "auditor", member, member),
		r.newRoleChange("revoke_role", "provider:north", admin, member),
		r.newRoleChange("revoke_role", "provider:north", admin, member),
	)
	for _, outcome := range r.outcomes {
		require.Empty(r.t, outcome.Events)
		events = append(events, outcome.RoleEvent.GetName()+string(outcome.RoleEvent.GetData()))
	}
	return events
}

func TestEachChangeOfARoleEmitsOneEvent(t *testing.T) {
	data := fmt.Sprintf(`{"grantor":"%s","target":"%s","role":"provider:north"}`, admin, member)
	for _, r := range []*testRuntime{newBuiltinRuntime(t, "kv"), newWasmRuntime(t, "kv")} {
		require.Equal(t, []string{"maren.role_granted" + data, "", "", "maren.role_revoked" + data, ""}, r.listRoleEvents())
	}
	require.Equal(t, make([]string, 5), newBuiltinRuntimeOfEngine(t, "kv", protocol.MinAuditEngineVersion-1).listRoleEvents())
}
