//go:build scale

package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// killRecoveryWhen kills "devnet recover" once isDue accepts the number of validators that have reported, but not installed.
func (n *network) killRecoveryWhen(isDue func(stoppedCount int) bool) {
	recovery := n.start("devnet", "recover")
	var stopped []string
	for deadline := time.Now().Add(waitTimeout); !isDue(len(stopped)); time.Sleep(time.Millisecond) {
		require.True(n.t, time.Now().Before(deadline), "stopped_count=%d", len(stopped))
		stopped, _ = filepath.Glob(filepath.Join(n.getNodePath("*"), "keys", "recovery.toml"))
	}
	require.NoError(n.t, recovery.Process.Kill())
	require.Equal(n.t, -1, recovery.wait(), "%s", &recovery.stderr)
	n.t.Logf("killed the recovery at stopped_count=%d", len(stopped))
}

func TestScaleChainResumesAfterFortyOfAHundredValidatorsLoseTheirDisks(t *testing.T) {
	var validators []string
	for index := range 100 {
		validators = append(validators, fmt.Sprint("validator-", index))
	}
	tracePath := writeTrace(t, 200, 10*time.Minute)
	n := startNetwork(t, "--trace", tracePath, "--validators", "100", "--operators", "40", "--compute-nodes", "25")
	startTime := time.Now()
	runOnNodes := func(command string, nodes ...string) {
		n.run(append([]string{"devnet", command}, nodes...)...)
		t.Logf("%v: %s node_count=%d", time.Since(startTime).Round(time.Second), command, len(nodes))
	}
	runOnNodes("stop", validators[0])
	restoreOldValidator := n.copyNode(validators[0])
	runOnNodes("start", validators[0])
	before := n.putWithReceipt("before")
	load := n.startOpenEndedLoad(tracePath)
	n.waitForRoundsOfAllRuntimes(20)

	runOnNodes("kill", validators[:40]...)
	runOnNodes("wipe", validators[:40]...)
	runOnNodes("kill", validators[40:]...)
	n.killRecoveryWhen(func(stoppedCount int) bool { return stoppedCount >= 50 })
	haveAllReported := false
	n.killRecoveryWhen(func(stoppedCount int) bool {
		haveAllReported = haveAllReported || stoppedCount == len(validators)
		return haveAllReported && stoppedCount <= 50
	})
	runOnNodes("recover")
	n.waitForRoundsOfAllRuntimes(20)

	t.Log("all validators crash, and one returns with its old disk and keys")
	runOnNodes("kill", validators...)
	restoreOldValidator()
	runOnNodes("start", validators...)
	n.waitForRoundsOfAllRuntimes(20)
	load.finish()
	n.waitForLogLine(validators[0], "does not hold the registered keys")
	after := n.putWithReceipt("after")
	require.Len(t, listRecoveries(readReceipt(t, after)), 1)
	n.run("receipt", "verify", before)
	n.run("receipt", "verify", after)
	require.Len(t, n.getStatus().Validators, len(validators))
	require.Contains(t, n.run("runtime", "show", "kv"), "9+6")
}
