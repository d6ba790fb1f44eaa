package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

type printedOutcome struct {
	Result        json.RawMessage `json:"result"`
	TransactionID string          `json:"transaction_id"`
}

func TestSettledClaimHasAReceiptThatVerifiesOffline(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	status := n.getStatus()
	require.Len(t, status.Validators, 4)
	require.Len(t, status.ComputeNodes, 6)
	require.Len(t, status.Runtimes, 4)
	require.Len(t, status.BeaconOutput, 2*protocol.HashSize)
	require.Len(t, status.Runtimes[0].Primary, 3)
	require.Len(t, status.Runtimes[0].Backup, 2)

	const claim = `"provider":"clinic","claim":"c1","payer":"insurer"`
	receiptPath := filepath.Join(t.TempDir(), "receipt.json")
	n.run("tx", "claims", "deposit", `{"deposit":"d1","party":"insurer","amount":1000}`)
	n.run("tx", "claims", "submit", `{`+claim+`,"patient":"p1","day":1,"code":"mri","amount":450,"note":""}`)
	n.run("tx", "claims", "adjudicate", `{`+claim+`,"approved":420}`)
	var settled, fetched, verified printedOutcome
	n.runJSON(&settled, "tx", "claims", "settle", `{`+claim+`}`, "--receipt", receiptPath)
	require.JSONEq(t, `{"payer_balance":580}`, string(settled.Result))
	require.Contains(t, n.runFailing(2, "tx", "claims", "settle", `{`+claim+`}`), `"error":"wrong_status"`)

	for _, node := range status.ComputeNodes {
		require.Equal(t, "420", n.run("get", "claims", "balance/clinic", "--node", node))
	}
	require.Equal(t, "null", n.run("get", "claims", "balance/nobody"))
	require.Equal(t, `{"key":"balance/clinic","value":420}`+"\n"+`{"key":"balance/insurer","value":580}`, n.run("list", "claims", "balance/"))

	n.run("devnet", "down")
	require.Contains(t, n.runFailing(1, "get", "claims", "total", "--timeout", "100ms"), `"maren devnet up" starts them`)
	n.runJSON(&verified, "receipt", "verify", receiptPath, "--genesis", n.getGenesisPath())
	require.Equal(t, settled, verified)
	requireAlteredReceiptsFail(n, receiptPath)
	otherPath := t.TempDir()
	n.run("devnet", "generate", "--hosts", "127.0.0.1", "--output", otherPath)
	require.Contains(t, n.runFailing(1, "receipt", "verify", receiptPath, "--genesis", filepath.Join(otherPath, "client", "genesis.json")), "chain_id")

	n.run("devnet", "up", "--detach")
	require.Equal(t, "420", n.run("get", "claims", "balance/clinic"))
	n.runJSON(&fetched, "receipt", "fetch", "claims", strings.ToUpper(settled.TransactionID))
	require.Equal(t, settled, fetched)
	require.Equal(t, "420", n.run("get", "claims", "balance/clinic", "--node", n.run("devnet", "add-node", "--runtime", "claims")))
}

func requireAlteredReceiptsFail(n *network, receiptPath string) {
	encoded, err := os.ReadFile(receiptPath)
	require.NoError(n.t, err)
	flipLastBit := func(value []byte) { value[len(value)-1] ^= 1 }
	for name, alter := range map[string]func(*pb.Receipt){
		"result":     func(r *pb.Receipt) { r.Outcome = []byte(strings.Replace(string(r.Outcome), "580", "999", 1)) },
		"index":      func(r *pb.Receipt) { r.OutcomePath.Index++ },
		"commitment": func(r *pb.Receipt) { flipLastBit(r.Round.Commitment.LedgerTransaction) },
		"height":     func(r *pb.Receipt) { r.Round.Block.Header.Height++ },
		"signature":  func(r *pb.Receipt) { flipLastBit(r.Round.Block.Precommits[0].Signature) },
		"quorum":     func(r *pb.Receipt) { r.Round.Block.Precommits = r.Round.Block.Precommits[:2] },
	} {
		receipt, err := verify.DecodeReceipt(encoded)
		require.NoError(n.t, err)
		alter(receipt)
		altered, err := protocol.EncodeJSON(receipt)
		require.NoError(n.t, err)
		path := filepath.Join(n.t.TempDir(), name+".json")
		require.NoError(n.t, os.WriteFile(path, altered, 0o600))
		require.Contains(n.t, n.runFailing(1, "receipt", "verify", path), "is not a valid receipt")
	}
}

func TestRolesControlAccessAndSurviveARestart(t *testing.T) {
	t.Parallel()
	n, outsider := startNetwork(t), newNetwork(t)
	account := outsider.run("account", "init", "--genesis", n.getGenesisPath())
	put := []string{"tx", "kv", "put", `{"key":"k","value":"<v>"}`}
	require.Contains(t, outsider.runFailing(2, put...), `"error":"forbidden"`)
	require.Contains(t, outsider.runFailing(1, "get", "kv", "k"), "has no role")

	n.run("role", "grant", "kv", account, "writer")
	outsider.run(put...)
	require.Equal(t, `"<v>"`, outsider.run("get", "kv", "k"))
	require.Contains(t, n.runFailing(1, "role", "grant", "kv", account[1:], "writer"), "is not 64 hexadecimal digits")

	n.run("role", "grant", "kv", "alice", "writer")
	n.run("role", "revoke", "kv", n.run("account", "key"), "writer")
	n.run("devnet", "down")
	n.run("devnet", "up", "--detach")
	n.run(append(put, "--account", "alice")...)
	require.Contains(t, n.runFailing(2, put...), `"error":"forbidden"`)
}
