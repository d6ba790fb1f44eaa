package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/messageload"
	"github.com/maren-ledger/maren/verify"
)

// enactProposal has all members vote for the proposal of a command line that ends with "--output FILE".
func (n *network) enactProposal(commandLine string) {
	arguments := strings.Fields(commandLine)[1:]
	arguments[len(arguments)-1] = filepath.Join(n.t.TempDir(), "proposal.json")
	enactWithHomeKeys(n.t, n, arguments)
}

// billAsDocumented follows docs/messages.md up to the first reply.
func (n *network) billAsDocumented() {
	readStep := func(marker string) string { return readCodeBlock(n.t, "messages.md", marker) }
	n.enactProposal(readStep("--connect-runtimes"))
	n.waitUntil("the peer is in force", func() bool {
		var report struct{ Peers []string }
		n.runJSON(&report, "runtime", "show", "pharmacy")
		return slices.Equal(report.Peers, []string{"claims"})
	})
	// The previous committee can still finalize a round, under its own descriptor.
	_, opened := n.openClient(client.Options{})
	ledger, err := ledgerclient.New(opened.Genesis, ledgerclient.Options{})
	require.NoError(n.t, err)
	defer ledger.Close()
	require.NoError(n.t, messageload.WaitForPeer(n.t.Context(), ledger, "pharmacy", "claims"))
	n.runShellScript(readStep("runtime account"))
	output := n.runShellScript(readStep("dispense_and_bill"))
	require.Contains(n.t, output, `"peer":"claims","reply":{"result":{"status":"submitted"}}`)
	require.Contains(n.t, output, `"status":"submitted","error":""`)
	require.Contains(n.t, n.run("get", "claims", "claim/north/f1"), `"note":"dispensed in pharmacy"`)
}

// billFill returns the ID of the message.
func (n *network) billFill(fill string) string {
	var sent verify.Report
	n.runJSON(&sent, "tx", "pharmacy", "dispense_and_bill", formatBilledFill(fill))
	require.Len(n.t, sent.MessageIDs, 1)
	return sent.MessageIDs[0]
}

func formatBilledFill(fill string) string {
	return fmt.Sprintf(`{"site":"north","fill":%q,"product":"aspirin","lot":"L1","quantity":1,"day":10,`+
		`"bill":{"runtime":"claims","payer":"insurer","patient":%[1]q,"amount":1200}}`, fill)
}

func (n *network) waitForReply(messageID string) verify.ReplyReport {
	var reply verify.Report
	n.runJSON(&reply, "receipt", "fetch", "pharmacy", messageID, "--wait", "--timeout", waitTimeout.String())
	return *reply.Reply
}

func TestDispensingSettlesAsAClaimBetweenModules(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--engine", "wasm", "--compute-nodes", "2", "--committee", "2+0", "--epoch", "2s")
	n.billAsDocumented()
	account := n.run("account", "key")
	for _, role := range []string{"treasurer", "payer:insurer"} {
		n.run("role", "grant", "claims", account, role)
	}
	n.run("tx", "claims", "deposit", `{"deposit":"d1","party":"insurer","amount":5000}`)
	n.run("tx", "claims", "adjudicate", `{"provider":"north","claim":"f1","payer":"insurer","approved":1000}`)
	require.Contains(t, n.run("tx", "claims", "settle", `{"provider":"north","claim":"f1","payer":"insurer"}`), `"payer_balance":4000`)

	messageID := n.billFill("f2")
	n.run("receipt", "fetch", "claims", messageID, "--wait", "--receipt", "call.json")
	var call verify.Report
	n.runJSON(&call, "receipt", "verify", "call.json")
	require.Equal(t, []string{messageID, "pharmacy", n.run("runtime", "account", "pharmacy")}, []string{call.TransactionID, call.Peer, call.Account})
	n.requireCallOutlastsCodeHistoryAndHosts()
}

// requireCallOutlastsCodeHistoryAndHosts takes a network whose runtimes are modules.
func (n *network) requireCallOutlastsCodeHistoryAndHosts() {
	nodes := n.getRuntime("claims").Nodes
	for _, node := range nodes {
		n.run("devnet", "fault", node, "omit-deliveries")
	}
	var sent verify.Report
	n.runJSON(&sent, "tx", "pharmacy", "dispense_and_bill", formatBilledFill("pending"))

	for _, runtime := range []string{"pharmacy", "claims"} {
		path := filepath.Join(n.t.TempDir(), "settings.toml")
		require.NoError(n.t, os.WriteFile(path, fmt.Appendf(nil, "format_version = 1\nname = %q\nbuiltin = %[1]q\nretention = \"1s\"\n", runtime), 0o600))
		n.enactProposal("maren governance propose --upgrade-runtime " + path + " --output upgrade.json")
	}
	for _, runtime := range []string{"pharmacy", "claims"} {
		n.waitUntil("the new code is in force", func() bool {
			var report struct{ Code string }
			n.runJSON(&report, "runtime", "show", runtime)
			return strings.Contains(report.Code, "builtin")
		})
	}
	n.waitUntil("the receipt of the send is pruned", func() bool {
		n.run("role", "grant", "pharmacy", sent.Account, "auditor")
		p := n.start("receipt", "fetch", "pharmacy", sent.TransactionID)
		return p.wait() != 0 && strings.Contains(p.stderr.String(), "holds no receipt")
	})
	for _, node := range nodes {
		n.run("devnet", "wipe", node)
		n.run("devnet", "restart", node)
	}
	require.Contains(n.t, n.run("get", "pharmacy", "bill/north/pending"), `"status":"pending"`)

	for _, node := range nodes {
		n.run("devnet", "fault", node, "none")
	}
	n.waitUntil("the reply is applied", func() bool {
		return !strings.Contains(n.run("get", "pharmacy", "bill/north/pending"), `"status":"pending"`)
	})
	require.Contains(n.t, n.run("get", "pharmacy", "bill/north/pending"), `"status":"submitted"`)
}

func TestMessagesExecuteOnceAndInOrderWhileProposersLieAndDie(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "3+1", "--epoch", "1h")
	_, opened := n.openClient(client.Options{})
	// Each fault lasts until another node has finalized a round of the runtime.
	replaceProposer := func(runtime string, injectFault, endFault func(node string)) {
		node := n.getRuntime(runtime).Proposer
		injectFault(node)
		n.waitUntil("runtime="+runtime+" has replaced "+node, func() bool { return n.getRuntime(runtime).Proposer != node })
		endFault(node)
		n.waitForRounds(runtime, 5)
	}
	setFault := func(kind string) func(string) { return func(node string) { n.run("devnet", "fault", node, kind) } }
	control := func(action string) func(string) { return func(node string) { n.run("devnet", action, node) } }
	report, err := messageload.Run(t.Context(), opened, messageload.Options{
		Source: "pharmacy", Destination: "claims", Rate: 50, Duration: time.Second, DrainTimeout: waitTimeout,
		DuringLoad: func() {
			n.waitForRounds("claims", 5)
			replaceProposer("claims", setFault("forge-deliveries"), setFault("none"))
			replaceProposer("claims", setFault("omit-deliveries"), setFault("none"))
			replaceProposer("claims", control("kill"), control("restart"))
			replaceProposer("pharmacy", control("wipe"), control("restart"))

			t.Log("every host loses its disk while messages are pending")
			nodes := n.getRuntime("claims").Nodes
			for _, step := range []func(string){setFault("omit-deliveries"), func(node string) {
				n.run("devnet", "wipe", node)
				n.run("devnet", "restart", node)
			}, setFault("none")} {
				for _, node := range nodes {
					step(node)
				}
			}
		},
	})
	require.NoError(t, err)
	t.Logf("%+v", report)
	require.Empty(t, report.Violations)
	require.Equal(t, []int{0, 0}, []int{report.RejectedCount, report.UnknownCount})
	require.Empty(t, n.getStatus().Convicted)
}

// startSeparateHosts returns a network in which pharmacy and claims have one host each.
func startSeparateHosts(t *testing.T) (n *network, pharmacyHost, claimsHost string) {
	n = startNetwork(t, "--compute-nodes", "4", "--runtimes-per-node", "1", "--committee", "1+0", "--epoch", "1h")
	n.billAsDocumented()
	return n, n.getRuntime("pharmacy").Proposer, n.getRuntime("claims").Proposer
}

func TestCallsToARetiredPeerGetTheirTrueResults(t *testing.T) {
	t.Parallel()
	n, pharmacyHost, claimsHost := startSeparateHosts(t)
	t.Log("claims executes a call whose reply pharmacy does not get before the retirement")
	n.run("devnet", "fault", pharmacyHost, "omit-deliveries")
	executed := n.billFill("executed")
	n.run("receipt", "fetch", "claims", executed, "--wait", "--timeout", waitTimeout.String())
	n.run("devnet", "kill", claimsHost)
	late := n.billFill("late")
	n.enactProposal("maren governance propose --retire-runtime claims --output retirement.json")

	n.run("devnet", "fault", pharmacyHost, "none")
	n.run("devnet", "restart", claimsHost)
	require.JSONEq(t, `{"status":"submitted"}`, string(n.waitForReply(executed).Result))
	require.Equal(t, "not_executed", n.waitForReply(late).Error)
	require.Contains(t, n.run("get", "pharmacy", "bill/north/late"), `"status":"failed","error":"not_executed"`)
	require.Contains(t, n.runFailing(2, "tx", "pharmacy", "dispense_and_bill", formatBilledFill("refused")), "peer_retired")
}

func TestMembersEndTheCallsToALostPeer(t *testing.T) {
	t.Parallel()
	n, pharmacyHost, claimsHost := startSeparateHosts(t)
	n.run("devnet", "kill", claimsHost)
	pending := n.billFill("pending")
	n.run("runtime", "backup", "pharmacy", "--node-directory", n.getNodePath(pharmacyHost), "--output", "pharmacy.backup")
	require.Contains(t, n.run("runtime", "export-calls", "pharmacy.backup", "--output", "calls.jsonl"), "call_count=1")
	calls, err := os.ReadFile(filepath.Join(n.workingDirectory, "calls.jsonl"))
	require.NoError(t, err)
	require.Contains(t, string(calls), `{"message_id":"`+pending+`","runtime":"claims","method":"submit_dispensing","args":{"provider":"north","claim":"pending"`)
	n.run("runtime", "import", "pharmacy.backup", "--output", "pharmacy.state")

	n.enactProposal("maren governance propose --retire-runtime claims --output retirement.json")
	n.enactProposal(readCodeBlock(t, "messages.md", "--remove-peer"))
	require.Equal(t, "outcome_unknown", n.waitForReply(pending).Error)
}

func TestAuditingNodesVerifyDeliveriesAndKeepUp(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "3", "--committee", "1+0", "--epoch", "1h")
	nodes := n.getRuntime("claims").Nodes
	for _, node := range nodes {
		n.changeSetting(node, "audit", "true")
	}
	n.runOnNodes("restart", nodes)
	n.billAsDocumented()
	for _, node := range nodes {
		n.waitUntil(node+" has audited the reply", func() bool {
			return strings.Contains(n.run("get", "pharmacy", "bill/north/f1", "--node", node), `"status":"submitted"`)
		})
	}
}
