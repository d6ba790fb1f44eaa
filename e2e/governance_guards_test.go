package e2e

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/protocol"
)

// The suspension of a fifth validator restores the set of the genesis, so no later block reveals either change.
func TestReceiptVerifiesFromEveryRefreshedGenesisAfterAValidatorSetReturns(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, 2*time.Second)
	north, south, east := c.members[0], c.members[1], c.members[2]
	waitForPower := func(isExpected bool) {
		north.waitUntil("the validator set changes", func() bool {
			return slices.Contains(north.getStatus().Validators, "central-validator") == isExpected
		})
	}
	central := c.createMember("central")
	c.enactProposal("--admit-member", central.writeOutput("member", "contribute", central.createValidator()))
	central.installGenesis()
	central.run("devnet", "start", "--all")
	waitForPower(true)
	south.run("genesis", "refresh")
	c.enactProposal("--suspend-node", "central-validator")
	waitForPower(false)
	north.waitForEpochs(1)
	east.run("genesis", "refresh")

	receiptPath := north.putValue("value")
	for _, genesisPath := range []string{c.getGenesisPath(), south.getGenesisPath(), east.getGenesisPath()} {
		north.run("receipt", "verify", receiptPath, "--genesis", genesisPath)
	}
}

func TestVotesNeitherLoseAStateNorUndoALaterDecision(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, 2*time.Second)
	north := c.members[0]
	var removals []string
	for _, m := range c.members {
		m.publishRequest(m.createNode(m.name+"-unstarted", "--runtimes", "kv,claims"))
		removals = append(removals, "--remove-node", m.name+"-compute")
	}
	// A retired runtime needs no quorum, so only the guard of its state can refuse the removals.
	c.enactProposal("--retire-runtime", "kv", "--retire-runtime", "claims")
	removalPath := north.writeOutput(append([]string{"governance", "propose"}, removals...)...)
	require.Contains(t, north.runFailing(1, "governance", "vote", removalPath), "could lose its state")

	olderPath := north.writeOutput("governance", "propose", "--set-parameters", c.writeFile("format_version = 1\nseal_lead = '500ms'"))
	require.Contains(t, north.run("governance", "vote", olderPath), "epoch_duration_ms=2000 seal_lead_ms=500")
	c.enactProposal("--set-parameters", c.writeFile("format_version = 1\nepoch_duration = '3s'"))
	require.Contains(t, c.members[1].runFailing(1, "governance", "vote", olderPath), `superseded: subject="parameters"`)
	require.Contains(t, north.run("governance", "list", "--all"), "superseded with 1 of 3 approvals")
}

func TestOnlyWhatTheFoundersSignedCountsInAGenesisFile(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, time.Hour)
	north := c.members[0]
	receiptPath := north.putValue("signed")
	genesis, err := configfile.ReadGenesis(c.getGenesisPath())
	require.NoError(t, err)
	registry, err := protocol.NewGenesisRegistry(genesis)
	require.NoError(t, err)
	genesis.EntryPoints = registry.ListValidators()
	for _, entryPoint := range genesis.EntryPoints {
		entryPoint.NodeKey = protocol.GeneratePrivateKey().PublicBytes()
		entryPoint.Sequence = math.MaxUint64
	}
	require.NoError(t, configfile.WriteGenesis(north.getGenesisPath(), genesis))
	require.Regexp(t, `unsigned entry point: validator "west-validator" .* sequence=18446744073709551615`,
		north.run("genesis", "verify", north.getGenesisPath()))
	north.putValue("fallback")

	genesis.OperatorSignatures = nil
	north.createNode("north-draft", "--runtimes", "kv")
	draftPath := filepath.Join(north.getNodePath("north-draft"), configfile.GenesisFileName)
	require.NoError(t, configfile.WriteGenesis(draftPath, genesis))
	require.NoError(t, configfile.WriteGenesis(north.getGenesisPath(), genesis))
	for _, arguments := range [][]string{
		{"node", "run", north.getNodePath("north-draft")},
		{"account", "init", "--genesis", draftPath, "--home", t.TempDir()},
		{"tx", "kv", "put", `{"key": "k", "value": 1}`},
		{"receipt", "verify", receiptPath, "--genesis", draftPath},
	} {
		require.Contains(t, north.runFailing(1, arguments...), "genesis is a draft")
	}
}

func TestMemberCannotReplaceItsSuspendedNodeAlone(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, time.Hour)
	west := c.members[3]
	c.enactProposal("--suspend-node", "west-compute")
	removalPath := west.writeOutput("governance", "propose", "--remove-node", "west-compute")
	require.Contains(t, west.run("governance", "vote", removalPath), "open with 1 of 3 approvals")
	registrationPath := west.writeOutput("member", "sign", west.createNode("west-replacement", "--runtimes", "kv"))
	require.Contains(t, west.runFailing(1, "member", "publish", registrationPath), `suspended node="west-compute"`)
}
