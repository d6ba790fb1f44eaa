//go:build typescript

package e2e

import (
	"encoding/hex"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/protocol"
)

// startTypeScriptNetwork returns the environment for clients/typescript/test/devnet, which make has built.
func startTypeScriptNetwork(t *testing.T) (*network, []string) {
	return prepareTypeScriptNetwork(t, newNetwork(t))
}

// prepareTypeScriptNetwork starts the network unless it runs.
func prepareTypeScriptNetwork(t *testing.T, n *network) (*network, []string) {
	explorerURL := n.startWithExplorer()
	relayOutput, _ := n.startStreaming("relay", "--listen", "127.0.0.1:0", "--allow-origin", explorerURL)
	require.True(t, relayOutput.Scan())
	key := protocol.GeneratePrivateKey()
	n.run("role", "grant", "kv", key.Public().String(), "writer")
	n.run("role", "grant", "claims", key.Public().String(), "treasurer")
	packagePath, err := filepath.Abs("../clients/typescript")
	require.NoError(t, err)
	seed := key.Seed()
	return n, []string{
		"PACKAGE=" + packagePath, "EXPLORER=" + explorerURL, "ACCOUNT_SEED=" + hex.EncodeToString(seed[:]),
		"RELAY=" + strings.TrimPrefix(relayOutput.Text(), "Listening on "),
	}
}

func TestTypeScriptClientSettlesClaim(t *testing.T) {
	t.Parallel()
	n, environment := startTypeScriptNetwork(t)
	const installScript = `echo "$PROGRAM" > settle.mjs; echo {} > package.json
		npm pack --silent --ignore-scripts "$PACKAGE"
		npm install --prefer-offline --no-audit ./*.tgz
		`
	output := n.runShellScript(installScript+readCodeBlock(t, "typescript.md", "role grant"),
		append(environment, "PROGRAM="+readCodeBlock(t, "typescript.md", "Client.create"))...)
	require.Regexp(t, `settled in round \d+: { payer_balance: 1500 }`, output)

	t.Log(n.runShellScript(`node "$PACKAGE/dist/test/devnet/client.js"`, environment...))
}

func TestTypeScriptClientToleratesFaults(t *testing.T) {
	t.Parallel()
	n, environment := startTypeScriptNetwork(t)
	// Each script takes under a minute. The output of one that hangs shows its last finished case.
	for _, script := range []string{"faults", "scoped"} {
		t.Log(n.runShellScript(`timeout --verbose --signal KILL 8m node "$PACKAGE/dist/test/devnet/`+script+`.js"`, environment...))
	}
}

func TestTypeScriptClientFollowsChanges(t *testing.T) {
	t.Parallel()
	n, environment := startTypeScriptNetwork(t)
	t.Log(n.runShellScript(`node "$PACKAGE/dist/test/devnet/changes.js"`, environment...))
}

func TestTypeScriptClientFollowsTheMarginQuorum(t *testing.T) {
	t.Parallel()
	n, environment := prepareTypeScriptNetwork(t, startNetwork(t, "--compute-nodes", "25", "--epoch", "24h"))
	r := referenceRuntime{network: n, RuntimeStatus: n.getRuntime("claims")}
	runTest := func(pattern string) {
		output := n.runShellScript(`node --test-reporter=tap --test-name-pattern="$PATTERN" "$PACKAGE/dist/test/devnet/margin.js"`,
			append(environment, "PATTERN="+pattern)...)
		require.Contains(t, output, "# pass 1\n")
	}
	runTest("skips a seat")

	colluders := r.Primary[:8]
	r.setFault(fault.WrongRoot, colluders)
	runTest("concurrent deposits")
	r.requireConvicted(colluders)
	n.run("devnet", "kill", r.Backup[0], r.Reserve[0])
	runTest("concurrent deposits")
}

func TestTypeScriptClientFollowsARecovery(t *testing.T) {
	t.Parallel()
	n, environment := startTypeScriptNetwork(t)
	before := n.putWithReceipt("before")
	n.run("devnet", "wipe", "validator-0", "validator-1")
	n.run("devnet", "recover")
	t.Log(n.runShellScript(`node "$PACKAGE/dist/test/devnet/client.js"`, environment...))
	const program = `
		import { readFileSync } from "node:fs";
		const { verifyReceipt } = await import(process.env.PACKAGE + "/dist/src/index.js");
		const [genesis, ...receipts] = process.env.FILES.split(" ").map((path) => readFileSync(path, "utf8"));
		for (const receipt of receipts) console.log((await verifyReceipt(genesis, receipt)).runtime);`
	files := "FILES=" + strings.Join([]string{n.getGenesisPath(), before, n.putWithReceipt("after")}, " ")
	require.Equal(t, "kv\nkv\n", n.runShellScript(`node --input-type=module -e "$PROGRAM"`, append(environment, files, "PROGRAM="+program)...))
}

func TestTypeScriptClientLearnsOfASuccessor(t *testing.T) {
	t.Parallel()
	n, environment := prepareTypeScriptNetwork(t, startNetwork(t, "--compute-nodes", "3", "--committee", "2+1", "--epoch", "2s"))
	require.Contains(t, n.runShellScript(`node --test-reporter=tap "$PACKAGE/dist/test/devnet/successor.js"`, environment...), "# pass 1\n")
}
