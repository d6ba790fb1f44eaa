package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/governance"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// addComputeSetting adds a setting that a new node.toml omits.
func (n *network) addComputeSetting(node, name, value string) {
	n.t.Helper()
	n.changeSetting(node, "audit", "false\n"+name+" = "+value)
}

// fetchHeldHistory returns what "runtime show" says about each host of "kv".
func (n *network) fetchHeldHistory() map[string]governance.HostHistory {
	n.t.Helper()
	var report struct {
		HeldHistory []governance.HostHistory `json:"held_history"`
	}
	require.NoError(n.t, json.Unmarshal([]byte(n.run("runtime", "show", "kv", "--json")), &report))
	histories := map[string]governance.HostHistory{}
	for _, history := range report.HeldHistory {
		histories[history.Node] = history
	}
	return histories
}

// enactProposalFile votes for all members.
func (n *network) enactProposalFile(path string) {
	n.t.Helper()
	_, keys := n.openClient(client.Options{})
	document, err := governance.ReadDocument(path, keys.Genesis.ChainId, "proposal")
	require.NoError(n.t, err)
	_, err = governance.Enact(n.t.Context(), n.openLedgerClient(), keys.Keyring, document.GetProposal().Description, document.GetProposal().Actions...)
	require.NoError(n.t, err)
}

func TestVoteReplacesTheNodesRetentionSettings(t *testing.T) {
	t.Parallel()
	const exemptNode, cutNode = "compute-0", "compute-1"
	n := startNetwork(t, "--compute-nodes", "3", "--committee", "2+1", "--retention", "0")
	first := n.putValues("key", "value", 1)
	n.addComputeSetting(cutNode, "archive", "true")
	n.addComputeSetting(exemptNode, "receipt_retention", "'1h'")
	n.run("devnet", "restart", cutNode, exemptNode)
	require.Contains(t, n.run("runtime", "show", "kv"), "not agreed")
	histories := n.fetchHeldHistory()

	settingsPath, proposalPath := filepath.Join(t.TempDir(), "kv.toml"), filepath.Join(t.TempDir(), "proposal.json")
	settings := "format_version = 1\nname = 'kv'\nretention = '2s'\narchive_hosts = ['" + histories[exemptNode].Operator + "']\n"
	require.NoError(t, os.WriteFile(settingsPath, []byte(settings), 0o600))
	require.Contains(t, n.run("governance", "propose", "--upgrade-runtime", settingsPath, "--output", proposalPath),
		"Erases the history of kv beyond 2s, also on the archive hosts ["+histories[cutNode].Operator+"].")
	n.enactProposalFile(proposalPath)

	// No client sends anything, so the runtime replaces its newest round by itself.
	n.waitForReceiptRefusal(cutNode, first.TransactionID, pb.RefusalCode_REFUSAL_CODE_NOT_FOUND)
	n.waitUntil("the host reports its shorter history", func() bool { return n.fetchHeldHistory()[cutNode].FirstRound > first.Round })
	require.EqualValues(t, 1, n.fetchHeldHistory()[exemptNode].FirstRound)
	reader, keys := n.openClient(client.Options{Node: exemptNode})
	_, err := reader.FetchReceipt(t.Context(), keys.GetDefaultAccountKey(), "kv", first.TransactionID)
	require.NoError(t, err)
	require.Regexp(t, `retention +2s.*\narchive hosts +`+histories[exemptNode].Operator+`\nhistory held +least `, n.run("runtime", "show", "kv"))
	require.Equal(t, `"value"`, n.run("get", "kv", "key0", "--node", cutNode))
}
