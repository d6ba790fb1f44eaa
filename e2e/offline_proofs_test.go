package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/verify"
)

// listRoles returns "ACCOUNT ROLE" for each grant.
func (n *network) listRoles(runtime string, flags ...string) (grants []string) {
	var list struct {
		Grants []struct{ Account, Role string }
	}
	n.runJSON(&list, append([]string{"role", "list", runtime}, flags...)...)
	for _, grant := range list.Grants {
		grants = append(grants, grant.Account+" "+grant.Role)
	}
	return grants
}

func TestOutsiderChecksCallsValuesAndRolesOffline(t *testing.T) {
	t.Parallel()
	const claim = `{"provider":"north","claim":"c1","payer":"fund","patient":"p","day":1,"code":"x","amount":42000,"note":""}`
	n := startNetwork(t, "--compute-nodes", "3", "--committee", "2+1")
	initialRoles := n.listRoles("claims")
	n.run("role", "grant", "claims", "north", "provider:north", "--receipt", "grant.json", "--include-call")
	n.run("role", "grant", "claims", "examiner", "auditor")
	n.run("role", "grant", "kv", "north", "writer")
	submit := []string{"tx", "claims", "submit", claim, "--account", "north", "--idempotency-key", "c1", "--include-call", "--receipt"}
	n.run(append(submit, "call.json")...)
	// A repetition has another transaction, and must keep the saved call.
	require.Contains(t, n.run(append(submit, "call.json")...), `"replayed":true`)
	repetition := n.start(append(submit, "repetition.json")...)
	require.Zero(t, repetition.wait())
	require.Contains(t, repetition.stderr.String(), "the receipt does not include the call")

	value := n.run("get", "claims", "claim/north/c1", "--account", "examiner", "--proof", "value.json")
	require.Equal(t, n.run("get", "claims", "claim/north/c1"), value)
	require.Equal(t, "null", n.run("get", "claims", "claim/north/c2", "--proof", "absence.json"))
	require.Equal(t, value, n.run("get", "claims", "claim/north/c1", "--account", "north", "--proof", "scoped.json"))
	require.Contains(t, n.runFailing(1, "get", "claims", "claim/south/c1", "--account", "north", "--proof", "refused.json"), "covers the key")
	require.NoFileExists(t, filepath.Join(n.workingDirectory, "refused.json"))

	roles := n.listRoles("claims", "--account", "examiner")
	require.Len(t, roles, len(initialRoles)+2)
	for _, runtime := range []string{"claims", "kv"} {
		require.Contains(t, n.runFailing(1, "role", "list", runtime, "--account", "north"), "admin or auditor")
	}
	n.run("role", "revoke", "claims", "examiner", "auditor")
	require.Len(t, n.listRoles("claims"), len(initialRoles)+1)
	roleEvents := decodeEventLines(t, n.run("events", "claims", "--roles"))
	require.Equal(t, "maren.role_revoked", roleEvents[len(roleEvents)-1]["name"])
	require.Contains(t, n.runFailing(1, "events", "claims", "--roles", "--account", "north"), "auditor or admin")
	require.NotContains(t, n.run("events", "claims"), "maren.role")

	n.run("devnet", "down")
	reports := map[string]*verify.Report{}
	for _, name := range []string{"grant", "call", "repetition", "value", "scoped", "absence"} {
		reports[name] = &verify.Report{}
		n.runJSON(reports[name], "receipt", "verify", name+".json")
	}
	require.Equal(t, &verify.CallReport{Method: "submit", Args: []byte(claim)}, reports["call"].Call)
	require.Nil(t, reports["repetition"].Call)
	require.Equal(t, reports["call"].Account, reports["grant"].Call.Target)
	require.Contains(t, roles, reports["call"].Account+" provider:north")
	require.Equal(t, &verify.EntryReport{Key: "claim/north/c1", Found: true, Value: []byte(value)}, reports["value"].Entry)
	require.Equal(t, &verify.EntryReport{Key: "claim/north/c2"}, reports["absence"].Entry)
	require.Equal(t, reports["value"].Entry, reports["scoped"].Entry)
	require.JSONEq(t, fmt.Sprintf(`{"grantor":%q,"target":%q,"role":"provider:north"}`, reports["grant"].Account, reports["call"].Account),
		string(reports["grant"].Events[0].Data))
	information, err := os.Stat(filepath.Join(n.workingDirectory, "value.json"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, information.Mode())
}
