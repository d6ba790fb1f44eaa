package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/protocol"
)

func (n *network) openLedgerClient() *ledgerclient.Client {
	genesis, err := configfile.ReadGenesis(n.getGenesisPath())
	require.NoError(n.t, err)
	ledger, err := ledgerclient.New(genesis, ledgerclient.Options{})
	require.NoError(n.t, err)
	n.t.Cleanup(ledger.Close)
	return ledger
}

func (n *network) isValidatorReady(node string) bool {
	config, err := nodedir.ReadConfig(n.getNodePath(node))
	require.NoError(n.t, err)
	response, err := http.Get("http://" + config.DebugAddress + "/readyz")
	if err != nil {
		return false
	}
	require.NoError(n.t, response.Body.Close())
	return response.StatusCode == http.StatusOK
}

func startSmallNetwork(t *testing.T) *network {
	return startNetwork(t, "--compute-nodes", "2", "--committee", "1+1", "--epoch", "1h")
}

func TestWipedValidatorsDoNotStartASecondChain(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	wiped := []string{"validator-0", "validator-1", "validator-2"}
	n.run("devnet", "kill", "--all")
	n.run(append([]string{"devnet", "wipe"}, wiped...)...)
	n.run(append([]string{"devnet", "start"}, wiped...)...)
	ledger := n.openLedgerClient()
	n.waitUntil("a wiped validator reports that it cannot vote", func() bool {
		require.Nil(t, ledger.SurveyValidators(t.Context(), protocol.PublicKey{}).Latest)
		return n.hasLogged(wiped[0], "the signing state is lost")
	})
	require.ElementsMatch(t, wiped, ledger.SurveyValidators(t.Context(), protocol.PublicKey{}).Responders)
	require.False(t, slices.ContainsFunc(wiped, n.isValidatorReady))
}

func TestRestartedValidatorsServeStateAndOldRoundsDuringAStall(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	n.run("role", "grant", "claims", protocol.GeneratePrivateKey().Public().String(), "auditor")
	n.run("devnet", "down")
	for index := range 4 {
		n.changeSetting(fmt.Sprint("validator-", index), "retained_blocks", fmt.Sprint(protocol.MinRetainedBlocks))
	}
	n.run("devnet", "up", "--detach")
	n.run("devnet", "stop", "validator-0")
	for target := n.getStatus().Height + 130; n.getStatus().Height <= target; {
		n.putValues("filler", "", 5)
	}
	n.run("devnet", "kill", "validator-3")
	n.run("devnet", "stop", "validator-1", "validator-2")
	n.run("devnet", "start", "validator-1", "validator-2")

	// The block of the idle runtime's first round is pruned.
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	ledger := n.openLedgerClient()
	_, err := ledger.FetchRounds(ctx, "claims", 1, 1)
	require.NoError(t, err)
	// A validator that must switch keys needs this read before the others can reach it.
	_, err = ledger.FetchRegistry(ctx)
	require.NoError(t, err)

	n.run("devnet", "start", "validator-0")
	n.waitForLogLine("validator-0", "msg=synced")
	n.putValues("key", "value", 1)
}

func TestValidatorSwitchesToTheRegisteredKeysAndIsUnreadyWithOthers(t *testing.T) {
	t.Parallel()
	const node = "south-validator"
	c := createCooperative(t, 2*time.Second)
	north, south := c.members[0], c.members[1]
	keyPath := filepath.Join(south.getNodePath(node), "keys", "consensus.key")
	retiredKey, err := os.ReadFile(keyPath)
	require.NoError(t, err)

	south.run("node", "update", south.getNodePath(node), "--rotate", "consensus")
	require.NoError(t, nodedir.StageKey(south.getNodePath(node), "beacon"))
	south.publishRequest(south.getRequestPath(node))
	south.waitUntil("only the requested key is promoted", func() bool {
		return slices.Equal(nodedir.ListStagedKeys(south.getNodePath(node)), []string{"beacon"})
	})
	north.run("devnet", "kill", "north-validator")
	north.putValue("rotated")
	require.True(t, south.isValidatorReady(node))

	north.run("devnet", "start", "north-validator")
	south.run("devnet", "stop", node)
	require.NoError(t, os.WriteFile(keyPath, retiredKey, configfile.SecretMode))
	south.run("devnet", "start", node)
	south.waitForLogLine(node, "does not hold the registered keys")
	require.False(t, south.isValidatorReady(node))
}

func TestChainResumesWithAValidatorThatMustFirstSwitchKeys(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, time.Second)
	north, south := c.members[0], c.members[1]
	south.run("devnet", "stop", "south-validator")
	south.updateNode("south-validator", "--rotate", "node")
	north.waitForEpochs(2)
	c.runInParallel(c.members, "devnet", "down")
	c.runInParallel(c.members[:3], "devnet", "start", "--all")
	north.putValue("resumed", "--timeout", "1m")
}

func TestValidatorAnswersSurveysDuringCheckpointSync(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	n.run("devnet", "down")
	// A sync that a crash interrupts leaves this file.
	require.NoError(t, os.WriteFile(filepath.Join(n.getNodePath("validator-0"), "data", "syncing"), nil, configfile.PublicMode))
	n.run("devnet", "start", "validator-0")
	ledger := n.openLedgerClient()
	n.waitUntil("the validator shows its latest block", func() bool {
		return ledger.SurveyValidators(t.Context(), protocol.PublicKey{}).Latest != nil
	})
	n.run("devnet", "start", "validator-1", "validator-2", "compute-0", "compute-1")
	n.waitForLogLine("validator-0", "msg=synced")
	n.putValues("key", "value", 1)
}

func TestValidatorWithoutAConsensusLinkIsNotReady(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	n.waitUntil("the validator is ready", func() bool { return n.isValidatorReady("validator-0") })
	n.run("devnet", "down")
	for index := range 4 {
		n.changeSetting(fmt.Sprint("validator-", index), "consensus_listen_address", "'127.0.0.1:0'")
	}
	n.run("devnet", "start", "--all")
	n.putValues("key", "value", 1)
	require.False(t, n.isValidatorReady("validator-0"))
}

func TestAdmittedValidatorThatStartsLateDoesNotStopTheChain(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, time.Second)
	north := c.members[0]
	c.members[3].run("devnet", "kill", "west-validator")
	central := c.createMember("central")
	c.enactProposal("--admit-member", central.writeOutput("member", "contribute", central.createValidator()))
	north.waitForEpochs(2)
	require.NotContains(t, north.getStatus().Validators, "central-validator")

	central.installGenesis()
	central.run("devnet", "start", "--all")
	north.waitUntil("the fifth validator has power", func() bool { return len(north.getStatus().Validators) == 5 })
	// Every block now needs its vote.
	north.waitForEpochs(1)
	north.putValue("admitted")
}
