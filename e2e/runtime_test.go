package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

func replaceInFile(t *testing.T, path, old, replacement string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), old)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(old), []byte(replacement), 1), 0o600))
}

func TestBundledApplicationsRunAsWebAssembly(t *testing.T) {
	t.Parallel()
	tracePath := writeTrace(t, 200, 5*time.Second)
	n := startNetwork(t, "--engine", "wasm", "--trace", tracePath, "--compute-nodes", "3", "--committee", "2+1", "--epoch", "2s")
	require.Contains(t, n.run("runtime", "show", "claims"), "wasm_hash")
	n.startLoad(tracePath).finish()
}

func TestNewRuntimeIsDeployedAndUpgradedUnderLoad(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--runtimes", "1", "--compute-nodes", "4", "--committee", "2+1", "--epoch", "2s")
	n.run("runtime", "new", "visits")
	n.run("runtime", "deploy", "visits")
	const args = `{"counter":"a","amount":1}`
	require.Contains(t, n.run("tx", "visits", "add", args, "--receipt", "receipt.json"), `{"value":1}`)
	require.Contains(t, n.run("receipt", "verify", "receipt.json", "--json"), `"added"`)

	require.NoError(t, os.WriteFile(filepath.Join(n.workingDirectory, "visits.wasm"), []byte("\x00asm\x01\x00\x00\x00"), 0o600))
	require.Contains(t, n.runFailing(1, "runtime", "upgrade", "visits.wasm"), "does not export the function maren_execute")
	require.NoError(t, os.Truncate(filepath.Join(n.workingDirectory, "visits.wasm"), protocol.MaxWasmBytes+1))
	require.Contains(t, n.runFailing(1, "runtime", "deploy", "visits.wasm", "--name", "large"), "exceeds max_bytes")
	replaceInFile(t, filepath.Join(n.workingDirectory, "visits/main.go"), `"add":`, `"add_more": sdk.NewMethod("admin", addAmount), "add":`)
	require.Contains(t, n.runFailing(1, "runtime", "deploy", "visits"), "maren runtime upgrade")
	require.Contains(t, n.runFailing(2, "tx", "visits", "add_more", args), "unknown_method")

	n.run("devnet", "stop", "compute-3")
	networkClient, keys := n.openClient(client.Options{})
	var (
		senders    errgroup.Group
		isUpgraded atomic.Bool
		sentCount  atomic.Int64
	)
	for range 16 {
		senders.Go(func() (err error) {
			for ; err == nil && !isUpgraded.Load(); sentCount.Add(1) {
				_, err = networkClient.ExecuteCall(t.Context(), keys.GetDefaultAccountKey(), client.Call{Runtime: "visits", Method: "add", Args: []byte(args)})
			}
			return err
		})
	}
	n.run("runtime", "upgrade", "visits")
	n.run("tx", "visits", "add_more", args)
	isUpgraded.Store(true)
	require.NoError(t, senders.Wait())

	n.run("devnet", "start", "compute-3")
	n.run("devnet", "add-node", "--runtime", "visits")
	for _, node := range n.getStatus().ComputeNodes {
		require.Equal(t, fmt.Sprint(2+sentCount.Load()), n.run("get", "visits", "counter/a", "--node", node), node)
	}
	// The new node got no upload, so it compiles a peer's copy.
	n.waitForLogLine("compute-4", "module compiled")
}

// Every node audits, so each one that answers has computed every root itself.
func TestHostileRuntimeGivesTheSameRootOnEveryNode(t *testing.T) {
	t.Parallel()
	source, err := os.ReadFile("../internal/execution/testdata/hostile/main.go")
	require.NoError(t, err)
	n := startNetwork(t, "--runtimes", "1", "--compute-nodes", "4", "--committee", "2+1", "--epoch", "2s")
	nodes := n.getStatus().ComputeNodes
	for _, node := range nodes {
		replaceInFile(t, filepath.Join(n.getNodePath(node), "node.toml"), "audit = false", "audit = true")
	}
	n.run(append([]string{"devnet", "restart"}, nodes...)...)
	n.run("runtime", "new", "hostile")
	require.NoError(t, os.WriteFile(filepath.Join(n.workingDirectory, "hostile/main.go"), source, 0o600))
	n.run("runtime", "deploy", "hostile")

	for pass := range 2 {
		for method, code := range map[string]string{"loop": "out_of_fuel", "recurse": "stack_overflow", "allocate": "out_of_memory", "panic": "trap"} {
			require.Contains(t, n.runFailing(2, "tx", "hostile", method, "{}"), code)
		}
		for method := range strings.FieldsSeq("count map time random goroutines nan count") {
			n.run("tx", "hostile", method, "{}")
		}
		if proposer := n.getRuntime("hostile").Proposer; pass == 0 {
			n.run("devnet", "kill", proposer)
			n.run("devnet", "start", proposer)
		}
	}
	for _, node := range nodes {
		require.Contains(t, n.run("tx", "hostile", "count", "{}", "--node", node), `{"text":"1"}`)
	}
	require.Empty(t, n.getStatus().Convicted)
}
