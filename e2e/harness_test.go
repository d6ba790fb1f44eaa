package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

const (
	// waitTimeout bounds every command and wait. It is generous, because tests assert no speed.
	waitTimeout  = 3 * time.Minute
	pollInterval = 100 * time.Millisecond
	logTailBytes = 2 << 10
)

// binaryPath is the maren binary, built once with -tags faults.
var binaryPath string

func TestMain(m *testing.M) {
	if syncNumber := os.Getenv(powerLossVariable); syncNumber != "" {
		os.Exit(executeUntilPowerLoss(syncNumber))
	}
	directory, err := os.MkdirTemp("", "maren-e2e-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(directory) }()
	binaryPath = filepath.Join(directory, "maren")
	if output, err := exec.Command("go", "build", "-tags", "faults", "-o", binaryPath, "../cmd/maren").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build maren: %v\n%s", err, output))
	}
	// A test's network needs about two cores. -parallel overrides this default.
	if err := flag.Set("test.parallel", fmt.Sprint(max(1, runtime.GOMAXPROCS(0)/2))); err != nil {
		panic(err)
	}
	m.Run()
}

// network runs commands with one home.
type network struct {
	t                          *testing.T
	homePath, workingDirectory string
	// binaryPath runs the commands, and the nodes that they start.
	binaryPath string
}

// newNetwork returns an empty home.
func newNetwork(t *testing.T) *network { return openNetwork(t, filepath.Join(t.TempDir(), "home")) }

// openNetwork stops the home's nodes when the test ends, or the test process is killed.
func openNetwork(t *testing.T, homePath string) *network {
	n := &network{t: t, homePath: homePath, workingDirectory: t.TempDir(), binaryPath: binaryPath}
	watchdog := exec.Command(binaryPath, "devnet", "watchdog", n.homePath)
	input, err := watchdog.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, watchdog.Start())
	t.Cleanup(func() {
		if t.Failed() {
			n.printLogs()
		}
		assert.NoError(t, input.Close())
		assert.NoError(t, watchdog.Wait())
	})
	return n
}

// startNetwork runs "devnet up --detach" with flags in a new home.
func startNetwork(t *testing.T, flags ...string) *network {
	t.Helper()
	n := newNetwork(t)
	n.run(append([]string{"devnet", "up", "--detach"}, flags...)...)
	n.reservePortBlocks()
	return n
}

// reservePortBlocks keeps other tests from selecting the network's ports while its nodes are stopped.
func (n *network) reservePortBlocks() {
	paths, _ := filepath.Glob(n.getNodePath("*"))
	for _, path := range paths {
		// This fails for all but the first node of a block.
		if listener, err := net.Listen("tcp", n.getPortBlockAddress(path)); err == nil {
			n.t.Cleanup(func() { assert.NoError(n.t, listener.Close()) })
		}
	}
}

// getPortBlockAddress returns the address whose listener reserves a node's ports.
func (n *network) getPortBlockAddress(nodePath string) string {
	config, err := nodedir.ReadConfig(nodePath)
	require.NoError(n.t, err)
	port := netip.MustParseAddrPort(config.ListenAddress).Port()
	return fmt.Sprint("127.0.0.1:", port-port%devnet.PortBlockSize)
}

// process is a command in the background. Its output may be read only after wait.
type process struct {
	*exec.Cmd
	stdout, stderr bytes.Buffer
}

func (n *network) start(arguments ...string) *process {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), waitTimeout)
	n.t.Cleanup(cancel)
	n.recordLogOffsets(arguments)
	p := &process{Cmd: exec.CommandContext(ctx, n.binaryPath, arguments...)}
	p.Dir = n.workingDirectory
	p.Env, p.Stdout, p.Stderr = append(os.Environ(), home.EnvironmentVariable+"="+n.homePath), &p.stdout, &p.stderr
	require.NoError(n.t, p.Start())
	return p
}

// wait returns the exit status, which is -1 after a fatal signal.
func (p *process) wait() int {
	_ = p.Wait()
	return p.ProcessState.ExitCode()
}

// run requires exit status 0 and returns standard output.
func (n *network) run(arguments ...string) string {
	n.t.Helper()
	p := n.start(arguments...)
	require.Zero(n.t, p.wait(), "maren %.200q\n%s%s", arguments, &p.stdout, &p.stderr)
	return strings.TrimSpace(p.stdout.String())
}

// runFailing requires expectedStatus and returns standard output and standard error.
func (n *network) runFailing(expectedStatus int, arguments ...string) string {
	n.t.Helper()
	p := n.start(arguments...)
	require.Equal(n.t, expectedStatus, p.wait(), "maren %.200q\n%s%s", arguments, &p.stdout, &p.stderr)
	return p.stdout.String() + p.stderr.String()
}

// runJSON is run with the output decoded into result.
func (n *network) runJSON(result any, arguments ...string) {
	n.t.Helper()
	require.NoError(n.t, json.Unmarshal([]byte(n.run(append(arguments, "--json")...)), result))
}

func (n *network) getStatus() (status client.Status) {
	n.t.Helper()
	n.runJSON(&status, "status")
	return status
}

func (n *network) getRuntime(name string) client.RuntimeStatus {
	n.t.Helper()
	runtimes := n.getStatus().Runtimes
	index := slices.IndexFunc(runtimes, func(runtime client.RuntimeStatus) bool { return runtime.Name == name })
	require.NotEqual(n.t, -1, index, "runtime=%s does not exist", name)
	return runtimes[index]
}

// openClient returns a Go client of the network, and the home with the keys.
func (n *network) openClient(options client.Options) (*client.Client, *home.Home) {
	n.t.Helper()
	opened, err := home.Open(n.homePath)
	require.NoError(n.t, err)
	networkClient, err := client.New(opened.Genesis, options)
	require.NoError(n.t, err)
	n.t.Cleanup(networkClient.Close)
	return networkClient, opened
}

func (n *network) getGenesisPath() string { return filepath.Join(n.homePath, "genesis.json") }

func (n *network) getNodePath(node string) string { return filepath.Join(n.homePath, "nodes", node) }

// waitUntil polls condition on the test's goroutine, so condition may use require.
func (n *network) waitUntil(description string, condition func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(n.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (n *network) waitForEpochs(count uint64) {
	n.t.Helper()
	target := n.getStatus().Epoch + count
	n.waitUntil(fmt.Sprint("epoch ", target), func() bool { return n.getStatus().Epoch >= target })
}

func (n *network) waitForRounds(runtime string, count uint64) {
	n.t.Helper()
	target := n.getRuntime(runtime).Round + count
	n.waitUntil(fmt.Sprint("round ", target), func() bool { return n.getRuntime(runtime).Round >= target })
}

func (n *network) printLogs() {
	paths, _ := filepath.Glob(filepath.Join(n.getNodePath("*"), "node.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		n.t.Logf("%s ends with:\n%s", path, content[max(0, len(content)-logTailBytes):])
	}
}

func runProgram(t *testing.T, directory, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", command, output)
	return string(output)
}
