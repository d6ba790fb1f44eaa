package execution

import (
	"bufio"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"runtime/metrics"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/maren-ledger/maren/internal/goruntime"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// traceHeadroomBytes keeps the test's small heap from being collected in every round, which no node does.
const traceHeadroomBytes = 128 << 20

// BenchmarkTrace executes the load generator's trace on a real store, one round per iteration, and
// logs each fifth of the run. The reference run's busiest runtime executes 5,520 rounds of 250:
//
//	go test -run '^$' -bench Trace/claims/./250 -benchtime 5520x ./internal/execution
func BenchmarkTrace(b *testing.B) {
	for _, application := range bundledApplications {
		for _, kind := range engineKinds {
			for _, batchSize := range []int{20, 100, 250, 1000, 4096} {
				b.Run(fmt.Sprintf("%s/%s/batch=%d", application, kind.name, batchSize), func(b *testing.B) {
					measureTrace(b, kind.newRuntime(b, application), application, batchSize)
				})
			}
		}
	}
}

func measureTrace(b *testing.B, r *testRuntime, application string, batchSize int) {
	const rate, roundsPerCommit, windowCount = 4600, 4, 5
	defer goruntime.SetHeapHeadroom(traceHeadroomBytes)()
	database, err := store.Open(b.TempDir(), testChain, store.Options{})
	require.NoError(b, err)
	defer func() { require.NoError(b, database.Close()) }()
	version := database.AcquireLatest()
	batches := recordBatches(b, r, generateRounds(r, application, rate, batchSize, b.N))
	total, window, roundCount := map[string]time.Duration{"guest-cpu": -stopGuest(r)}, map[string]time.Duration{}, 0
	allocatedBytes := map[string]uint64{}
	measureStage := func(stage string, run func()) {
		startTime, startCPU, startBytes := time.Now(), getCPUTime(b, syscall.RUSAGE_SELF), getAllocatedBytes()
		run()
		duration := time.Since(startTime)
		allocatedBytes[stage] += getAllocatedBytes() - startBytes
		total[stage+"-cpu"] += getCPUTime(b, syscall.RUSAGE_SELF) - startCPU
		total[stage] += duration
		window[stage] += duration * windowCount
		require.NoError(b, err)
	}
	for proposal := (&pb.Proposal{}); protodelim.UnmarshalFrom(batches, proposal) == nil; {
		var transactions []*protocol.Transaction
		var effects *Effects
		parent := version
		r.timeUnixMs = proposal.Input.TimeUnixMs
		measureStage("decode", func() { transactions, err = testChain.DecodeBatch(r.engine.descriptor, proposal.Batch) })
		measureStage("execute", func() {
			effects, err = r.engine.ExecuteRound(b.Context(), parent, r.parent, r.newProposal(), transactions)
		})
		measureStage("apply", func() { version, err = parent.Apply(effects.WriteLog) })
		measureStage("hash", func() { r.parent = effects.BuildRoundData(version.Root()).Header })
		parent.Release()
		if roundCount++; roundCount%roundsPerCommit == 0 {
			require.NoError(b, database.Commit(version))
		}
		if b.N >= windowCount && roundCount%(b.N/windowCount) == 0 {
			for stage := range window {
				window[stage] /= time.Duration(b.N * batchSize)
			}
			b.Logf("transaction_count=%d duration_per_transaction=%v root=%.8s", roundCount*batchSize, window, version.Root())
			clear(window)
		}
	}
	version.Release()
	total["guest-cpu"] += stopGuest(r)
	for name, duration := range total {
		b.ReportMetric(float64(duration.Microseconds())/float64(roundCount*batchSize), name+"-µs/tx")
	}
	for stage, sizeBytes := range allocatedBytes {
		b.ReportMetric(float64(sizeBytes)/float64(roundCount*batchSize), stage+"-B/tx")
	}
	b.ReportMetric(0, "ns/op")
}

func getAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// recordBatches keeps the generator's CPU time and memory out of the measurement.
func recordBatches(b *testing.B, r *testRuntime, rounds iter.Seq[[]*protocol.Transaction]) *bufio.Reader {
	file, err := os.Create(filepath.Join(b.TempDir(), "batches"))
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, file.Close()) })
	for transactions := range rounds {
		_, err := protodelim.MarshalTo(file, &pb.Proposal{Input: r.newInput(), Batch: protocol.EncodeBatch(r.entropy[:], transactions)})
		require.NoError(b, err)
	}
	_, err = file.Seek(0, io.SeekStart)
	require.NoError(b, err)
	return bufio.NewReader(file)
}

// stopGuest returns the CPU time of all child processes, which counts only those that have exited.
func stopGuest(r *testRuntime) time.Duration {
	if guest, isGuest := r.engine.backend.(*Guest); isGuest {
		guest.process.stop()
	}
	return getCPUTime(r.t, syscall.RUSAGE_CHILDREN)
}

func getCPUTime(t testing.TB, processes int) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(processes, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
