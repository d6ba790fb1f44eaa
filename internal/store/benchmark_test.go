//go:build unix

package store

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var (
	benchmarkRowCount   = flag.Uint64("rows", 1_000_000, "number of rows in the initial state of a benchmark")
	benchmarkValueBytes = flag.Int("value-bytes", 280, "size of each value")
	benchmarkDirectory  = flag.String("directory", "", "directory that keeps the state between benchmarks; temporary by default")
)

// workload generates rounds and reads over rows that are spread evenly over the key space.
type workload struct {
	directory  string
	store      *Store
	valueBytes *rand.ChaCha8
	random     *rand.Rand
	zipf       *rand.Zipf
}

func openWorkload(b *testing.B) *workload {
	w := &workload{directory: *benchmarkDirectory}
	if w.directory == "" {
		w.directory = b.TempDir()
	}
	w.openStore(b)
	b.Cleanup(func() { require.NoError(b, w.store.Close()) })

	// A run on a kept state must not repeat the inserts of an earlier run.
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], w.store.latest.Number())
	w.valueBytes = rand.NewChaCha8(seed)
	w.random = rand.New(w.valueBytes)
	w.zipf = rand.NewZipf(w.random, 1.01, 1, *benchmarkRowCount-1)
	if w.store.latest.Number() == 0 {
		w.writeInitialRows(b)
	}
	return w
}

func (w *workload) openStore(b *testing.B) {
	var err error
	w.store, err = Open(w.directory, testChain, Options{})
	require.NoError(b, err)
}

func (w *workload) writeInitialRows(b *testing.B) {
	log := &pb.WriteLog{}
	for index := range *benchmarkRowCount {
		log.Writes = append(log.Writes, w.generateWrite(encodeInitialKey(index)))
		if len(log.Writes)**benchmarkValueBytes >= protocol.MaxBatchBytes || index == *benchmarkRowCount-1 {
			commitLog(b, w.store, log)
			log = &pb.WriteLog{}
		}
	}
	require.NoError(b, w.store.Flush())
}

func encodeRowKey(position uint64) []byte { return fmt.Appendf(nil, "arow/%016x", position) }

func scrambleIndex(index uint64) uint64 { return rand.NewPCG(index, index).Uint64() }

func encodeInitialKey(index uint64) []byte {
	stride := math.MaxUint64 / *benchmarkRowCount
	return encodeRowKey(index*stride + scrambleIndex(index)%stride)
}

func (w *workload) drawZipfKey() []byte {
	return encodeInitialKey(scrambleIndex(w.zipf.Uint64()) % *benchmarkRowCount)
}

func (w *workload) drawUniformKey() []byte {
	return encodeInitialKey(w.random.Uint64N(*benchmarkRowCount))
}

func (w *workload) drawAbsentKey() []byte { return encodeRowKey(w.random.Uint64()) }

func (w *workload) generateWrite(key []byte) *pb.Write {
	write := &pb.Write{Key: key, Value: make([]byte, *benchmarkValueBytes)}
	_, _ = w.valueBytes.Read(write.Value)
	return write
}

// generateRound gives each transaction one Zipf update, one random insert and its executed ID.
func (w *workload) generateRound(transactionCount int, round uint64) *pb.WriteLog {
	const roundMs = 40
	var writes []*pb.Write
	for range transactionCount {
		var id protocol.Hash
		_, _ = w.valueBytes.Read(id[:])
		executedKey := protocol.EncodeExecutedKey(int64(round)*roundMs+w.random.Int64N(2*roundMs), id)
		writes = append(writes, w.generateWrite(w.drawZipfKey()), w.generateWrite(w.drawAbsentKey()), &pb.Write{Key: executedKey})
	}
	slices.SortFunc(writes, func(a, b *pb.Write) int { return bytes.Compare(a.Key, b.Key) })
	return &pb.WriteLog{Writes: slices.CompactFunc(writes, func(a, b *pb.Write) bool { return bytes.Equal(a.Key, b.Key) })}
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runRounds commits every third round. The CPU time includes flushes, compactions, garbage
// collection and generateRound.
func (w *workload) runRounds(b *testing.B, transactionCount int, readsFirst bool) {
	var applyTime, readTime time.Duration
	tip, startCPUTime := w.store.AcquireLatest(), measureCPUTime(b)
	for b.Loop() {
		log := w.generateRound(transactionCount, tip.Number())
		start := time.Now()
		for index := 0; readsFirst && index < len(log.Writes); index++ {
			if _, _, err := tip.Get(log.Writes[index].Key); err != nil {
				b.Fatal(err)
			}
		}
		readTime += time.Since(start)
		start = time.Now()
		child := applyLog(b, tip, log)
		applyTime += time.Since(start)
		tip.Release()
		if tip = child; tip.Number()%3 == 0 {
			require.NoError(b, w.store.Commit(tip))
		}
	}
	tip.Release()
	totalCount := float64(b.N * transactionCount)
	b.ReportMetric(float64((measureCPUTime(b)-startCPUTime).Microseconds())/totalCount, "cpu-µs/tx")
	b.ReportMetric(float64(applyTime.Microseconds())/totalCount, "apply-µs/tx")
	b.ReportMetric(float64(readTime.Microseconds())/totalCount, "get-µs/tx")
	b.ReportMetric(totalCount/b.Elapsed().Seconds(), "tx/s")
}

func BenchmarkRound(b *testing.B) {
	for _, role := range []string{"follower", "executor"} {
		for _, transactionCount := range []int{5, 200, 4000} {
			b.Run(fmt.Sprintf("%s/transactions=%d", role, transactionCount), func(b *testing.B) {
				openWorkload(b).runRounds(b, transactionCount, role == "executor")
			})
		}
	}
}

func BenchmarkPointProof(b *testing.B) {
	w := openWorkload(b)
	benchmarkKeys := func(drawKey func() []byte) func(*testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				if _, err := w.store.latest.Prove(protocol.NewPointRange(drawKey()), 1, 0); err != nil {
					b.Fatal(err)
				}
			}
		}
	}
	b.Run("zipf", benchmarkKeys(w.drawZipfKey))
	b.Run("uniform", benchmarkKeys(w.drawUniformKey))
	b.Run("absent", benchmarkKeys(w.drawAbsentKey))
	b.Run("check", func(b *testing.B) { w.runChecks(b, protocol.NewPointRange(w.drawUniformKey())) })
}

func BenchmarkChunk(b *testing.B) {
	w := openWorkload(b)
	b.Run("prove", func(b *testing.B) {
		b.SetBytes(protocol.MaxPageBytes)
		for b.Loop() {
			_, err := w.store.latest.Prove(protocol.KeyRange{Start: w.drawUniformKey()}, math.MaxInt, protocol.MaxPageBytes)
			require.NoError(b, err)
		}
	})
	b.Run("check", func(b *testing.B) {
		b.SetBytes(protocol.MaxPageBytes)
		w.runChecks(b, protocol.KeyRange{})
	})
}

func (w *workload) runChecks(b *testing.B, keys protocol.KeyRange) {
	proof, err := w.store.latest.Prove(keys, math.MaxInt, protocol.MaxPageBytes)
	require.NoError(b, err)
	for b.Loop() {
		if _, err := checkProof(w.store.latest, keys, proof); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(proof.Trie)), "trie-bytes")
}

func BenchmarkReopen(b *testing.B) {
	w := openWorkload(b)
	for b.Loop() {
		require.NoError(b, w.store.Close())
		w.openStore(b)
	}
	runtime.GC()
	startCPUTime := measureCPUTime(b)
	runtime.GC()
	b.ReportMetric((measureCPUTime(b)-startCPUTime).Seconds()*1000, "gc-cpu-ms")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	b.ReportMetric(float64(countAllocatedBranches(w.store)), "branches")
}
