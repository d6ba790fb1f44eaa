package e2e

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
)

func newClaimCall(provider, claim, payer, patient string) client.Call {
	return client.Call{Runtime: "claims", Method: "submit", Args: fmt.Appendf(nil,
		`{"provider":%q,"claim":%q,"payer":%q,"patient":%q,"day":1,"code":"x","amount":5,"note":""}`, provider, claim, payer, patient)}
}

func TestScopedAccountsReadTheirOwnDataAndNoOther(t *testing.T) {
	t.Parallel()
	const claimCount = 1200
	n := startNetwork(t, "--epoch", "4s")
	for account, role := range map[string]string{"north": "provider:north", "south": "provider:south", "acme": "payer:acme"} {
		n.run("role", "grant", "claims", account, role)
	}
	networkClient, keys := n.openClient(client.Options{})
	north := keys.GetAccountKey("north")
	var calls []client.Call
	for index := range claimCount {
		calls = append(calls, newClaimCall("north", fmt.Sprint("c", index), "acme", fmt.Sprint("p", index)))
	}
	results, err := networkClient.ExecuteSequence(t.Context(), north, calls)
	require.NoError(t, err)
	for _, result := range results {
		require.NoError(t, result.Err)
	}
	rivals, err := networkClient.ExecuteCall(t.Context(), keys.GetAccountKey("south"), newClaimCall("south", "c1", "zenith", "p1"))
	require.NoError(t, err)

	require.Contains(t, n.run("get", "claims", "claim/north/c7", "--account", "north"), `"patient":"p7"`)
	require.Contains(t, n.run("get", "claims", "claim/north/c7", "--account", "acme"), `"patient":"p7"`)
	require.Equal(t, "null", n.run("get", "claims", "claim/south/c1", "--account", "acme", "--min-round", fmt.Sprint(rivals.Round)))
	require.Contains(t, n.run("export", "claims", "claim/north/", "--output", "own.jsonl", "--account", "north"), fmt.Sprint(`"entry_count":`, claimCount))
	events := n.run("events", "claims", "--account", "acme")
	require.Equal(t, claimCount, strings.Count(events, "claim_changed"))
	require.NotContains(t, events, "south")
	for _, command := range [][]string{{"get", "claims", "claim/south/c1"}, {"list", "claims", "claim/"}, {"export", "claims", "--output", "all.jsonl"}} {
		require.Contains(t, n.runFailing(1, append(command, "--account", "north")...), "get the role auditor")
	}
	n.run("receipt", "fetch", "claims", rivals.TransactionID.String(), "--account", "south")
	n.runFailing(3, "receipt", "fetch", "claims", rivals.TransactionID.String(), "--account", "north")
	checkScopedGateway(n, claimCount)

	// Each page is read after a later round, and the last two epochs after the first.
	query := client.PrefixQuery{Runtime: "claims", Prefix: "claim/north/", Limit: 1}
	first, token, err := networkClient.ReadPage(t.Context(), north, query, "")
	require.NoError(t, err)
	lastEpoch := n.getStatus().Epoch + 2
	n.waitUntil("two epochs have passed", func() bool {
		isLast := n.getStatus().Epoch >= lastEpoch
		_, err := networkClient.ExecuteCall(t.Context(), north, newClaimCall("north", rand.Text(), "acme", rand.Text()))
		require.NoError(t, err)
		var page *client.Page
		page, token, err = networkClient.ReadPage(t.Context(), north, query, token)
		require.NoError(t, err)
		require.Equal(t, first.Round, page.Round)
		return isLast
	})
}

func checkScopedGateway(n *network, claimCount int) {
	output, kill := n.startStreaming("gateway", "--listen", "127.0.0.1:0", "--account", "north")
	defer kill()
	require.True(n.t, output.Scan())
	baseURL := strings.TrimPrefix(output.Text(), "Listening on ") + "/v1/runtimes/claims/"
	type answer struct {
		Entries, Events []json.RawMessage
		Next            string
	}
	fetchAnswer := func(path string, expectedStatus int) (decoded answer) {
		request, err := http.NewRequestWithContext(n.t.Context(), http.MethodGet, baseURL+path, nil)
		require.NoError(n.t, err)
		request.Header.Set("Authorization", "Bearer "+n.readGatewayToken())
		response, err := http.DefaultClient.Do(request)
		require.NoError(n.t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(n.t, err)
		require.NoError(n.t, response.Body.Close())
		require.Equal(n.t, expectedStatus, response.StatusCode, "%s", body)
		require.NoError(n.t, json.Unmarshal(body, &decoded))
		return decoded
	}
	first := fetchAnswer("entries?prefix=claim/north/&limit=1000", http.StatusOK)
	require.Len(n.t, append(first.Entries, fetchAnswer("entries?limit=1000&page="+first.Next, http.StatusOK).Entries...), claimCount)
	require.Len(n.t, fetchAnswer("events?cursor=1.0.0&limit=5", http.StatusOK).Events, 5)
	fetchAnswer("value?key=claim/south/c1", http.StatusForbidden)
}

func TestAttestedReadsNeedAQuorumAndProofsDoNot(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "5", "--epoch", "1h")
	n.run("role", "grant", "claims", "treasurer", "treasurer")
	n.run("tx", "claims", "deposit", `{"deposit":"d","party":"acme","amount":7}`, "--account", "treasurer")
	nodes := n.getRuntime("claims").Primary
	getTotal := []string{"get", "claims", "total", "--account", "treasurer", "--node", nodes[0]}

	n.run("devnet", "fault", nodes[0], "incomplete-reads")
	n.waitUntil("the client rejects the host's forged answer", func() bool {
		p := n.start(append(getTotal, "--timeout", "2s")...)
		if p.wait() == 0 {
			require.Equal(t, "7\n", p.stdout.String())
		}
		return strings.Contains(p.stderr.String(), "does not cover this query and answer")
	})
	n.run("devnet", "fault", nodes[0], "none")

	n.run("devnet", "pause", nodes[1])
	n.run("devnet", "kill", nodes[2])
	require.Equal(t, "7", n.run(getTotal...))
	n.run("devnet", "kill", n.getRuntime("claims").Backup[0])
	require.Contains(t, n.runFailing(1, append(getTotal, "--timeout", "5s")...), "fewer than quorum=3")
	require.Equal(t, "7", n.run("get", "claims", "total"))
	n.run("devnet", "resume", nodes[1])
	require.Equal(t, "7", n.run(getTotal...))
}
