package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/testing/load/workload"
	"github.com/maren-ledger/maren/protocol"
)

func (m *member) grantTraceRoles(tracePath string) {
	header, err := trace.ReadHeader(tracePath)
	require.NoError(m.t, err)
	networkClient, keys := m.openClient(client.Options{})
	var grants errgroup.Group
	for _, account := range header.Accounts {
		for runtime, roles := range account.Roles {
			for _, role := range roles {
				grants.Go(func() error {
					_, err := networkClient.ExecuteCall(m.t.Context(), keys.GetDefaultAccountKey(), client.NewGrantCall(runtime, keys.GetAccountKey(account.Name).Public(), role))
					return err
				})
			}
		}
	}
	require.NoError(m.t, grants.Wait())
}

func (m *member) putValue(value string, flags ...string) (receiptPath string) {
	m.t.Helper()
	receiptPath = m.cooperative.writeFile("")
	m.run(append([]string{"tx", "kv", "put", fmt.Sprintf(`{"key": %q, "value": %q}`, value, value), "--receipt", receiptPath}, flags...)...)
	return receiptPath
}

// rotateNodeKeys returns once the running node has switched to its new keys.
func (m *member) rotateNodeKeys(node, kinds string) {
	m.t.Helper()
	m.updateNode(node, "--rotate", kinds)
	m.waitUntil(node+" switches keys", func() bool { return len(nodedir.ListStagedKeys(m.getNodePath(node))) == 0 })
}

func (m *member) waitForSeat(runtime, node string) {
	m.t.Helper()
	m.waitUntil(node+" has a seat", func() bool {
		status := m.getRuntime(runtime)
		return slices.Contains(append(status.Primary, status.Backup...), node)
	})
}

// startCounter increments one key until stop is called, and requires each increment to execute exactly
// once. Unlike a trace, it lasts as long as the test does, however slow the machine is.
func (m *member) startCounter() (stop func()) {
	networkClient, keys := m.openClient(client.Options{})
	call := client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{"key": "counter", "delta": 1}`)}
	var isStopped atomic.Bool
	var counter errgroup.Group
	counter.Go(func() error {
		for value := 1; !isStopped.Load(); value++ {
			result, err := networkClient.ExecuteCall(m.t.Context(), keys.GetDefaultAccountKey(), call)
			if err != nil {
				return err
			}
			if expected := fmt.Sprintf(`{"value":%d}`, value); string(result.Outcome.Result) != expected {
				return fmt.Errorf("outcome=%v, expected result=%s", result.Outcome, expected)
			}
		}
		return nil
	})
	return func() {
		isStopped.Store(true)
		require.NoError(m.t, counter.Wait())
	}
}

func TestDocumentedFoundingStepsProduceAVerifiedGenesis(t *testing.T) {
	t.Parallel()
	formatLoop := func(markers ...string) (script string) {
		for _, marker := range markers {
			script += strings.ReplaceAll(readCodeBlock(t, "governance.md", marker), "north", "${member}")
		}
		return "for member in north south east west; do export MAREN_HOME=$member\n" + script + "rm -rf validator compute; done\n"
	}
	settings := strings.Replace(readCodeBlock(t, "governance.md", "start_time"), "<an account from step 1>", protocol.GeneratePrivateKey().Public().String(), 1)
	output := newNetwork(t).runShellScript(`echo "$SETTINGS" > network.toml;`+
		formatLoop("member init north", "node init validator", "member contribute")+formatLoop("genesis assemble")+
		readCodeBlock(t, "governance.md", "genesis finalize")+"maren genesis verify genesis.json", "SETTINGS="+settings)
	require.Contains(t, output, "west-validator")
}

func TestMembersFoundAndChangeANetworkUnderLoad(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, 2*time.Second)
	north, south, east, west := c.members[0], c.members[1], c.members[2], c.members[3]
	firstReceipt := north.putValue("before")
	tracePath := writeTrace(t, 100, 25*time.Second, func(options *workload.Options) { options.RuntimeCount = 1 })
	north.grantTraceRoles(tracePath)
	load, stopCounter := north.startLoad(tracePath), north.startCounter()
	north.waitForRounds("claims", 10)

	central := c.createMember("central")
	contributionPath := central.writeOutput("member", "contribute", central.createValidator())
	var proposal struct{ ID, State string }
	north.runJSON(&proposal, "governance", "vote", north.writeOutput("governance", "propose",
		"--admit-member", contributionPath, "--set-hosts", "claims=north,south,east,west,central"))
	require.Contains(t, south.run("governance", "list"), `admit member "central"`)
	require.Contains(t, south.run("governance", "vote", proposal.ID), "open with 2 of 3 approvals")
	ballotPath := east.writeOutput("member", "sign", east.writeOutput("governance", "export", proposal.ID))
	require.Contains(t, west.run("member", "publish", ballotPath), "enacted at height=")

	requestPath := central.createNode("central-compute", "--runtimes", "claims")
	central.installGenesis()
	central.publishRequest(requestPath)
	central.run("devnet", "start", "--all")
	north.waitUntil("the fifth validator has power", func() bool { return len(north.getStatus().Validators) == 5 })

	south.run("member", "publish", south.writeOutput("member", "rotate-key"))
	south.rotateNodeKeys("south-compute", "node")
	south.rotateNodeKeys("south-validator", "node,consensus,beacon")
	c.enactProposal("--remove-member", "west")
	north.waitUntil("the removed validator has no power", func() bool { return len(north.getStatus().Validators) == 4 })
	west.run("devnet", "down")
	require.Contains(t, north.runFailing(1, "governance", "vote", north.writeOutput("governance", "propose", "--remove-member", "east")), "validator_count=3")

	// Every block now needs the new validator and the new consensus key, and only one validator is
	// left as the genesis file describes it.
	east.run("devnet", "kill", "east-validator")
	north.waitForSeat("claims", "central-compute")
	north.waitForSeat("claims", "south-compute")
	lastReceipt := north.putValue("after", "--node", "south-compute")
	stopCounter()
	load.finish()
	require.Contains(t, central.run("epoch", "verify"), "is valid")
	require.Contains(t, central.run("runtime", "show", "claims"), "1 colluding and 2 failed operators")

	c.runInParallel(c.members, "devnet", "kill", "--all")
	for _, receiptPath := range []string{firstReceipt, lastReceipt} {
		west.run("receipt", "verify", receiptPath, "--genesis", c.getGenesisPath())
	}
}

func TestNetworkHaltsAndRestartsAfterEveryValidatorKeyHasChanged(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, time.Second)
	north := c.members[0]
	for _, m := range c.members {
		c.runInParallel(c.members, "genesis", "refresh")
		m.rotateNodeKeys(m.name+"-validator", "node,consensus,beacon")
	}
	haltHeight := north.getStatus().Height + 60
	c.enactProposal("--halt-height", fmt.Sprint(haltHeight))
	for _, m := range c.members {
		validator := devnet.Node{Name: m.name + "-validator", Path: m.getNodePath(m.name + "-validator")}
		m.waitUntil("the validator halts", func() bool {
			running, err := validator.IsRunning()
			return err == nil && !running
		})
		require.Contains(t, m.readLog(validator.Name), fmt.Sprintf("halt_height=%d", haltHeight))
		m.editConfig(validator.Name, "resume_height = 0", fmt.Sprint("resume_height = ", haltHeight))
	}
	c.runInParallel(c.members, "devnet", "kill", "--all")
	c.runInParallel(c.members, "devnet", "start", "--all")
	north.run("receipt", "verify", north.putValue("resumed"), "--genesis", c.getGenesisPath())
	require.Greater(t, north.getStatus().Height, haltHeight)
}

func TestMembersCreateAndRetireARuntime(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, time.Hour)
	north := c.members[0]
	c.enactProposal("--create-runtime", c.writeFile("format_version = 1\n"+c.formatRuntime("notes", "kv")+"ready_wait = '0s'"))
	for _, m := range c.members[:2] {
		m.updateNode(m.name+"-compute", "--runtimes", "kv,claims,notes")
	}
	require.Contains(t, north.run("runtime", "show", "notes"), "has no quorum")
	c.enactProposal("--set-parameters", c.writeFile("format_version = 1\nepoch_duration = '2s'\nseal_lead = '1s'\nmin_blocks_before_seal = 3"))
	north.run("role", "grant", "notes", north.account, "writer")
	north.run("tx", "notes", "put", `{"key": "k", "value": 1}`)

	c.enactProposal("--retire-runtime", "notes")
	require.Equal(t, "1", north.run("get", "notes", "k"))
	require.Contains(t, north.runFailing(1, "tx", "notes", "put", `{"key": "k", "value": 2}`), "retired")
	c.enactProposal("--set-hosts", "notes=")
	require.Contains(t, north.runFailing(1, "get", "notes", "k"), `runtime="notes" is not one of`)
	north.putValue("unaffected")
}

func TestMemberRecoversFromTheLossOfAllItsKeys(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, 2*time.Second)
	north, lost := c.members[0], c.members[3]
	lost.run("devnet", "kill", "--all")
	west := c.createMember("west")
	proposalPath := north.writeOutput("governance", "propose", "--update-member", west.writeOutput("member", "contribute"))
	c.runInParallel(c.members[:3], "governance", "vote", proposalPath)
	removalPath := lost.writeOutput("governance", "propose", "--remove-node", "west-compute")
	require.Contains(t, lost.runFailing(1, "governance", "vote", removalPath), "invalid signature")

	requestPath := west.createValidator()
	west.installGenesis()
	west.publishRequest(requestPath)
	west.run("devnet", "start", "--all")
	require.Contains(t, west.run("governance", "vote", removalPath), "approved by west")
	west.waitForLogLine("west-validator", "signing enabled")
	north.waitUntil("the new key has power", func() bool { return len(north.getStatus().Validators) == 4 && west.isValidatorReady("west-validator") })
	north.waitForEpochs(1)
	north.run("devnet", "kill", "north-validator")
	north.putValue("recovered")
}
