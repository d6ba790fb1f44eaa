package compute

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const silentHostWarning = "receipt backfill waits for hosts that do not answer"

func TestBackfillStaysUnreadyWhileTheOnlyHolderIsSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 20)
	holder, newcomer := c.hosts[0], c.hosts[1]
	holder.storeLog(storedLog{rounds: listRange(1, 20)})
	newcomer.storeLog(storedLog{rounds: listRange(20, 20), marks: []uint64{20}})
	for _, host := range c.hosts[2:] {
		host.storeLog(storedLog{rounds: listRange(10, 20)})
		host.start()
	}
	newcomer.start()
	require.False(t, newcomer.waitUntilReadyOrLogged(silentHostWarning))

	holder.start()
	newcomer.waitUntilReady()
	require.Equal(t, listRange(1, 20), newcomer.listProvedRounds())
}

func TestBackfillReplacesAPlaceholderOnceTheHolderOfTheProofAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 20)
	c.discardValidatorProofs()
	holder, newcomer := c.hosts[0], c.hosts[1]
	holder.storeLog(storedLog{rounds: listRange(1, 20)})
	newcomer.storeLog(storedLog{rounds: listRange(20, 20), marks: []uint64{20}})
	for _, host := range c.hosts[2:] {
		host.storeLog(storedLog{rounds: listRange(1, 20), placeholders: []uint64{7, 8}})
		host.start()
	}
	newcomer.start()
	require.False(t, newcomer.waitUntilReadyOrLogged(silentHostWarning))

	holder.start()
	for _, host := range c.hosts[1:] {
		host.waitUntilReady()
	}
	for _, host := range c.hosts[1:] {
		require.Equal(t, listRange(1, 20), host.listProvedRounds())
	}
}

func TestHostCallsNoEventsPrunedWhileItsBackfillMayFetchThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 20)
	c.discardValidatorProofs()
	host, other := c.hosts[0], c.hosts[1]
	host.storeLog(storedLog{rounds: listRange(10, 20), placeholders: []uint64{15}, marks: []uint64{10}})
	other.storeLog(storedLog{rounds: listRange(20, 20)})
	requireRefusals := func(expected pb.RefusalCode) {
		for _, number := range []uint64{5, 15} {
			outcomes := &pb.OutcomesRequest{Credential: host.signCredential(), Round: number}
			require.Equal(t, expected, host.fetchRefusal(&pb.Request{Kind: &pb.Request_Outcomes{Outcomes: outcomes}}), "round=%d", number)
		}
	}
	host.start()
	host.waitUntilLogged("msg=serving")
	requireRefusals(pb.RefusalCode_REFUSAL_CODE_SYNCING)

	other.start()
	host.waitUntilReady()
	requireRefusals(pb.RefusalCode_REFUSAL_CODE_PRUNED)
}

func TestBackfillTakesAProofThatOnlyTheValidatorsHold(t *testing.T) {
	t.Parallel()
	host := startCluster(t, 1, 20).hosts[0]
	host.storeLog(storedLog{rounds: listRange(1, 20), placeholders: []uint64{7}})
	host.start()
	host.waitUntilReady()
	require.Equal(t, listRange(1, 20), host.listProvedRounds())
}

func TestBackfillKeepsItsGapWhileTheHolderIsSuspended(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 20)
	holder, newcomer, other := c.hosts[0], c.hosts[1], c.hosts[2]
	holder.storeLog(storedLog{rounds: listRange(1, 20)})
	newcomer.storeLog(storedLog{rounds: listRange(20, 20), marks: []uint64{20}})
	other.storeLog(storedLog{rounds: listRange(10, 20)})
	holder.setSuspended(true)
	other.start()
	newcomer.start()
	newcomer.waitUntilReady()

	holder.setSuspended(false)
	c.waitUntil("the host is unready", func() bool { return !newcomer.isReady() })
	holder.start()
	newcomer.waitUntilReady()
	require.Equal(t, listRange(1, 20), newcomer.listProvedRounds())
}

func TestBackfillFetchesTheRoundsBelowAGapThatNoHostCanFill(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 30)
	c.hosts[0].storeLog(storedLog{rounds: slices.Concat(listRange(1, 5), listRange(25, 30))})
	c.hosts[1].storeLog(storedLog{rounds: slices.Concat(listRange(10, 15), listRange(25, 30))})
	newcomer := c.hosts[2]
	newcomer.storeLog(storedLog{rounds: listRange(30, 30), marks: []uint64{30}})
	for _, host := range c.hosts {
		host.start()
	}
	newcomer.waitUntilReady()
	require.Equal(t, slices.Concat(listRange(1, 5), listRange(10, 15), listRange(25, 30)), newcomer.listProvedRounds())
}

func TestBackfillRepairsWhatAnEarlierReleaseLeftUnrecorded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 30)
	c.discardValidatorProofs()
	holder, upgraded := c.hosts[0], c.hosts[1]
	holder.storeLog(storedLog{rounds: listRange(1, 30)})
	upgraded.storeLog(storedLog{rounds: slices.Concat(listRange(5, 10), listRange(15, 30)), placeholders: []uint64{20}})
	upgraded.editLog(func(database *pebble.DB) {
		require.NoError(t, database.Delete(encodeLogKey('b', c.ListRounds("kv")[25].Proof.Block.Header.Height), nil))
		require.NoError(t, database.Delete(encodeLogKey('u', 20), nil))
		require.NoError(t, database.Delete(encodeLogKey('f', 3), nil))
		require.NoError(t, database.Set(encodeLogKey('f', 2), nil, nil))
	})
	holder.start()
	upgraded.start()
	upgraded.waitUntilReady()
	require.Equal(t, listRange(1, 30), upgraded.listProvedRounds())
}

// flipCommitmentBit damages the block of the stopped host's round log that holds a round's commitment.
func flipCommitmentBit(t *testing.T, host *testHost, number uint64) {
	host.editLog(func(*pebble.DB) {})
	flipCount := flipLogFileBit(t, host, "*.sst", host.cluster.ListRounds("kv")[number].Proof.Commitment.LedgerTransaction)
	require.Equal(t, 1, flipCount)
}

func TestDamagedLogIsDeletedOnlyOnceAllItsRoundsAreReplaced(t *testing.T) {
	t.Parallel()
	const lastRound = 100
	c := startCluster(t, 2, lastRound)
	archive, other := c.hosts[0], c.hosts[1]
	archive.storeLog(storedLog{rounds: listRange(1, lastRound)})
	other.storeLog(storedLog{rounds: listRange(70, lastRound)})
	flipCommitmentBit(t, archive, lastRound)
	other.start()
	archive.start()
	archive.waitUntilReady()
	c.waitUntil("the damaged copies are deleted", func() bool {
		paths, _ := filepath.Glob(filepath.Join(archive.getRuntimeDirectory().Path, "*"))
		return len(paths) == 2
	})
	require.Contains(t, archive.getLog(), "storage is damaged")
	require.Equal(t, listRange(1, lastRound), archive.listProvedRounds())
}

func TestDamagedLogStaysWhileNoHostHasItsUnreadableRounds(t *testing.T) {
	t.Parallel()
	const lastRound = 100
	c := startCluster(t, 2, lastRound)
	archive, other := c.hosts[0], c.hosts[1]
	archive.storeLog(storedLog{rounds: listRange(1, lastRound)})
	other.storeLog(storedLog{rounds: listRange(70, lastRound)})
	flipCommitmentBit(t, archive, 40)
	flipCommitmentBit(t, archive, lastRound)
	other.start()
	archive.start()
	archive.waitUntilReady()
	directory := archive.getRuntimeDirectory()
	c.waitUntil("the damaged state is deleted", func() bool {
		_, err := os.Stat(directory.GetStatePath() + ".damaged")
		return os.IsNotExist(err)
	})
	rounds := archive.listProvedRounds()
	require.Subset(t, rounds, slices.Concat(listRange(1, 20), listRange(60, lastRound)))
	require.NotContains(t, rounds, uint64(40))
	require.DirExists(t, directory.GetLogPath()+".damaged")
}
