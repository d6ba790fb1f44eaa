package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/compute"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/testing/fault"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// runWithKills kills a command a little later in each attempt, until one succeeds. afterKill runs between the attempts.
func (n *network) runWithKills(afterKill func(), arguments ...string) {
	n.t.Helper()
	for delay := time.Millisecond; ; delay += delay/4 + time.Millisecond {
		p := n.start(arguments...)
		timer := time.AfterFunc(delay, func() { _ = p.Process.Kill() })
		status := p.wait()
		timer.Stop()
		if status == 0 {
			return
		}
		require.Equal(n.t, -1, status, "maren %q\n%s", arguments, &p.stderr)
		afterKill()
	}
}

// copyNode returns a function that replaces the directory of a stopped node by its present content.
func (n *network) copyNode(node string) (restoreNode func()) {
	copyPath := filepath.Join(n.t.TempDir(), node)
	runProgram(n.t, "", "cp", "-a", n.getNodePath(node), copyPath)
	return func() {
		require.NoError(n.t, os.RemoveAll(n.getNodePath(node)))
		runProgram(n.t, "", "cp", "-a", copyPath, n.getNodePath(node))
	}
}

func (n *network) putWithReceipt(key string) (receiptPath string) {
	receiptPath = filepath.Join(n.t.TempDir(), "receipt.json")
	n.run("tx", "kv", "put", fmt.Sprintf(`{"key": %q, "value": "value"}`, key), "--receipt", receiptPath, "--timeout", "2m")
	return receiptPath
}

func readReceipt(t *testing.T, path string) *pb.Receipt {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	receipt, err := verify.DecodeReceipt(content)
	require.NoError(t, err)
	return receipt
}

// listRecoveries returns the certified bases that lead to a receipt.
func listRecoveries(receipt *pb.Receipt) (bases []*pb.SignedBlock) {
	for _, change := range receipt.ValidatorSetChanges {
		if change.Block.Recovery != nil {
			bases = append(bases, change.Block)
		}
	}
	return bases
}

func (n *network) waitForRoundsOfAllRuntimes(count uint64) {
	n.t.Helper()
	for _, runtime := range n.getStatus().Runtimes {
		n.waitUntil("further rounds of runtime="+runtime.Name, func() bool { return n.getRuntime(runtime.Name).Round >= runtime.Round+count })
	}
}

func TestMembersRecoverAsDocumented(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, 2*time.Second)
	north, south, east, west := c.members[0], c.members[1], c.members[2], c.members[3]
	receipts := []string{north.putValue("before")}

	t.Log("east loses its disk, west its whole directory, and south its keys")
	for _, m := range c.members {
		m.run("devnet", "kill", m.name+"-validator")
	}
	east.run("devnet", "wipe", "east-validator")
	require.NoError(t, os.RemoveAll(west.getNodePath("west-validator")))
	west.createValidator()
	west.installGenesis()
	require.NoError(t, os.RemoveAll(filepath.Join(south.getNodePath("south-validator"), "keys")))

	for _, directory := range []string{"reports", "signatures"} {
		require.NoError(t, os.Mkdir(filepath.Join(c.exchangePath, directory), 0o700))
		for _, m := range c.members {
			require.NoError(t, os.Symlink(filepath.Join(c.exchangePath, directory), filepath.Join(m.workingDirectory, directory)))
		}
	}
	runStep := func(m *member, marker string) string {
		return m.runShellScript(`cd "$DIRECTORY";`+readCodeBlock(t, "recovery.md", marker), "DIRECTORY="+m.workingDirectory, "MEMBER="+m.name)
	}
	heights := map[*member]int{}
	for _, m := range c.members {
		for _, role := range []string{"validator", "compute"} {
			require.NoError(t, os.Symlink(m.getNodePath(m.name+"-"+role), filepath.Join(m.workingDirectory, role)))
		}
		var height int
		var isIntact bool
		_, err := fmt.Sscanf(runStep(m, "recovery report"), "node=%q height=%d is_intact=%t", new(string), &height, &isIntact)
		require.NoError(t, err)
		require.Equal(t, m == north || m == south, isIntact)
		heights[m] = height
	}
	require.Contains(t, north.runFailing(1, "node", "run", north.getNodePath("north-validator")), "has stopped for a recovery")

	source := slices.MaxFunc(c.members, func(a, b *member) int { return heights[a] - heights[b] })
	otherName := map[*member]string{north: "south", south: "north"}[source]
	withoutOther := slices.DeleteFunc([]string{"north", "south", "east", "west"}, func(name string) bool { return name == otherName })
	arguments := []string{"recovery", "assemble", "--snapshot", "ledger.snapshot", "--output", "plan.json"}
	for _, name := range withoutOther {
		arguments = append(arguments, "reports/"+name+".json")
	}
	require.Regexp(t, "intact_report_count=1 |the base does not include", source.runFailing(1, arguments...))
	runStep(source, "recovery assemble")
	for _, m := range c.members {
		if m != source {
			runProgram(t, source.workingDirectory, "cp", "plan.json", "ledger.snapshot", m.workingDirectory)
		}
	}
	runStep(north, "recovery sign plan.json")
	runStep(east, "recovery sign plan.json")
	install := []string{"recovery", "install", "validator", "plan.json", "--snapshot", "ledger.snapshot", "signatures/north.json", "signatures/east.json"}
	require.Contains(t, north.runFailing(1, install...), "signer_count=2, expected more than two thirds")
	runStep(west, "recovery sign plan.json")

	t.Log("an interrupted installation is repeated, and lets no validator start")
	for _, m := range []*member{north, east} {
		m.runWithKills(func() {
			directory, err := nodedir.Open(m.getNodePath(m.name + "-validator"))
			if err != nil {
				require.ErrorContains(t, err, "has stopped for a recovery")
			} else {
				require.NoError(t, directory.Close())
			}
		}, append(install, "signatures/west.json")...)
	}
	for _, m := range c.members {
		runStep(m, "recovery install")
	}
	require.Contains(t, north.runFailing(1, "recovery", "report", "validator", "--output", "again.json"), "has installed a recovery")
	c.runInParallel(c.members, "devnet", "start", "--all")
	receipts = append(receipts, north.putValue("after", "--timeout", "2m"))
	c.runInParallel(c.members, "devnet", "ready", "--all")

	t.Log("every block needs the vote of the validator with the new directory")
	east.run("devnet", "kill", "east-validator")
	north.waitForEpochs(2)
	north.run("epoch", "verify")
	receipts = append(receipts, north.putValue("later"))
	require.Contains(t, north.run("get", "kv", "before"), "before")
	require.Len(t, listRecoveries(readReceipt(t, receipts[1])), 1)
	north.run("genesis", "refresh")
	for _, receiptPath := range receipts {
		north.run("receipt", "verify", receiptPath)
		south.run("receipt", "verify", receiptPath)
	}
}

func TestChainResumesUnderLoadAfterTwoOfFourValidatorsLoseTheirDisks(t *testing.T) {
	t.Parallel()
	tracePath := writeTrace(t, 200, 10*time.Minute)
	n := startNetwork(t, "--trace", tracePath, "--epoch", "3s")
	n.run("devnet", "stop", "validator-0")
	restoreOldValidator := n.copyNode("validator-0")
	n.run("devnet", "start", "validator-0")
	n.run("devnet", "ready", "validator-0")
	before := n.putWithReceipt("before")
	load := n.startOpenEndedLoad(tracePath)
	n.waitForRounds("kv", 20)

	n.run("devnet", "kill", "validator-0", "validator-1", "validator-2", "validator-3")
	n.run("devnet", "wipe", "validator-0", "validator-1")
	n.runWithKills(func() {}, "devnet", "recover")
	n.waitForRoundsOfAllRuntimes(20)

	t.Log("all validators crash, and one returns with its old disk and keys")
	n.run("devnet", "kill", "validator-0", "validator-1", "validator-2", "validator-3")
	restoreOldValidator()
	n.run("devnet", "start", "--all")
	n.waitForRoundsOfAllRuntimes(20)
	load.finish()
	n.waitForLogLine("validator-0", "msg=synced")
	n.waitForLogLine("validator-0", "does not hold the registered keys")
	after := n.putWithReceipt("after")
	require.NotEmpty(t, listRecoveries(readReceipt(t, after)))
	n.run("receipt", "verify", before)
	n.run("receipt", "verify", after)
}

func TestOperatorsSeeWhyTheChainHasStoppedAndThatItHasRecovered(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	n.run("devnet", "wipe", "validator-0", "validator-1")
	n.run("devnet", "start", "validator-0", "validator-1")
	for node, expected := range map[string]string{"validator-0": `the members must run "maren recovery"`, "validator-2": "waiting for a quorum of validators to make"} {
		n.waitUntil(node+" names the cause", func() bool { return strings.Contains(n.readDebugPage(node, "/readyz"), expected) })
	}
	require.NotContains(t, n.run("status"), "Recovered")
	hash, _, _ := strings.Cut(n.run("devnet", "recover"), "\n")
	require.Regexp(t, `Recovered +after height \d+ of \S+ `+hash, n.run("status"))
}

// lockBlockWithRound leaves validator-0 with a quorum of prevotes for a block that finalizes the returned command's
// transaction, and that nobody can commit. The last two validators lose their disks.
func (n *network) lockBlockWithRound(key, receiptPath string) (submission *process) {
	n.run("devnet", "wipe", "validator-3")
	n.putValues("three-validators-", "value", 1)
	n.run("devnet", "fault", "validator-0", string(fault.WithholdPrecommit))
	time.Sleep(fault.ReloadInterval)
	submission = n.start("tx", "kv", "put", fmt.Sprintf(`{"key": %q, "value": "value"}`, key), "--receipt", receiptPath, "--timeout", "2m")
	n.waitUntil("a block with a round has a quorum of prevotes", func() bool {
		kind, err := fault.TakeDeviation(n.getNodePath("validator-0"))
		require.NoError(n.t, err)
		return kind == fault.WithholdPrecommit
	})
	n.run("devnet", "wipe", "validator-2")
	n.run("devnet", "fault", "validator-0", string(fault.None))
	return submission
}

func TestLockedBaseGetsReceiptsAndASecondRecoveryFollows(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	receipts := []string{n.putWithReceipt("before"), filepath.Join(t.TempDir(), "base.json")}
	submission := n.lockBlockWithRound("base", receipts[1])
	for _, node := range rollbackValidators {
		n.changeSetting(node, "retained_blocks", fmt.Sprint(protocol.MinRetainedBlocks))
	}
	require.Contains(t, n.run("devnet", "recover"), "was_only_locked=true")
	require.Zero(t, submission.wait(), "%s", &submission.stderr)
	require.True(t, readReceipt(t, receipts[1]).Round.Block.GetRecovery().GetHasPrevotes())

	t.Log("the base's round keeps its proof after the base is pruned")
	base := readReceipt(t, receipts[1]).Round
	for target := base.Block.Header.Height + 4*protocol.MinRetainedBlocks; n.getStatus().Height <= target; {
		n.putValues("filler", "", 5)
	}
	header, err := verify.CheckIncludedCommitment(base.Block, base.Commitment)
	require.NoError(t, err)
	rounds, err := n.openLedgerClient().FetchRounds(t.Context(), "kv", header.Input.Round, 1)
	require.NoError(t, err)
	require.NotNil(t, rounds[0].Proof.Block.Recovery)

	t.Log("an empty validator syncs, and then every block needs it")
	n.run("devnet", "wipe", "validator-0")
	n.run("devnet", "start", "validator-0")
	n.waitForLogLine("validator-0", "msg=synced")
	n.run("devnet", "ready", "validator-0")
	n.run("devnet", "wipe", "validator-1")
	receipts = append(receipts, n.putWithReceipt("between"))

	t.Log("the second recovery starts from a disk that was lost in the first, and from the synced one")
	n.run("devnet", "wipe", "validator-2")
	n.run("devnet", "kill", "--all")
	n.run("devnet", "recover")
	receipts = append(receipts, n.putWithReceipt("after"))
	require.Len(t, listRecoveries(readReceipt(t, receipts[3])), 2)

	t.Log("an empty host gets the base's round")
	n.run("devnet", "wipe", "compute-0")
	n.run("devnet", "start", "compute-0")
	n.run("devnet", "ready", "compute-0")
	require.Contains(t, n.run("get", "kv", "base", "--node", "compute-0"), "value")
	for _, receiptPath := range receipts {
		n.run("receipt", "verify", receiptPath)
	}
	n.run("genesis", "refresh")
	for _, receiptPath := range receipts {
		n.run("receipt", "verify", receiptPath)
	}
}

func TestValidatorWithoutAReportIsSuspendedUntilItsReinstatement(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--validators", "5", "--operators", "5", "--compute-nodes", "2", "--committee", "1+1", "--epoch", "3s")
	n.putValues("before", "value", 1)
	n.run("devnet", "kill", "validator-4")
	n.run("devnet", "wipe", "validator-0", "validator-1")
	restoreAbsent := n.copyNode("validator-4")
	require.NoError(t, os.RemoveAll(n.getNodePath("validator-4")))
	require.Contains(t, n.run("devnet", "recover"), `suspended "validator-4"`)

	restoreAbsent()
	n.run("devnet", "start", "validator-4")
	n.run("devnet", "ready", "validator-4")
	n.putValues("after", "value", 1)
	require.NotContains(t, n.getStatus().Validators, "validator-4")
	require.Regexp(t, "Suspended +validator-4", n.run("status"))

	_, keys := n.openClient(client.Options{})
	action := &pb.GovernanceAction{Kind: &pb.GovernanceAction_ReinstateNode{ReinstateNode: "validator-4"}}
	_, err := governance.Enact(t.Context(), n.openLedgerClient(), keys.Keyring, "reinstate", action)
	require.NoError(t, err)
	n.waitUntil("the validator has power", func() bool { return slices.Contains(n.getStatus().Validators, "validator-4") })
	// Every block now needs its vote.
	n.run("devnet", "kill", "validator-0")
	n.waitForEpochs(1)
}

func TestHostWithADiscardedBlockRefusesTheRecovery(t *testing.T) {
	t.Parallel()
	n := startSmallNetwork(t)
	// The validators return to old disks, which is beyond the fault model of a recovery.
	restoreValidators := n.snapshotNodes(rollbackValidators...)
	n.putValues("lost", "value", 5)
	n.run("devnet", "kill", "--all")
	restoreValidators()
	refusal := n.runFailing(1, "devnet", "recover")
	require.Regexp(t, `the base does not include a committed block: node="compute-\d" holds`, refusal)

	t.Log("without the hosts' reports, the plan discards their rounds")
	readHeight := func(node string) uint64 {
		block, err := compute.ReadHighestBlock(nodedir.GetDataPath(n.getNodePath(node)))
		require.NoError(t, err)
		return block.GetHeader().GetHeight()
	}
	late := slices.MaxFunc([]string{"compute-0", "compute-1"}, func(a, b string) int { return int(readHeight(a)) - int(readHeight(b)) })
	lostHeight, restoreLate := readHeight(late), n.copyNode(late)
	for _, node := range []string{"compute-0", "compute-1"} {
		require.NoError(t, os.RemoveAll(n.getNodePath(node)))
	}
	n.run("devnet", "recover")
	// Below that height the validators would only stop voting, as after any rollback.
	n.waitUntil("the new chain has passed the lost block", func() bool { return n.getStatus().Height > lostHeight })

	restoreLate()
	n.start("devnet", "start", late).wait()
	n.waitUntil("the validators halt", func() bool {
		return !slices.ContainsFunc(rollbackValidators, func(node string) bool { return !strings.Contains(n.readLog(node), "validator halted") })
	})
	require.Equal(t, lostHeight, readHeight(late))
}
