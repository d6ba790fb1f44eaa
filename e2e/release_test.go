package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/testing/release"
)

// These match the script that recorded the fixture.
const (
	recordedGatewayCalls = 200
	recordedBulkLines    = 600
)

func TestFilesOfTheReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	gatewayAddresses := map[string]string{
		release.Commit: "127.0.0.1:9699", release.Protocol2Commit: "127.0.0.1:9599", release.Protocol3Commit: "127.0.0.1:9499",
	}
	for _, commit := range release.Commits {
		t.Run(commit, func(t *testing.T) { testReleasedFiles(t, commit, gatewayAddresses[commit]) })
	}
}

func testReleasedFiles(t *testing.T, commit, gatewayAddress string) {
	t.Parallel()
	directory := release.ExtractFixtureOf(t, commit)
	n := openNetwork(t, filepath.Join(directory, "home"))
	n.workingDirectory = directory

	t.Log("files that need no network")
	n.run("history", "check", "--trace", "trace.jsonl", "--history", "history.jsonl")
	var first struct {
		TransactionID string `json:"transaction_id"`
	}
	require.NoError(t, json.Unmarshal([]byte(n.run("receipt", "verify", "first-receipt.json")), &first))
	n.run("receipt", "verify", "second-receipt.json")
	n.run("devnet", "wipe", "compute-0")
	n.run("runtime", "restore", "claims.backup", "--node-directory", n.getNodePath("compute-0"))

	t.Log("the killed nodes")
	n.run("devnet", "up", "--detach")
	n.run("devnet", "ready", "--all")
	for _, runtime := range []string{"claims", "cohorts", "pharmacy", "visits"} {
		n.run("export", runtime, "--output", "exported.jsonl")
		require.Equal(t, n.readWorkingFile("expected/"+runtime+".jsonl"), n.readWorkingFile("exported.jsonl"))
		expectedEvents := decodeEventLines(t, n.readWorkingFile("expected/"+runtime+"-events.jsonl"))
		require.Equal(t, expectedEvents, decodeEventLines(t, n.run("events", runtime)))
	}
	if commit == release.Protocol3Commit {
		t.Log("the node whose round log has gaps, pruned rounds and a placeholder")
		expectedEvents := decodeEventLines(t, n.readWorkingFile("expected/claims-events.jsonl"))
		n.waitUntil("compute-5 has every event", func() bool {
			events := n.start("events", "claims", "--node", "compute-5")
			return events.wait() == 0 && reflect.DeepEqual(expectedEvents, decodeEventLines(t, events.stdout.String()))
		})
	}
	n.run("receipt", "fetch", "visits", first.TransactionID, "--receipt", "fetched.json")
	n.run("receipt", "verify", "fetched.json")
	require.Contains(t, n.run("tx", "visits", "add", `{"counter":"new","amount":7}`), `{"value":7}`)

	t.Log("the killed bulk run and gateway")
	submit := []string{"submit", "bulk.jsonl", "--runtime", "kv"}
	if commit != release.Commit {
		// The run had finished, and the extraction has written the file again.
		submit = append(submit, "--resume")
	}
	n.run(submit...)
	require.Equal(t, fmt.Sprint(recordedBulkLines), n.run("get", "kv", "bulk"))
	n.repeatRecordedGatewayCalls(gatewayAddress)
	require.Equal(t, fmt.Sprint(recordedGatewayCalls), n.run("get", "kv", "gateway"))
	status := n.getStatus()
	require.Empty(t, status.Convicted)
	// A node would replace a file that it cannot read with its peers' data, and pass every check above.
	for _, node := range append(status.Validators, status.ComputeNodes...) {
		require.Zero(t, n.countLogRecords(node, "damaged"), "node=%s", node)
	}
}

func (n *network) readWorkingFile(name string) string {
	content, err := os.ReadFile(filepath.Join(n.workingDirectory, name))
	require.NoError(n.t, err)
	return string(content)
}

// decodeEventLines omits the cursors, whose form depends on the release that prints them.
func decodeEventLines(t *testing.T, text string) (events []map[string]any) {
	for line := range strings.Lines(text) {
		var event map[string]any
		require.NoError(t, json.Unmarshal([]byte(line), &event))
		delete(event, "cursor")
		events = append(events, event)
	}
	require.NotEmpty(t, events)
	return events
}

func (n *network) repeatRecordedGatewayCalls(address string) {
	gateway := n.start("gateway", "--listen", address, "--key-retention", "876000h")
	defer func() {
		assert.NoError(n.t, gateway.Process.Kill())
		gateway.wait()
	}()
	n.waitUntil("the gateway listens", func() bool {
		response, err := http.Get("http://" + address)
		return err == nil && response.Body.Close() == nil
	})
	token := strings.TrimSpace(n.readWorkingFile("home/gateway/token"))
	var calls errgroup.Group
	for index := range recordedGatewayCalls {
		calls.Go(func() error { return postRecordedCall(address, token, fmt.Sprint("call-", index+1)) })
	}
	require.NoError(n.t, calls.Wait())
}

func postRecordedCall(address, token, key string) error {
	body := strings.NewReader(`{"method":"increment","args":{"key":"gateway","delta":1}}`)
	request, err := http.NewRequest(http.MethodPost, "http://"+address+"/v1/runtimes/kv/transactions", body)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Idempotency-Key", key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("key=%s: status=%d: %s", key, response.StatusCode, answer)
	}
	return err
}
