package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOlderStateReplacesNeitherABackupNorAKilledNodesState(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "2", "--committee", "1+1", "--epoch", "1h")
	current, trailing := n.getRuntime("kv").Primary[0], n.getRuntime("kv").Backup[0]
	listArguments := func(node, output string, flags ...string) []string {
		return append([]string{"runtime", "backup", "kv", "--node-directory", n.getNodePath(node), "--output", output}, flags...)
	}
	n.putValues("early", "value", 1)
	n.run(listArguments(trailing, "early.backup")...)
	n.run("devnet", "stop", trailing)
	n.putValues("late", "value", 3)
	n.run(listArguments(current, "kv.backup")...)
	expected := n.readWorkingFile("kv.backup")

	n.run("devnet", "kill", current)
	require.Contains(t, n.runFailing(1, "runtime", "restore", "early.backup", "--node-directory", n.getNodePath(current)), "the node has reached round=")

	require.Contains(t, n.runFailing(1, listArguments(trailing, "kv.backup", "--offline")...), "later than the node's round")
	n.start("node", "run", n.getNodePath(trailing))
	n.waitUntil("the refusal names the finalized round", func() bool {
		return strings.Contains(n.runFailing(1, listArguments(trailing, "kv.backup")...), "is finalized: wait until it is ready")
	})
	require.Equal(t, expected, n.readWorkingFile("kv.backup"))
}

func TestKilledNodeGivesABackupWhenNoValidatorIsLeft(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, 2*time.Second)
	north := c.members[0]
	genesisValidators := north.getStatus().Validators
	central := c.createMember("central")
	c.enactProposal("--admit-member", central.writeOutput("member", "contribute", central.createValidator()))
	central.installGenesis()
	central.run("devnet", "start", "--all")
	north.waitUntil("the validator set changes", func() bool { return !slices.Equal(north.getStatus().Validators, genesisValidators) })
	north.waitForEpochs(1)
	north.putValue("confirmed")
	north.run("get", "kv", "confirmed", "--node", "north-compute")
	north.run("export", "kv", "--output", "online.jsonl")
	c.runInParallel(c.members, "devnet", "kill", "--all")

	north.run("runtime", "backup", "kv", "--offline", "--node-directory", north.getNodePath("north-compute"), "--output", "kv.backup")
	north.run("runtime", "export-backup", "kv.backup", "--output", "offline.jsonl")
	north.requireEqualFiles("online.jsonl", "offline.jsonl")

	// A quarantined log that does not open may hold later rounds.
	damagedPath := filepath.Join(north.getNodePath("north-compute"), "data", "runtimes", "kv", "rounds.damaged")
	require.NoError(t, os.Mkdir(damagedPath, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(damagedPath, "000002.log"), []byte("damaged"), 0o600))
	failure := north.runFailing(1, "runtime", "backup", "kv", "--offline", "--node-directory", north.getNodePath("north-compute"), "--output", "partial.backup")
	require.Contains(t, failure, "may lack confirmed rounds")
	north.run("runtime", "export-backup", "partial.backup", "--output", "partial.jsonl")
	north.requireEqualFiles("online.jsonl", "partial.jsonl")
}
