package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runPageStep runs a block of a page in the working directory.
func (n *network) runPageStep(page, marker string, environment ...string) string {
	n.t.Helper()
	return n.runShellScript(`cd "$DIRECTORY";`+readCodeBlock(n.t, page, marker), append(environment, "DIRECTORY="+n.workingDirectory)...)
}

func (n *network) writeWorkingFile(name, content string) {
	require.NoError(n.t, os.WriteFile(filepath.Join(n.workingDirectory, name), []byte(content), 0o600))
}

func TestMembersImportRowsByTheDocumentedSteps(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, 24*time.Hour)
	north, west := c.members[0], c.members[3]
	root := regexp.MustCompile(`root=[0-9a-f]{64}`).FindString(north.runPageStep("import.md", "cat > claims.jsonl"))
	require.NotEmpty(t, root)
	require.Contains(t, north.runFailing(1, "runtime", "import", "claims.jsonl", "--output", "claims.state"), "no import can reproduce")
	require.Contains(t, north.runPageStep("import.md", "--name old-claims"), "initial_state_"+root)
	for _, m := range c.members[1:] {
		runProgram(t, north.workingDirectory, "cp", "claims.jsonl", "claims.state", "old-claims-proposal.json", m.workingDirectory)
	}
	replaceInFile(t, filepath.Join(west.workingDirectory, "claims.jsonl"), "2000", "2001")
	require.Contains(t, west.runFailing(1, "runtime", "import", "claims.jsonl", "--verify", "claims.state"), "but claims.jsonl gives")
	for _, m := range c.members[:3] {
		require.Equal(t, 2, strings.Count(m.runPageStep("import.md", "--verify claims.state"), root))
	}

	for _, m := range c.members {
		m.updateNode(m.name+"-compute", "--runtimes", "kv,claims,old-claims")
	}
	west.waitUntil("a host says what it waits for", func() bool {
		return strings.Contains(west.readDebugPage("west-compute", "/readyz"), "runtime=old-claims: waiting for the initial state")
	})
	west.run("runtime", "import", "claims.jsonl", "--output", "other.state")
	require.Contains(t, west.runFailing(1, "runtime", "deploy", "--builtin", "claims", "--name", "old-claims", "--initial-state", "other.state"), "but the file has root=")
	west.writeWorkingFile("damaged.state", strings.Replace(west.readWorkingFile("claims.state"), "p-7", "p-8", 1))
	require.Contains(t, west.runFailing(1, "runtime", "deploy", "--builtin", "claims", "--name", "old-claims", "--initial-state", "damaged.state", "--timeout", "30s"), "file is damaged")
	require.Contains(t, west.runPageStep("import.md", "--name old-claims"), `Runtime old-claims runs builtin="claims"`)

	north.run("role", "grant", "old-claims", west.account, "payer:fund")
	require.Equal(t, "2000", west.run("get", "old-claims", "balance/fund"))
	require.Contains(t, west.runFailing(1, "get", "old-claims", "total"), "forbidden")
	require.Contains(t, west.run("tx", "old-claims", "settle", `{"provider":"north","claim":"c-1","payer":"fund"}`), `{"payer_balance":1500}`)
	require.Equal(t, "500", north.run("get", "old-claims", "balance/north"))
}

// The copies start while their sources are under load, and one host is down.
func TestBundledApplicationsStartFromTheirExports(t *testing.T) {
	t.Parallel()
	tracePath := writeTrace(t, 200, 10*time.Second)
	n := startNetwork(t, "--trace", tracePath, "--compute-nodes", "4", "--committee", "2+1", "--epoch", "2s")
	load := n.startLoad(tracePath)
	exports := map[string]string{}
	for _, application := range []string{"kv", "claims", "cohorts", "pharmacy"} {
		name := application + "-copy"
		n.waitUntil("the load has written rows", func() bool {
			n.run("export", application, "--output", "export.jsonl")
			exports[name] = n.readWorkingFile("export.jsonl")
			return strings.Count(exports[name], "\n") >= 10
		})
		lines := strings.Split(exports[name], "\n")
		rand.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		n.writeWorkingFile("rows.jsonl", strings.Join(lines, "\r\n"))
		n.run("runtime", "import", "rows.jsonl", "--output", name+".state")
		n.run("runtime", "deploy", "--builtin", application, "--name", name, "--initial-state", name+".state", "--wait=false")
		if application == "kv" {
			n.run("devnet", "kill", "compute-3")
		}
	}
	n.run("devnet", "start", "compute-3")
	load.finish()

	requireExports := func(flags ...string) {
		for name, expected := range exports {
			n.run(append([]string{"export", name, "--output", "export.jsonl"}, flags...)...)
			require.Equal(t, expected, n.readWorkingFile("export.jsonl"), name)
		}
	}
	for name := range exports {
		n.waitUntil(name+" has a round", func() bool { return n.getRuntime(name).Round > 0 })
	}
	requireExports("--node", "compute-3")
	// The round log of this host has every write log, but those do not rebuild the state.
	n.run("devnet", "stop", "compute-3")
	require.NoError(t, os.RemoveAll(filepath.Join(n.getNodePath("compute-3"), "data", "runtimes", "kv-copy", "state")))
	n.run("devnet", "start", "compute-3")
	requireExports("--node", "compute-3")
}

func TestModuleStartsFromImportedRows(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--runtimes", "1", "--compute-nodes", "3", "--committee", "2+1", "--epoch", "2s")
	n.run("runtime", "new", "visits")
	// The rows fill several chunks.
	var rows strings.Builder
	for index := range 150_000 {
		fmt.Fprintf(&rows, `{"key":"counter/%d","value":%[1]d}`+"\n", index)
	}
	n.writeWorkingFile("bad.jsonl", rows.String()+`{"key":"counter/a","value":"1"}`)
	require.Contains(t, n.runFailing(1, "runtime", "import", "bad.jsonl", "--module", "visits", "--output", "bad.state"), "bad.jsonl: line 150001: ")
	n.run("runtime", "import", "bad.jsonl", "--output", "bad.state")
	require.Contains(t, n.runFailing(1, "runtime", "deploy", "visits", "--initial-state", "bad.state"), "rejects line 150001 ")

	n.writeWorkingFile("rows.jsonl", rows.String())
	n.run("runtime", "import", "rows.jsonl", "--output", "visits.state")
	require.Contains(t, n.runFailing(1, "runtime", "deploy", "visits", "--initial-state", "visits.state", "--state-quota", "2000000"), "exceeds --state-quota")
	n.run("runtime", "deploy", "visits", "--initial-state", "visits.state")
	require.Contains(t, n.run("tx", "visits", "add", `{"counter":"99999","amount":1}`), `{"value":100000}`)
	n.run("devnet", "add-node", "--runtime", "visits")
	for _, node := range n.getStatus().ComputeNodes {
		require.Equal(t, "149999", n.run("get", "visits", "counter/149999", "--node", node), node)
	}
}
