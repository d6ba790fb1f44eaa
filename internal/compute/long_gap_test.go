//go:build unix

package compute

import (
	"context"
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var (
	backfillGiB  = flag.Float64("backfill-gib", 1, "size of the history of BenchmarkBackfill")
	backfillPath = flag.String("backfill-directory", "", "parent of the new host's data in BenchmarkBackfill; the sources use TMPDIR")
)

// generateOutcomes returns outcomes like those of submitted claims.
func generateOutcomes(round uint64, count int) [][]byte {
	random := rand.NewChaCha8([32]byte{0: byte(round), 1: byte(round >> 8), 2: byte(round >> 16)})
	outcomes, secrets, event := make([][]byte, count), make([]byte, protocol.HashSize+16), &pb.Event{Name: "claim_submitted"}
	outcome := &pb.Outcome{
		TransactionId: secrets[:protocol.HashSize], Account: slices.Repeat([]byte("account "), 4), Salt: secrets[protocol.HashSize:],
		Result: []byte(`{"status":"submitted"}`), Events: []*pb.Event{event}, Cost: 100,
	}
	for index := range outcomes {
		_, _ = random.Read(secrets)
		outcome.Account[0] = secrets[0] % 40
		data := strconv.AppendUint(append(event.Data[:0], `{"provider":"member-`...), uint64(secrets[0]%40), 10)
		data = strconv.AppendUint(append(data, `","payer":"member-`...), uint64(secrets[1]%40), 10)
		data = strconv.AppendUint(append(data, `","claim":"c`...), round*uint64(count)+uint64(index), 10)
		event.Data = append(strconv.AppendUint(append(data, `","amount":`...), random.Uint64()%50_000, 10), '}')
		outcomes[index] = protocol.Marshal(outcome)
	}
	return outcomes
}

// storeHistory finalizes rounds until they take sizeBytes, and gives them to the stopped hosts. The last host gets
// only the newest round. It returns the size.
func (c *testCluster) storeHistory(sizeBytes uint64, outcomeCount int) (storedBytes uint64) {
	source, newcomer := c.hosts[0], c.hosts[len(c.hosts)-1]
	require.NoError(c.t, source.storeRounds().Close())
	log, generated := source.openLog(), make(chan [][]byte, 16)
	defer func() {
		for range generated {
		}
	}()
	isDone := make(chan struct{})
	defer close(isDone)
	go func() {
		defer close(generated)
		for round := uint64(0); ; round++ {
			select {
			case generated <- generateOutcomes(round, outcomeCount):
			case <-isDone:
				return
			}
		}
	}()
	for storedBytes < sizeBytes {
		for range protocol.MaxFetchRounds {
			data, proof := c.FinalizeOutcomes("kv", <-generated)
			require.NoError(c.t, log.AppendRound(roundlog.Round{Data: data, Proof: proof}))
		}
		require.NoError(c.t, log.Sync())
		var err error
		storedBytes, err = log.EstimateRoundBytes(0)
		require.NoError(c.t, err)
	}
	require.NoError(c.t, log.MergeIndexes(c.t.Context()))
	require.NoError(c.t, log.Close())
	s, tip := source.openStorage()
	newest := c.FinalizeRound("kv")
	version, err := state.ApplyRounds(tip.Version, newest.Data)
	require.NoError(c.t, err)
	s.QueueRounds(state.NewSnapshot(state.RoundState{Header: newest.Data.Header, Version: version}, newest.Proof), roundlog.Round{Data: newest.Data, Proof: newest.Proof})
	require.NoError(c.t, s.Close())
	c.CommitBlock()

	for _, host := range c.hosts[1:] {
		cloneFiles(c.t, source.getRuntimeDirectory().GetStatePath(), host.getRuntimeDirectory().GetStatePath())
		if host != newcomer {
			cloneFiles(c.t, source.getRuntimeDirectory().GetLogPath(), host.getRuntimeDirectory().GetLogPath())
		}
	}
	log = newcomer.openLog()
	require.NoError(c.t, log.RecordRetention(roundlog.Retention{MaxAge: math.MaxInt64, MaxBytes: math.MaxUint64}))
	require.NoError(c.t, log.MarkGap(newest.Number))
	require.NoError(c.t, log.AppendRound(roundlog.Round{Data: newest.Data, Proof: newest.Proof}))
	require.NoError(c.t, log.Close())
	return storedBytes
}

// cloneFiles links those of a round log's files that never change.
func cloneFiles(t testing.TB, sourcePath, destinationPath string) {
	require.NoError(t, os.MkdirAll(destinationPath, 0o700))
	entries, err := os.ReadDir(sourcePath)
	require.NoError(t, err)
	for _, entry := range entries {
		source, destination := filepath.Join(sourcePath, entry.Name()), filepath.Join(destinationPath, entry.Name())
		if extension := filepath.Ext(source); extension == ".sealed" || extension == ".ids" {
			require.NoError(t, os.Link(source, destination))
		} else {
			require.NoError(t, vfs.Copy(vfs.Default, source, destination))
		}
	}
}

func TestLongGapIsFilledBesideFalseOutcomesOmittedChangesAndAStoppedHost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 2)
	c.storeHistory(500<<10, 3)
	honest, liar, omitter, newcomer := c.hosts[0], c.hosts[1], c.hosts[2], c.hosts[4]
	rounds := c.ListRounds("kv")
	require.Greater(t, len(rounds), 4*protocol.MaxFetchRounds)
	falseLog, incompleteLog := liar.openLog(), omitter.openLog()
	for _, round := range rounds[1 : len(rounds)-1] {
		stored, err := incompleteLog.GetEncodedOutcomes(round.Number)
		require.NoError(t, err)
		require.NotNil(t, stored.Data.ApplicationWrites)
		stored.Data.ApplicationWrites = nil
		require.NoError(t, incompleteLog.AppendRound(stored))
		stored.Data = &pb.RoundData{Header: round.Data.Header, WriteLog: round.Data.WriteLog, Outcomes: generateOutcomes(1<<20, 3)}
		require.NoError(t, falseLog.AppendRound(stored))
	}
	require.NoError(t, errors.Join(falseLog.Close(), incompleteLog.Close()))
	for _, host := range c.hosts[:3] {
		host.start()
		host.waitUntilReady()
	}
	newcomer.start()
	newcomer.waitUntilReady()
	require.Equal(t, listRange(1, uint64(len(rounds)-1)), newcomer.listProvedRounds())

	require.NoError(t, honest.stop())
	expectedLog, log := honest.openLog(), newcomer.openLog()
	for _, round := range rounds[1:] {
		expected, err := expectedLog.GetOutcomes(round.Number)
		require.NoError(t, err)
		actual, err := log.GetOutcomes(round.Number)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected.Data, actual.Data), "round=%d", round.Number)
		for _, outcome := range expected.Outcomes {
			var numbers []uint64
			for number, err := range log.FindRounds(protocol.Hash(outcome.TransactionId), func(int) {}) {
				require.NoError(t, err)
				numbers = append(numbers, number)
			}
			require.Equal(t, []uint64{round.Number}, numbers)
		}
	}
	require.NoError(t, expectedLog.Close())
	require.NoError(t, log.Close())
}

func TestStoppedHostDelaysNoReceiptsWhoseChangesAreDropped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.storeHistory(20<<10, 3)
	source, newcomer := c.hosts[0], c.hosts[2]
	rounds := c.ListRounds("kv")
	log := source.openLog()
	for _, round := range rounds[1 : len(rounds)-1] {
		stored, err := log.GetEncodedOutcomes(round.Number)
		require.NoError(t, err)
		stored.Data.ApplicationWrites = nil
		require.NoError(t, log.AppendRound(stored))
	}
	require.NoError(t, log.Close())
	for _, host := range []*testHost{source, newcomer} {
		host.start()
		host.waitUntilReady()
	}
	require.Equal(t, listRange(1, uint64(len(rounds)-1)), newcomer.listProvedRounds())
}

// BenchmarkBackfill times a host that lacks all rounds but the newest, from its start until it is ready. The rounds are
// those of 4,600 tx/s. Three sources run in the same process, and a fourth is stopped. It needs -benchtime 1x.
func BenchmarkBackfill(b *testing.B) {
	c := startCluster(b, 5, 2)
	newcomer := c.hosts[4]
	if *backfillPath != "" {
		path := filepath.Join(*backfillPath, "new-host")
		require.NoError(b, os.Mkdir(path, 0o700))
		b.Cleanup(func() { require.NoError(b, os.RemoveAll(path)) })
		newcomer.directory.DataPath = path
	}
	sizeBytes := c.storeHistory(uint64(*backfillGiB*(1<<30)), 460)
	for _, host := range c.hosts[:3] {
		host.start()
		host.waitUntilReady()
	}
	getCPUSeconds := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	startSeconds := getCPUSeconds()
	b.SetBytes(int64(sizeBytes))
	b.ResetTimer()
	// The label separates the new host from the sources in a CPU profile.
	pprof.Do(b.Context(), pprof.Labels("host", "new"), func(context.Context) { newcomer.start() })
	require.Eventually(b, newcomer.isReady, time.Hour, 100*time.Millisecond)
	b.StopTimer()
	b.ReportMetric(getCPUSeconds()-startSeconds, "cpu-s")
	require.NoError(b, newcomer.stop())
	log := newcomer.openLog()
	firstRound, err := log.GetFirstRound()
	require.NoError(b, errors.Join(err, log.Close()))
	require.EqualValues(b, 1, firstRound)
}
