package e2e

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/verify"
)

// startStreaming starts a command whose standard output is read while it runs.
func (n *network) startStreaming(arguments ...string) (output *bufio.Scanner, kill func()) {
	ctx, cancel := context.WithTimeout(n.t.Context(), waitTimeout)
	command := exec.CommandContext(ctx, binaryPath, append(arguments, "--home", n.homePath)...)
	command.Stderr = n.t.Output()
	pipe, err := command.StdoutPipe()
	require.NoError(n.t, errors.Join(err, command.Start()))
	kill = sync.OnceFunc(func() { cancel(); _ = command.Wait() })
	n.t.Cleanup(kill)
	return bufio.NewScanner(pipe), kill
}

func (n *network) startHTTPServer(command string) (url string, kill func()) {
	output, kill := n.startStreaming(command, "--listen", "127.0.0.1:0")
	require.True(n.t, output.Scan())
	return strings.TrimPrefix(output.Text(), "Listening on "), kill
}

func (n *network) readGatewayToken() string {
	token, err := os.ReadFile(filepath.Join(n.homePath, "gateway", "token"))
	require.NoError(n.t, err)
	return strings.TrimSpace(string(token))
}

// readCodeBlock returns the fenced block of a page that contains marker.
func readCodeBlock(t *testing.T, page, marker string) string {
	content, err := os.ReadFile(filepath.Join("..", "docs", page))
	require.NoError(t, err)
	match := regexp.MustCompile("```(?:sh|go|js|toml)\n((?:[^`]|`[^`])*" + regexp.QuoteMeta(marker) + "(?s:.*?))```").FindSubmatch(content)
	require.NotNil(t, match, "page=%s has no block with marker=%q", page, marker)
	return string(match[1])
}

func (n *network) runShellScript(script string, environment ...string) string {
	command := exec.CommandContext(n.t.Context(), "bash", "-euo", "pipefail", "-c", script)
	command.Dir = n.t.TempDir()
	command.Env = slices.Concat(os.Environ(), environment, []string{
		home.EnvironmentVariable + "=" + n.homePath, "PATH=" + filepath.Dir(n.binaryPath) + ":" + os.Getenv("PATH"),
	})
	output, err := command.CombinedOutput()
	require.NoError(n.t, err, "%s", output)
	return string(output)
}

func TestDocumentedInterfacesSettleClaims(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	gatewayURL, _ := n.startHTTPServer("gateway")
	output := n.runShellScript(readCodeBlock(t, "gateway.md", "call_gateway"), "GATEWAY="+gatewayURL, "TOKEN="+n.readGatewayToken())
	require.Contains(t, output, `{"value":42000,`)
	require.Contains(t, output, `"status":"settled"}}],"cursor"`)

	relayURL, _ := n.startHTTPServer("relay")
	require.Contains(t, n.runShellScript(readCodeBlock(t, "api.md", "curl"), "RELAY="+relayURL, "VALIDATOR="+n.getStatus().Validators[0]), "app_hash")

	output = n.runShellScript(readCodeBlock(t, "bulk.md", "maren submit"))
	require.Contains(t, output, `"entry_count":3`)
	require.Equal(t, 3, strings.Count(output, `"party":"fund"`))

	repository, err := filepath.Abs("..")
	require.NoError(t, err)
	output = n.runShellScript(`echo "$PROGRAM" > main.go;`+readCodeBlock(t, "client.md", "go mod init"),
		"PROGRAM="+readCodeBlock(t, "client.md", "package main"), "REPOSITORY="+repository)
	require.Contains(t, output, `"status":"settled"`)
}

func TestIdempotencyKeyExecutesOnceAcrossKilledGateways(t *testing.T) {
	t.Parallel()
	const keyCount, copyCount = 100, 3
	n := startNetwork(t)
	// postIncrement returns status 0 if the connection breaks.
	postIncrement := func(url, token string, key, delta int) (status int, transactionID string) {
		body := strings.NewReader(fmt.Sprintf(`{"method":"increment","args":{"key":"counter","delta":%d}}`, delta))
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/runtimes/kv/transactions", body)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {fmt.Sprint(key)}}
		response, err := http.DefaultClient.Do(request)
		var outcome verify.Report
		if err != nil || errors.Join(json.NewDecoder(response.Body).Decode(&outcome), response.Body.Close()) != nil {
			return 0, ""
		}
		return response.StatusCode, outcome.TransactionID
	}
	var transactionIDs sync.Map
	// Each gateway gets all earlier keys and keyCount new ones. All but the last die at their first new outcome.
	for generation := range 3 {
		url, kill := n.startHTTPServer("gateway")
		token, isLast := n.readGatewayToken(), generation == 2
		var requests sync.WaitGroup
		for index := range (generation + 1) * keyCount * copyCount {
			requests.Go(func() {
				key := index / copyCount
				status, transactionID := postIncrement(url, token, key, 1)
				if status == 0 && !isLast || !assert.Equal(t, http.StatusOK, status) {
					return
				}
				firstID, _ := transactionIDs.LoadOrStore(key, transactionID)
				assert.Equal(t, firstID, transactionID)
				if !isLast && key >= generation*keyCount {
					kill()
				}
			})
		}
		requests.Wait()
		if isLast {
			status, _ := postIncrement(url, token, 0, 2)
			require.Equal(t, http.StatusConflict, status)
			require.Contains(t, n.runFailing(1, "gateway", "--listen", "127.0.0.1:0"), "another process")
		}
		kill()
	}
	require.Contains(t, n.run("tx", "kv", "increment", `{"key":"counter","delta":0}`), fmt.Sprintf(`{"value":%d}`, 3*keyCount))
}

func TestKilledBulkSubmissionAndMovedConsumerSeeEveryEventOnce(t *testing.T) {
	t.Parallel()
	const lineCount, segmentCount = 2000, 4
	n := startNetwork(t)
	var lines strings.Builder
	for amount := 1; amount <= lineCount; amount++ {
		fmt.Fprintf(&lines, `{"runtime":"claims","method":"deposit","args":{"deposit":"d%d","party":"fund","amount":%[1]d}}`+"\n", amount)
	}
	path := filepath.Join(t.TempDir(), "deposits.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(lines.String()), 0o600))
	results, killSubmission := n.startStreaming("submit", path, "--concurrency", "200")
	require.True(t, results.Scan())
	killSubmission()
	submission := n.start("submit", path, "--concurrency", "50")

	// While the deposits go on, the consumer's node is killed, and it resumes from its cursor on the next.
	var transactionIDs []string
	var event client.Event
	for _, node := range n.getRuntime("claims").Nodes[:segmentCount] {
		events, killConsumer := n.startStreaming("events", "claims", "--follow", "--node", node, "--cursor", event.Cursor.String())
		for range lineCount / segmentCount {
			require.True(t, events.Scan())
			require.NoError(t, json.Unmarshal(events.Bytes(), &event))
			transactionIDs = append(transactionIDs, event.TransactionID)
		}
		n.run("devnet", "kill", node)
		killConsumer()
		n.run("devnet", "start", node)
	}

	// A deposit that was sent twice would be rejected as a duplicate, and give exit status 2.
	require.Zero(t, submission.wait(), "%s", &submission.stderr)
	outcomes, decoder := make([]verify.Report, lineCount), json.NewDecoder(&submission.stdout)
	for index := range outcomes {
		require.NoError(t, decoder.Decode(&outcomes[index]))
	}
	slices.SortFunc(outcomes, func(a, b verify.Report) int {
		return cmp.Or(cmp.Compare(a.Round, b.Round), cmp.Compare(a.Index, b.Index))
	})
	for index, outcome := range outcomes {
		require.Equal(t, outcome.TransactionID, transactionIDs[index], "index=%d", index)
	}
	require.Contains(t, n.run("export", "claims", "deposit/", "--output", path+".export"), fmt.Sprintf(`"entry_count":%d}`, lineCount))
}
