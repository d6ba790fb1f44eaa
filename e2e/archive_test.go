package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// waitForReceiptRefusal waits until node refuses the receipt of transactionID with expectedCode.
func (n *network) waitForReceiptRefusal(node string, transactionID protocol.Hash, expectedCode pb.RefusalCode) {
	n.t.Helper()
	reader, keys := n.openClient(client.Options{Node: node})
	n.waitUntil(fmt.Sprintf("node=%s refuses a receipt with code=%s", node, expectedCode), func() bool {
		_, err := reader.FetchReceipt(n.t.Context(), keys.GetDefaultAccountKey(), "kv", transactionID)
		refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
		return isRefusal && refusal.Code == expectedCode
	})
}

func TestSyncedArchiveNodeBackfillsReceiptsBeyondItsRetentionAcrossARestart(t *testing.T) {
	t.Parallel()
	const archiveNode, pruningNode, retention = "compute-0", "compute-1", time.Second
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+1", "--retention", "0")
	// The gap needs several fetches, and round 1 is well beyond the retention.
	results := []*client.Result{n.putValues("key", "value", 1)}
	sender, keys := n.openClient(client.Options{})
	for startTime := time.Now(); len(results) <= 2*protocol.MaxFetchRounds || time.Since(startTime) < 3*retention; {
		result, err := sender.ExecuteCall(t.Context(), keys.GetDefaultAccountKey(), client.Call{Runtime: "kv", Method: "put", Args: []byte(`{"key":"filler","value":""}`)})
		require.NoError(t, err)
		results = append(results, result)
	}
	oldestID := results[0].TransactionID

	n.run("devnet", "wipe", archiveNode, pruningNode)
	for _, node := range []string{archiveNode, pruningNode} {
		n.addComputeSetting(node, "receipt_retention", fmt.Sprintf("%q", retention))
	}
	n.addComputeSetting(archiveNode, "archive", "true")
	n.run("devnet", "restart", pruningNode)
	n.waitForReceiptRefusal(pruningNode, oldestID, pb.RefusalCode_REFUSAL_CODE_NOT_FOUND)

	// The archive node's only peer lacks the old receipts, so its gap stays open and it is not ready.
	n.run("devnet", "stop", "compute-2", "compute-3")
	for range 2 {
		n.run("devnet", "stop", archiveNode)
		n.run("devnet", "start", archiveNode)
		n.waitForReceiptRefusal(archiveNode, oldestID, pb.RefusalCode_REFUSAL_CODE_PRUNED)
		require.Contains(t, n.runFailing(1, "devnet", "ready", archiveNode, "--timeout", "3s"), "runtime=kv")
	}
	require.Equal(t, 1, n.countLogRecords(archiveNode, "msg=synced"))

	// Only a node without gaps says that an unknown transaction is not found.
	n.run("devnet", "start", "compute-2")
	n.waitForReceiptRefusal(archiveNode, protocol.Hash{}, pb.RefusalCode_REFUSAL_CODE_NOT_FOUND)
	n.run("devnet", "ready", archiveNode)

	// The fetched receipts are durable.
	n.run("devnet", "stop", pruningNode, "compute-2")
	n.run("devnet", "restart", archiveNode)
	reader, _ := n.openClient(client.Options{Node: archiveNode})
	for _, expected := range results {
		fetched, err := reader.FetchReceipt(t.Context(), keys.GetDefaultAccountKey(), "kv", expected.TransactionID)
		require.NoError(t, err, "round=%d", expected.Round)
		require.Equal(t, expected.Round, fetched.Round)
	}
}
