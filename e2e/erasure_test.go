package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

func (n *network) postCall(gatewayURL, runtime, key, call string) string {
	n.t.Helper()
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodPost, gatewayURL+"/v1/runtimes/"+runtime+"/transactions", strings.NewReader(call))
	require.NoError(n.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + n.readGatewayToken()}, "Idempotency-Key": {key}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(n.t, errors.Join(err, response.Body.Close()))
	require.Equal(n.t, http.StatusOK, response.StatusCode, "%s", content)
	return string(content)
}

// setRetention enacts one retention for runtimes.
func (n *network) setRetention(retention string, runtimes ...string) {
	n.t.Helper()
	arguments := []string{"governance", "propose", "--output", filepath.Join(n.t.TempDir(), "proposal.json")}
	for _, runtime := range runtimes {
		n.writeWorkingFile(runtime+".toml", fmt.Sprintf("format_version = 1\nname = %q\nretention = %q\n", runtime, retention))
		arguments = append(arguments, "--upgrade-runtime", runtime+".toml")
	}
	n.run(arguments...)
	n.enactProposalFile(arguments[3])
}

// waitUntilFound waits until a file of each of the patterns holds text.
func (n *network) waitUntilFound(root, text string, patterns ...string) {
	n.t.Helper()
	n.waitUntil(fmt.Sprintf("the text is in files like %q", patterns), func() bool {
		paths, _ := searchFiles(n.t, root, text)
		patterns = slices.DeleteFunc(patterns, func(pattern string) bool { return slices.ContainsFunc(paths, regexp.MustCompile(pattern).MatchString) })
		return len(patterns) == 0
	})
}

// waitUntilErased searches the home, with its nodes, logs and gateway, and the working directory.
func (n *network) waitUntilErased(texts ...string) {
	n.t.Helper()
	var paths []string
	defer func() { require.Empty(n.t, paths) }()
	n.waitUntil("no file holds the erased texts", func() bool {
		homePaths, isHomeComplete := searchFiles(n.t, n.homePath, texts...)
		workingPaths, isWorkingComplete := searchFiles(n.t, n.workingDirectory, texts...)
		paths = slices.Concat(homePaths, workingPaths)
		return len(paths) == 0 && isHomeComplete && isWorkingComplete
	})
}

// The first retention is long, so that the search for what is not yet erased depends on no speed.
func TestDeletedDataLeavesEveryFile(t *testing.T) {
	t.Parallel()
	const syncedNode, laggingNode = "compute-2", "compute-3"
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+2", "--epoch", "1h")
	for _, grant := range [][]string{{"cohorts", "eraser"}, {"cohorts", "registrar"}, {"cohorts", "investigator"}, {"claims", "eraser"}, {"claims", "provider:north"}} {
		n.run("role", "grant", grant[0], n.run("account", "key"), grant[1])
	}
	subject, patient, overwritten, kept := rand.Text(), rand.Text(), rand.Text(), rand.Text()
	gatewayURL, killGateway := n.startHTTPServer("gateway")
	n.run("tx", "cohorts", "create", `{"cohort":"trial","capacity":9}`)
	consent := fmt.Sprintf(`{"method":"consent","args":{"cohort":"trial","subject":%q,"until":9}}`, subject)
	require.Contains(t, n.postCall(gatewayURL, "cohorts", "consent-1", consent), subject)
	n.waitUntilFound(n.homePath, subject, `/write-ahead-`, `/proposals-`, `/receipts-`, `^/gateway/`)

	// Enough rows for several pages, and one value with its own record. The input file is its owner's to delete.
	lines := []string{`{"runtime":"cohorts",` + consent[1:], fmt.Sprintf(`{"runtime":"claims","method":"submit","args":`+
		`{"provider":"north","claim":"c1","payer":"acme","patient":%q,"day":1,"code":"x","amount":5,"note":%q}}`, patient, strings.Repeat(patient, 80))}
	for index := range 300 {
		lines = append(lines, fmt.Sprintf(`{"runtime":"cohorts","method":"consent","args":{"cohort":"trial","subject":"%s%d","until":9}}`, rand.Text(), index))
	}
	for key, value := range map[string]string{"overwritten": overwritten, "kept": kept} {
		lines = append(lines, fmt.Sprintf(`{"runtime":"kv","method":"put","args":{"key":%q,"value":%q}}`, key, value))
	}
	inputPath := filepath.Join(t.TempDir(), "calls.jsonl")
	require.NoError(t, os.WriteFile(inputPath, []byte(strings.Join(lines, "\n")), 0o600))
	require.Contains(t, n.run("submit", inputPath, "--state", "bulk-state"), subject)
	require.Contains(t, n.run("submit", inputPath, "--state", "bulk-state"), subject, "a repetition has lost the events")
	// A stop commits the state.
	n.run("devnet", "restart", "compute-0", laggingNode)
	n.run("devnet", "stop", laggingNode)
	n.waitUntilFound(n.homePath, patient, `compute-0/.*/state/`, `compute-3/.*/state/`)

	n.run("tx", "cohorts", "erase", fmt.Sprintf(`{"cohort":"trial","subjects":[%q]}`, subject))
	n.run("tx", "claims", "erase", `{"provider":"north","claims":["c1"]}`)
	// A shorter history would be replayed, and not synced.
	sender, keys := n.openClient(client.Options{})
	for range protocol.MaxFetchRounds + 1 {
		_, err := sender.ExecuteCall(t.Context(), keys.GetDefaultAccountKey(), client.Call{Runtime: "cohorts", Method: "close", Args: []byte(`{"cohort":"absent"}`)})
		require.NoError(t, err)
	}
	n.run("tx", "kv", "put", `{"key":"overwritten","value":""}`)
	n.run("devnet", "wipe", syncedNode)
	n.run("devnet", "restart", syncedNode)
	n.waitUntilFound(n.getNodePath(syncedNode), subject, `/rounds/backfill-`)

	n.setRetention("4s", "cohorts", "claims", "kv")
	n.run("devnet", "start", laggingNode)
	// A running gateway would learn of the vote only within a minute.
	killGateway()
	gatewayURL, _ = n.startHTTPServer("gateway")
	// This value lives and expires entirely under the short retention.
	n.postCall(gatewayURL, "kv", "put-1", fmt.Sprintf(`{"method":"put","args":{"key":"%s","value":1}}`, overwritten))
	n.postCall(gatewayURL, "kv", "delete-1", fmt.Sprintf(`{"method":"delete","args":{"key":"%s"}}`, overwritten))
	startTime := time.Now()
	n.waitUntilErased(subject, patient, overwritten)
	t.Logf("erased after %v", time.Since(startTime))

	n.waitUntilFound(n.homePath, kept, `compute-0/.*/state/`, `compute-2/.*/state/`, `compute-3/.*/state/`)
	require.Contains(t, n.run("get", "claims", "claim/north/c1"), `"patient":""`)
	// Neither repetition executes again, which would bring the subject back.
	require.Contains(t, n.postCall(gatewayURL, "cohorts", "consent-1", consent), `"erased":true`)
	require.Contains(t, n.run("submit", inputPath, "--state", "bulk-state"), `"erased":true`)
	require.Equal(t, "null", n.run("get", "cohorts", "subject/trial/"+subject))
}

func TestOutageBeyondTheRetentionLosesNothingAndADelistedHostErases(t *testing.T) {
	t.Parallel()
	const retention, delistedNode, wipedNode = 2 * time.Second, "compute-3", "compute-2"
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+1", "--epoch", "2s", "--retention", retention.String())
	value := rand.Text()
	n.putValues("key", value, 3)
	n.run("devnet", "kill", "--all")
	n.run("devnet", "wipe", wipedNode)
	time.Sleep(3 * retention)
	n.run("devnet", "start", "--all")
	n.run("devnet", "ready", "--all")
	for _, node := range []string{"compute-0", "compute-1", wipedNode, delistedNode} {
		require.Equal(t, `"`+value+`"`, n.run("get", "kv", "key2", "--node", node))
	}

	n.waitUntilFound(n.getNodePath(delistedNode), value, `/state/`)
	proposalPath := filepath.Join(t.TempDir(), "proposal.json")
	n.run("governance", "propose", "--set-hosts", "kv=operator-0,operator-1,operator-2", "--output", proposalPath)
	n.enactProposalFile(proposalPath)
	n.waitUntil("the delisted host has deleted its copy", func() bool {
		paths, isComplete := searchFiles(t, n.getNodePath(delistedNode), value)
		return isComplete && len(paths) == 0
	})
	require.NoDirExists(t, n.getRuntimePath(delistedNode))
	require.Equal(t, `"`+value+`"`, n.run("get", "kv", "key2"))
	n.run("devnet", "ready", delistedNode)
}
