package e2e

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestRetiredRuntimeAnswersItsPendingCallsAndKeepsServingItsData(t *testing.T) {
	t.Parallel()
	const node = "compute-0"
	n := startNetwork(t, "--compute-nodes", "2", "--committee", "2+0", "--epoch", "1h")
	executed := n.putValues("key", "value", 2)
	keyedCall := []string{"tx", "kv", "increment", `{"key":"counter","delta":1}`, "--idempotency-key", "k"}
	firstOutcome := n.run(keyedCall...)
	timedCall := append(slices.Clone(keyedCall), "--key-time", time.Now().Format(time.RFC3339))
	timedOutcome := n.run(timedCall...)
	n.run("export", "kv", "--output", "before.jsonl")
	events := n.run("events", "kv")

	// Without a quorum, the call stays in the pool.
	n.run("devnet", "wipe", "compute-1")
	sender, opened := n.openClient(client.Options{})
	transaction, err := sender.SignTransaction(opened.GetDefaultAccountKey(), client.Call{
		Runtime: "kv", Method: "put", Args: []byte(`{"key":"late","value":1}`),
	})
	require.NoError(t, err)
	service := pb.NewRuntimeServiceClient(n.dialAsNode(node, node))
	refusals := make(chan pb.RefusalCode, 1)
	submitTransaction := func() {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		submit := &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: transaction.Signed}}
		response, _ := service.Call(ctx, &pb.Request{Runtime: "kv", Kind: submit})
		refusals <- response.GetRefusal().GetCode()
	}
	go submitTransaction()
	n.waitUntil("the call is pending", func() bool { return n.readMetricLine(node, `maren_runtime_pool_transactions{runtime="kv"}`) == "1" })

	ledger, err := ledgerclient.New(opened.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	action := &pb.GovernanceAction{Kind: &pb.GovernanceAction_RetireRuntime{RetireRuntime: "kv"}}
	_, err = governance.Enact(t.Context(), ledger, opened.Keyring, "retire kv", action)
	require.NoError(t, err)
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_RETIRED, <-refusals)
	submitTransaction()
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_RETIRED, <-refusals)

	// An empty host gets the data too, and then serves it alone.
	n.run("devnet", "restart", "compute-1")
	n.run("devnet", "kill", node)
	n.run("export", "kv", "--output", "after.jsonl")
	n.requireEqualFiles("before.jsonl", "after.jsonl")
	require.Equal(t, events, n.run("events", "kv"))
	n.run("receipt", "fetch", "kv", executed.TransactionID.String())
	require.Equal(t, strings.Replace(firstOutcome, `"replayed":false`, `"replayed":true`, 1), n.run(keyedCall...))
	require.Equal(t, strings.Replace(timedOutcome, `"replayed":false`, `"replayed":true`, 1), n.run(timedCall...))
	n.run("runtime", "backup", "kv", "--node-directory", n.getNodePath("compute-1"), "--output", "kv.backup")
	n.run("runtime", "export-backup", "kv.backup", "--output", "offline.jsonl")
	n.requireEqualFiles("before.jsonl", "offline.jsonl")
}
