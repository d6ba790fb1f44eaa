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
// node recovers, and every conviction is for a round in which its node was faulty.
func runFaultTest(t *testing.T, faultDuration string, faults ...string) []faulttest.Injection {
	t.Helper()
	arguments := []string{"fault-test", "--rate", "100", "--runtimes", "2", "--duration", "15s", "--epoch", "4s", "--fault-duration", faultDuration, "--fault-interval", "300ms"}
	for _, fault := range faults {
		arguments = append(arguments, "--fault", fault)
	}
	var result struct{ Injections []faulttest.Injection }
	newNetwork(t).runJSON(&result, arguments...)
	require.GreaterOrEqual(t, len(result.Injections), len(faults))
	return result.Injections
}

func TestAnswersStayRightWithByzantineComputeNodes(t *testing.T) {
	t.Parallel()
	// Each network has few enough faults that all of them recur while the load lasts.
	for name, faults := range map[string][]string{
		"votes":    {"wrong-root:proposer:2", "slow:proposer", "equivocate:proposer"},
		"omission": {"censor:proposer", "silent:member", "withhold-batch:proposer"},
		"data":     {"withhold-write-log:member:2", "stale-reads:host:3", "incomplete-reads:host:3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			effectiveFaults := map[string]bool{}
			var convicted []string
			for _, injection := range runFaultTest(t, "1300ms", faults...) {
				convicted = append(convicted, injection.Convicted...)
				if injection.HasDeviated {
					effectiveFaults[injection.Fault] = true
				}
			}
			require.Len(t, effectiveFaults, len(faults))
			require.Equal(t, name == "votes", len(convicted) > 0, "convicted=%v", convicted)
		})
	}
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
