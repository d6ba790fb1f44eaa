package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/storage/backup"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// keyedCounter increments one row until a call fails, and records each call and the round of its receipt.
type keyedCounter struct {
	name    string
	calls   []client.Call
	rounds  []uint64
	failure error
}

func (c *keyedCounter) incrementUntilFailure(ctx context.Context, networkClient *client.Client, key *protocol.PrivateKey, isTimed bool) {
	for c.failure == nil {
		call := client.Call{Runtime: "kv", Method: "increment", Args: fmt.Appendf(nil, `{"key":%q,"delta":1}`, c.name), IdempotencyKey: fmt.Sprint(c.name, "/", len(c.calls))}
		if isTimed {
			call.KeyTime = time.Now()
		}
		c.calls = append(c.calls, call)
		var result *client.Result
		if result, c.failure = networkClient.ExecuteCall(ctx, key, call); c.failure == nil {
			c.rounds = append(c.rounds, result.Round)
		}
	}
}

// repeatInSuccessor checks that exactly the calls which the backup lacks execute, in their order.
func (c *keyedCounter) repeatInSuccessor(ctx context.Context, networkClient *client.Client, key *protocol.PrivateKey, restoredRound uint64) error {
	for index, call := range c.calls {
		call.Runtime = "kv-2"
		result, err := networkClient.ExecuteCall(ctx, key, call)
		if isRestored := index < len(c.rounds) && c.rounds[index] <= restoredRound; isRestored {
			if !errors.Is(err, client.ErrExecutedInPredecessor) {
				return fmt.Errorf("key=%s of round=%d has result=%v and error=%w", call.IdempotencyKey, c.rounds[index], result, err)
			}
		} else if err != nil || result.Replayed || string(result.Outcome.Result) != fmt.Sprintf(`{"value":%d}`, index+1) {
			return fmt.Errorf("lost key=%s has result=%v and error=%w", call.IdempotencyKey, result, err)
		}
	}
	return nil
}

// postIncrement returns the gateway's status and body for an increment of the row that key names.
func (n *network) postIncrement(gatewayURL, runtime, key string) string {
	body := strings.NewReader(fmt.Sprintf(`{"method":"increment","args":{"key":%q,"delta":1}}`, key))
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodPost, gatewayURL+"/v1/runtimes/"+runtime+"/transactions", body)
	require.NoError(n.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + n.readGatewayToken()}, "Idempotency-Key": {key}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	content, err := io.ReadAll(response.Body)
	require.NoError(n.t, errors.Join(err, response.Body.Close()))
	return fmt.Sprint(response.StatusCode, " ", string(content))
}

func TestLostRuntimeGetsASuccessorByTheDocumentedSteps(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+1", "--epoch", "2s")
	networkClient, opened := n.openClient(client.Options{})
	key := opened.GetDefaultAccountKey()
	gatewayURL, _ := n.startHTTPServer("gateway")
	writeLines := func(path string, keys ...string) {
		var lines strings.Builder
		for _, key := range keys {
			fmt.Fprintf(&lines, `{"method":"increment","args":{"key":%q,"delta":1},"idempotency_key":%[1]q}`+"\n", key)
		}
		n.writeWorkingFile(path, lines.String())
	}
	useEveryInterface := func(suffix string) {
		n.run("tx", "kv", "increment", `{"key":"tx-`+suffix+`","delta":1}`, "--idempotency-key", "tx-"+suffix, "--receipt", suffix+".json")
		require.Regexp(t, "^200 ", n.postIncrement(gatewayURL, "kv", "gateway-"+suffix))
		writeLines(suffix+".jsonl", "line-"+suffix)
		n.run("submit", suffix+".jsonl", "--runtime", "kv")
	}
	useEveryInterface("kept")
	n.writeWorkingFile("keyless.jsonl", `{"method":"increment","args":{"key":"keyless","delta":1}}`)
	n.run("submit", "keyless.jsonl", "--runtime", "kv")

	counters := make([]*keyedCounter, 8)
	var senders sync.WaitGroup
	for index := range counters {
		counters[index] = &keyedCounter{name: fmt.Sprint("counter-", index)}
		senders.Go(func() { counters[index].incrementUntilFailure(t.Context(), networkClient, key, index%2 == 0) })
	}
	n.waitForRounds("kv", 5)
	var restored backup.Summary
	n.runJSON(&restored, "runtime", "backup", "kv", "--node-directory", n.getNodePath("compute-0"), "--output", "kv.backup")
	useEveryInterface("lost")
	n.waitForRounds("kv", 5)
	events := n.start("events", "kv", "--follow")

	// Three hosts lose their files. The fourth returns too late.
	n.run("get", "kv", "tx-lost", "--node", "compute-3")
	n.run("devnet", "stop", "compute-3")
	wiped := []string{"compute-0", "compute-1", "compute-2"}
	n.runOnNodes("kill", wiped)
	for _, node := range wiped {
		require.NoError(t, os.RemoveAll(n.getRuntimePath(node)))
	}
	require.Contains(t, n.runFailing(1, "runtime", "restore", "kv.backup", "--node-directory", n.getNodePath("compute-0")),
		fmt.Sprintf("it is stale: it holds round=%d", restored.Round))
	n.runOnNodes("start", wiped)
	for _, node := range wiped[:2] {
		n.waitUntil(node+" names the missing round", func() bool { return strings.Contains(n.readDebugPage(node, "/readyz"), "no host has delivered round=") })
	}

	n.run("runtime", "import", "kv.backup", "--output", "other.state")
	require.Contains(t, n.runFailing(1, "runtime", "deploy", "--builtin", "kv", "--name", "kv-2", "--initial-state", "other.state"), "pass --replace")
	lastRound := n.getRuntime("kv").Round
	loss := fmt.Sprintf("rounds %d to %d are lost", restored.Round+1, lastRound)
	require.Contains(t, n.runPageStep("successor.md", "--replace kv"), loss)
	require.Contains(t, n.run("runtime", "import", "kv.backup", "--verify", "kv.state"), fmt.Sprint("restored_round=", restored.Round))
	require.Contains(t, n.runFailing(2, "tx", "kv-2", "increment", `{"key":"a","delta":1}`), "forbidden")
	n.runPageStep("successor.md", "export-roles")

	// No client continues unaware.
	senders.Wait()
	for _, counter := range counters {
		replaced, _ := errors.AsType[*client.ReplacedError](counter.failure)
		require.Equal(t, &client.ReplacedError{Runtime: "kv", Successor: "kv-2", RestoredRound: restored.Round, LastRound: lastRound}, replaced, "%v", counter.failure)
	}
	notice := "replaced by runtime=kv-2, and " + loss
	require.NotZero(t, events.wait())
	require.Contains(t, events.stderr.String(), notice)
	require.Contains(t, n.run("runtime", "show", "kv"), notice)
	require.Contains(t, n.runFailing(1, "get", "kv", "tx-kept"), notice)
	require.Contains(t, n.runFailing(1, "tx", "kv", "increment", `{"key":"a","delta":1}`), notice)
	require.Contains(t, n.runFailing(3, "submit", "lost.jsonl", "--runtime", "kv"), notice)
	n.waitUntil("the gateway knows the successor", func() bool { return !strings.HasPrefix(n.postIncrement(gatewayURL, "kv", "gateway-lost"), "200 ") })
	require.Regexp(t, "^410 .*"+notice, n.postIncrement(gatewayURL, "kv", "gateway-lost"))
	require.Contains(t, n.runFailing(1, "receipt", "verify", "lost.json", "--online"), loss)
	require.NoError(t, os.Rename(filepath.Join(n.workingDirectory, "kept.json"), filepath.Join(n.workingDirectory, "receipt.json")))
	n.runPageStep("successor.md", "--online")

	// Every call has its effect exactly once. A new client does not know yet that kv-2 is a successor.
	var repetitions errgroup.Group
	for _, counter := range counters {
		newClient, _ := n.openClient(client.Options{})
		repetitions.Go(func() error { return counter.repeatInSuccessor(t.Context(), newClient, key, restored.Round) })
	}
	require.NoError(t, repetitions.Wait())
	for _, counter := range counters {
		require.Equal(t, fmt.Sprint(len(counter.calls)), n.run("get", "kv-2", counter.name))
	}
	require.Contains(t, n.runFailing(3, "tx", "kv-2", "increment", `{"key":"tx-kept","delta":1}`, "--idempotency-key", "tx-kept"), "has executed in a replaced runtime")
	n.run("tx", "kv-2", "increment", `{"key":"tx-lost","delta":1}`, "--idempotency-key", "tx-lost")
	require.Regexp(t, "^410 .*executed_in_predecessor", n.postIncrement(gatewayURL, "kv-2", "gateway-kept"))
	require.Regexp(t, "^200 ", n.postIncrement(gatewayURL, "kv-2", "gateway-lost"))
	writeLines("again.jsonl", "line-kept", "line-lost")
	require.Contains(t, n.runFailing(3, "submit", "again.jsonl", "--runtime", "kv-2"), "1 succeeded")
	require.Contains(t, n.runFailing(1, "submit", "keyless.jsonl", "--runtime", "kv-2"), "to a runtime that has been replaced")
	for _, row := range []string{"keyless", "tx-kept", "tx-lost", "gateway-kept", "gateway-lost", "line-kept", "line-lost"} {
		require.Equal(t, "1", n.run("get", "kv-2", row), row)
	}
	n.run("submit", "keyless.jsonl", "--runtime", "kv-2", "--new")
	n.run("submit", "keyless.jsonl", "--runtime", "kv-2")
	require.Equal(t, "2", n.run("get", "kv-2", "keyless"))

	n.run("devnet", "start", "compute-3")
	n.waitForLogLine("compute-3", "holds rounds that the members have declared lost")
	n.run("devnet", "stop", "compute-3")
	n.run("runtime", "backup", "kv", "--offline", "--node-directory", n.getNodePath("compute-3"), "--output", "later.backup")
	n.run("runtime", "export-backup", "later.backup", "tx-lost", "--output", "later.jsonl")
	require.JSONEq(t, `{"key":"tx-lost","value":1}`, n.readWorkingFile("later.jsonl"))

	_, err := governance.Enact(t.Context(), n.openLedgerClient(), opened.Keyring, "remove kv",
		&pb.GovernanceAction{Kind: &pb.GovernanceAction_SetHosts{SetHosts: &pb.RuntimeHosts{Runtime: "kv"}}})
	require.NoError(t, err)
	require.Contains(t, n.runFailing(1, "get", "kv", "tx-kept"), notice)
	_, err = governance.Enact(t.Context(), n.openLedgerClient(), opened.Keyring, "remove kv-2",
		&pb.GovernanceAction{Kind: &pb.GovernanceAction_RetireRuntime{RetireRuntime: "kv-2"}},
		&pb.GovernanceAction{Kind: &pb.GovernanceAction_SetHosts{SetHosts: &pb.RuntimeHosts{Runtime: "kv-2"}}})
	require.NoError(t, err)
	require.Contains(t, n.runFailing(1, "receipt", "verify", "lost.json", "--online"), loss)
}

func TestSuccessorWithoutABackupRestartsFromItsInitialState(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "3", "--committee", "2+1", "--epoch", "2s")
	increment := func(runtime, key string) []string {
		return []string{"tx", runtime, "increment", `{"key":"a","delta":1}`, "--idempotency-key", key}
	}
	_, opened := n.openClient(client.Options{})
	replace := func(name, replaced string) {
		// The hosts still run, so only a retirement fixes the last round.
		_, err := governance.Enact(t.Context(), n.openLedgerClient(), opened.Keyring, "retire",
			&pb.GovernanceAction{Kind: &pb.GovernanceAction_RetireRuntime{RetireRuntime: replaced}})
		require.NoError(t, err)
		const hosts = "operator-0,operator-1,operator-2"
		n.run("runtime", "deploy", "--builtin", "kv", "--name", name, "--initial-state", "kv.state", "--replace", replaced, "--hosts", hosts, "--ignore-hosts", hosts)
		n.run("submit", "roles.jsonl", "--runtime", name, "--new")
	}
	n.run(increment("kv", "kept")...)
	n.run("get", "kv", "a", "--node", "compute-0")
	n.run("runtime", "backup", "kv", "--node-directory", n.getNodePath("compute-0"), "--output", "kv.backup")
	n.run("runtime", "import", "kv.backup", "--output", "kv.state")
	n.run("runtime", "export-roles", "kv.backup", "--output", "roles.jsonl")
	replace("kv-2", "kv")
	n.run(increment("kv-2", "lost")...)

	replace("kv-3", "kv-2")
	require.Contains(t, n.run("runtime", "show", "kv-2"), "replaced by runtime=kv-3, and rounds 1 to ")
	require.Equal(t, "1", n.run("get", "kv-3", "a"))
	require.Contains(t, n.runFailing(3, increment("kv-3", "kept")...), "has executed in a replaced runtime")
	n.run(increment("kv-3", "lost")...)
	require.Equal(t, "2", n.run("get", "kv-3", "a"))
	require.Regexp(t, `^{"type":"row",.*"key":"a","value":2}\n{"type":"cursor",.*"complete":true}$`, n.run("changes", "kv-3"))
	require.Regexp(t, `^{"type":"put",.*"key":"a","value":2}\n`, n.run("changes", "kv-3", "--after-round", "0"))
	require.Contains(t, n.runFailing(1, "changes", "kv-2"), "replaced by runtime=kv-3")
}

func TestVoteGivesUpNoRoundOfARunningHostUnnamed(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "3", "--committee", "2+1", "--epoch", "2s")
	n.run("tx", "kv", "put", `{"key":"a","value":1}`)
	n.run("runtime", "backup", "kv", "--node-directory", n.getNodePath("compute-0"), "--output", "kv.backup")
	n.run("tx", "kv", "put", `{"key":"a","value":2}`)
	n.run("runtime", "import", "kv.backup", "--output", "kv.state")
	output := n.runFailing(1, "runtime", "deploy", "--builtin", "kv", "--name", "kv-2", "--initial-state", "kv.state", "--replace", "kv")
	require.Regexp(t, `holds round=\d+, and the backup has restored_round=`, output)
	require.Equal(t, "2", n.run("get", "kv", "a"))

	// The same backup gives an independent copy, and speeds up the sync of a host.
	n.run("runtime", "import", "kv.backup", "--rows-only", "--output", "copy.state")
	n.run("runtime", "deploy", "--builtin", "kv", "--name", "copy", "--initial-state", "copy.state")
	require.Equal(t, "1", n.run("get", "copy", "a"))
	n.run("devnet", "stop", "compute-0")
	require.NoError(t, os.RemoveAll(n.getRuntimePath("compute-0")))
	n.run("runtime", "restore", "kv.backup", "--node-directory", n.getNodePath("compute-0"))
}
