package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/testing/powerloss"
)

const (
	// powerLossVariable makes the test binary run its arguments as maren does. It numbers the sync that the power loss precedes.
	powerLossVariable = "MAREN_E2E_POWER_LOSS"
	powerLossStatus   = 99
)

// executeUntilPowerLoss also cuts the power after a command that has ended earlier.
func executeUntilPowerLoss(syncNumber string) (status int) {
	var disk *powerloss.Disk
	var syncCount atomic.Int64
	disk = powerloss.NewDisk(vfs.Default, func() {
		if strconv.FormatInt(syncCount.Add(1), 10) == syncNumber {
			disk.CutPower()
			os.Exit(powerLossStatus)
		}
	})
	vfs.Default = disk
	defer disk.CutPower()
	return cli.Execute(context.Background(), cli.TestTools{}, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// runWithPowerLosses cuts the power one sync later in each attempt, and at last after the command's success.
func (n *network) runWithPowerLosses(arguments ...string) (output string) {
	n.t.Helper()
	for syncNumber := 1; ; syncNumber++ {
		command := exec.CommandContext(n.t.Context(), os.Args[0], arguments...)
		command.Env = append(os.Environ(), fmt.Sprint(powerLossVariable, "=", syncNumber))
		content, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != powerLossStatus {
			require.NoError(n.t, err, "maren %q after power_loss_count=%d\n%s", arguments, syncNumber-1, content)
			require.Greater(n.t, syncNumber, 1, "maren %q made no sync", arguments)
			n.t.Logf("maren %q succeeded after power_loss_count=%d", arguments[:2], syncNumber-1)
			return string(content)
		}
	}
}

func TestRecoverySurvivesAPowerLossAtEverySync(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, 2*time.Second)
	north, south, east, west := c.members[0], c.members[1], c.members[2], c.members[3]
	receipts := []string{north.putValue("before")}
	for _, m := range c.members {
		m.run("devnet", "kill", m.name+"-validator")
	}
	east.run("devnet", "wipe", "east-validator")
	west.run("devnet", "wipe", "west-validator")

	var reports, signatures []string
	var snapshotPath string
	var snapshotHeight int
	for _, m := range c.members {
		path, directory := m.getNodePath(m.name+"-validator"), t.TempDir()
		reportPath, ownSnapshotPath := filepath.Join(directory, "report.json"), filepath.Join(directory, "snapshot")
		arguments := []string{"recovery", "report", path, "--output", reportPath, "--snapshot", ownSnapshotPath}
		restoreValidator := m.copyNode(m.name + "-validator")
		description := m.run(arguments...)
		if m == north {
			restoreValidator()
			require.Equal(t, description+"\n", m.runWithPowerLosses(arguments...))
		}
		_, err := nodedir.Open(path)
		require.ErrorContains(t, err, "has stopped for a recovery")
		var height int
		_, err = fmt.Sscanf(description, "node=%q height=%d", new(string), &height)
		require.NoError(t, err)
		if height > snapshotHeight {
			snapshotPath, snapshotHeight = ownSnapshotPath, height
		}
		reports = append(reports, m.writeOutput("recovery", "sign", reportPath))
	}
	planPath := north.writeOutput(append([]string{"recovery", "assemble", "--snapshot", snapshotPath}, reports...)...)
	for _, m := range c.members {
		signatures = append(signatures, m.writeOutput("recovery", "sign", planPath, "--snapshot", snapshotPath))
	}
	listInstallArguments := func(m *member) []string {
		return append([]string{"recovery", "install", m.getNodePath(m.name + "-validator"), planPath, "--snapshot", snapshotPath}, signatures...)
	}
	north.runWithPowerLosses(listInstallArguments(north)...)
	east.runWithPowerLosses(listInstallArguments(east)...)
	south.run(listInstallArguments(south)...)

	t.Log("without west, every block needs the votes of the intact and the empty validator that have lost power")
	c.runInParallel(c.members[:3], "devnet", "start", "--all")
	receipts = append(receipts, north.putValue("after", "--timeout", "2m"))
	north.waitForEpochs(1)
	require.Contains(t, north.run("get", "kv", "before"), "before")
	for _, receiptPath := range receipts {
		south.run("receipt", "verify", receiptPath)
	}
}
