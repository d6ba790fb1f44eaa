package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMembersReplaceAdminsAsDocumented(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, 24*time.Hour)
	north, south, east, west := c.members[0], c.members[1], c.members[2], c.members[3]
	runStep := func(m *member, script string) string {
		return m.runShellScript(`cd "$DIRECTORY";`+script, "DIRECTORY="+c.exchangePath, "ADMIN="+m.account)
	}
	readStep := func(marker string) string { return readCodeBlock(t, "admins.md", marker) }
	replaceAdmins := func(newAdmin *member, flag string) {
		require.NoError(t, os.RemoveAll(filepath.Join(c.exchangePath, "admins.json")))
		require.Contains(t, runStep(newAdmin, readStep(flag)), `replace all admins of runtime "claims" with [`+newAdmin.account)
		for _, voter := range []*member{south, east, west} {
			runStep(voter, readStep("vote admins.json"))
		}
	}
	waitForGrant := func(newAdmin *member) {
		newAdmin.waitUntil("the new admin grants a role", func() bool {
			return strings.Contains(runStep(newAdmin, "set +e;"+readStep("role grant")+"echo status=$?"), "status=0")
		})
	}
	requireForbidden := func(m *member, arguments ...string) {
		p := m.start(arguments...)
		require.NotZero(t, p.wait(), "maren %q", arguments)
		require.Regexp(t, "forbidden|has no role", p.stdout.String()+p.stderr.String())
	}
	deposit := func(name string) []string {
		return []string{"tx", "claims", "deposit", `{"deposit":"` + name + `","party":"insurer","amount":1000}`}
	}

	t.Log("north's key is lost")
	north.run("role", "grant", "claims", west.account, "treasurer")
	requireForbidden(south, "role", "grant", "claims", south.account, "auditor")
	replaceAdmins(south, "--replace-admins")
	waitForGrant(south)
	requireForbidden(north, "role", "revoke", "claims", south.account, "admin")
	west.run(deposit("first")...)
	north.putValue("other-runtime")

	t.Log("south turns hostile, and gives roles to north")
	south.run("role", "grant", "claims", north.account, "admin")
	south.run("role", "grant", "claims", north.account, "treasurer")
	replaceAdmins(east, "--reset-roles")
	waitForGrant(east)
	for _, m := range []*member{north, south} {
		requireForbidden(m, "role", "revoke", "claims", east.account, "admin")
		requireForbidden(m, deposit("hostile")...)
	}
	east.run("role", "grant", "claims", west.account, "treasurer")

	t.Log("a restarted host and an empty one agree with the others")
	north.run("devnet", "kill", "north-compute")
	south.run("devnet", "wipe", "south-compute")
	c.runInParallel(c.members[:2], "devnet", "start", "--all")
	west.run(deposit("second")...)
	for _, m := range c.members {
		m.run("devnet", "ready", "--all")
		east.waitUntil(m.name+" has the second deposit", func() bool {
			return strings.Contains(east.run("get", "claims", "balance/insurer", "--node", m.name+"-compute"), "2000")
		})
		requireForbidden(south, "get", "claims", "balance/insurer", "--node", m.name+"-compute")
	}
	require.Empty(t, east.getStatus().Convicted)
}
