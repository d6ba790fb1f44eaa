package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/devnet"
)

const cooperativeChainID = "cooperative-1"

// cooperative is a network whose members follow docs/governance.md in separate homes. Every
// registered address is that of a proxy.
type cooperative struct {
	t       *testing.T
	members []*member
	// exchangePath holds the public files that members send each other.
	exchangePath, capturePath string
	freePorts                 []int
}

// member keeps its node directories where "devnet start" and the watchdog find them.
type member struct {
	*network
	cooperative   *cooperative
	name, account string
}

// createCooperative returns four members with a validator and a compute node each. The first one's
// account is the admin of the runtimes "kv" and "claims", and a writer in "kv".
func createCooperative(t *testing.T, epochDuration time.Duration) *cooperative {
	reservation, err := devnet.ReservePorts(62)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	c := &cooperative{t: t, exchangePath: t.TempDir(), capturePath: t.TempDir(), freePorts: reservation.Ports}
	var contributions, signatures []string
	for _, name := range []string{"north", "south", "east", "west"} {
		m := c.createMember(name)
		contributions = append(contributions, m.writeOutput("member", "contribute", m.createValidator(), m.createNode(name+"-compute", "--runtimes", "kv,claims")))
	}
	settingsPath, draftPath := c.writeSettings(epochDuration), ""
	for _, m := range c.members {
		slices.Reverse(contributions)
		draftPath = m.writeOutput(append([]string{"genesis", "assemble", settingsPath}, contributions...)...)
		signatures = append(signatures, m.writeOutput("genesis", "sign", draftPath))
	}
	c.members[0].run(append([]string{"genesis", "finalize", "--output", c.getGenesisPath(), draftPath}, signatures...)...)
	for _, m := range c.members {
		m.installGenesis()
	}
	c.runInParallel(c.members, "devnet", "start", "--all")
	c.members[0].run("role", "grant", "kv", c.members[0].account, "writer")
	return c
}

func (c *cooperative) getGenesisPath() string { return filepath.Join(c.exchangePath, "genesis.json") }

func (c *cooperative) writeFile(content string) (path string) {
	file, err := os.CreateTemp(c.exchangePath, "")
	require.NoError(c.t, err)
	_, err = file.WriteString(content)
	require.NoError(c.t, errors.Join(err, file.Close()))
	return file.Name()
}

func (c *cooperative) formatRuntime(name, application string) string {
	return fmt.Sprintf(`name = %q
builtin = %q
primary_size = 2
backup_size = 2
hosts = ["north", "south", "east", "west"]
admins = [%q]
`, name, application, c.members[0].account)
}

func (c *cooperative) writeSettings(epochDuration time.Duration) (path string) {
	return c.writeFile(fmt.Sprintf(`format_version = 1
chain_id = %q
start_time = %q
[parameters]
epoch_duration = %q
seal_lead = "1s"
min_blocks_before_seal = 3
activation_delay_blocks = 3
[[runtimes]]
%s
[[runtimes]]
%s`, cooperativeChainID, time.Now().Format(time.RFC3339), epochDuration, c.formatRuntime("kv", "kv"), c.formatRuntime("claims", "claims")))
}

func (c *cooperative) createMember(name string) *member {
	m := &member{network: newNetwork(c.t), cooperative: c, name: name}
	_, m.account, _ = strings.Cut(m.run("member", "init", name, "--region", name, "--chain-id", cooperativeChainID), "account=")
	c.members = append(c.members, m)
	return m
}

func (c *cooperative) allocateAddress() string {
	port := c.freePorts[0]
	c.freePorts = c.freePorts[1:]
	return fmt.Sprint("127.0.0.1:", port)
}

func (c *cooperative) runInParallel(members []*member, arguments ...string) (output string) {
	c.t.Helper()
	var processes []*process
	for _, m := range members {
		processes = append(processes, m.start(arguments...))
	}
	for _, p := range processes {
		require.Zero(c.t, p.wait(), "maren %q\n%s", arguments, &p.stderr)
		output += p.stdout.String()
	}
	return output
}

// enactProposal takes the flags of "governance propose", and has all founders vote.
func (c *cooperative) enactProposal(flags ...string) {
	c.t.Helper()
	proposalPath := c.members[0].writeOutput(append([]string{"governance", "propose"}, flags...)...)
	require.Contains(c.t, c.runInParallel(c.members[:4], "governance", "vote", proposalPath), "enacted at height=")
}

// writeOutput runs a command whose --output is a new public file.
func (m *member) writeOutput(arguments ...string) (path string) {
	m.t.Helper()
	path = m.cooperative.writeFile("")
	m.run(append(arguments, "--output", path)...)
	return path
}

func (m *member) createValidator() (requestPath string) {
	name, listenAddress := m.name+"-validator", m.cooperative.allocateAddress()
	proxyAddress := startProxy(m.t, listenAddress, m.cooperative.capturePath)
	requestPath = m.createNode(name, "--consensus-address", proxyAddress)
	m.editConfig(name, proxyAddress, listenAddress)
	return requestPath
}

func (m *member) createNode(name string, flags ...string) (requestPath string) {
	listenAddress := m.cooperative.allocateAddress()
	proxyAddress := startProxy(m.t, listenAddress, m.cooperative.capturePath)
	m.run(append([]string{
		"node", "init", m.getNodePath(name), "--name", name, "--operator", m.name, "--chain-id", cooperativeChainID,
		"--address", proxyAddress, "--debug-address", m.cooperative.allocateAddress(),
	}, flags...)...)
	m.editConfig(name, proxyAddress, listenAddress)
	m.editConfig(name, "'info'", "'debug'")
	return m.getRequestPath(name)
}

func (m *member) getRequestPath(node string) string {
	return filepath.Join(m.getNodePath(node), "request.json")
}

func (m *member) editConfig(node, oldText, newText string) {
	path := filepath.Join(m.getNodePath(node), "node.toml")
	content, err := os.ReadFile(path)
	require.NoError(m.t, err)
	require.Contains(m.t, string(content), oldText)
	require.NoError(m.t, os.WriteFile(path, []byte(strings.Replace(string(content), oldText, newText, 1)), 0o600))
}

func (m *member) installGenesis() {
	m.run("genesis", "verify", m.cooperative.getGenesisPath())
	content, err := os.ReadFile(m.cooperative.getGenesisPath())
	require.NoError(m.t, err)
	nodePaths, err := filepath.Glob(m.getNodePath("*"))
	require.NoError(m.t, err)
	for _, directory := range append(nodePaths, m.homePath) {
		require.NoError(m.t, os.WriteFile(filepath.Join(directory, "genesis.json"), content, 0o600))
	}
}

func (m *member) publishRequest(requestPath string) {
	m.t.Helper()
	m.run("member", "publish", m.writeOutput("member", "sign", requestPath))
}

func (m *member) updateNode(node string, flags ...string) {
	m.t.Helper()
	m.run(append([]string{"node", "update", m.getNodePath(node)}, flags...)...)
	m.publishRequest(m.getRequestPath(node))
}
