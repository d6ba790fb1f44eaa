package e2e

import (
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/faulttest"
)

// runFaultTest relies on the command, which fails unless the history is correct and complete, every
// node recovers, and only liars are convicted.
func runFaultTest(t *testing.T, faultDuration string, faults ...string) {
	t.Helper()
	arguments := []string{"fault-test", "--rate", "100", "--runtimes", "2", "--duration", "15s", "--epoch", "4s", "--fault-duration", faultDuration, "--fault-interval", "300ms"}
	for _, fault := range faults {
		arguments = append(arguments, "--fault", fault)
	}
	var result struct{ Injections []faulttest.Injection }
	newNetwork(t).runJSON(&result, arguments...)
	require.GreaterOrEqual(t, len(result.Injections), len(faults))
}

func TestAnswersStayRightWithByzantineComputeNodes(t *testing.T) {
	t.Parallel()
	runFaultTest(t, "1300ms", "wrong-root:proposer:2", "slow:proposer", "equivocate:proposer", "censor:proposer", "silent:member",
		"withhold-batch:proposer", "withhold-write-log:member:2", "stale-reads:host:3", "incomplete-reads:host:3")
}

func TestNodesRecoverFromDiskFaultsUnderLoad(t *testing.T) {
	t.Parallel()
	runFaultTest(t, "1s", "torn-log:all", "full-disk:proposer", "old-disk:proposer", "empty-disk:proposer", "full-disk:validator")
}

func TestOtherDevnetsCannotSelectThePortsOfASupervisedNetworkWhoseNodesAreDown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	up := n.start("devnet", "up", "--runtimes", "1", "--compute-nodes", "4", "--committee", "2+1")
	n.waitUntil("the explorer starts, which follows the network", func() bool {
		_, err := os.Stat(filepath.Join(n.homePath, "explorer"))
		return err == nil
	})
	n.run("devnet", "kill", "--all")
	_, err := net.Listen("tcp", n.getPortBlockAddress(n.getNodePath("validator-0")))
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	n.run("devnet", "down")
	up.wait()
}
