package execution

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// BenchmarkKeys measures what an idempotency key adds to a call that rewrites one row, on a real store. Each
// iteration is a round, and the CPU time includes the store's background work. A million keys take:
//
//	go test -run '^$' -bench Keys -benchtime 4000x ./internal/execution
func BenchmarkKeys(b *testing.B) {
	const batchSize, roundsPerCommit, roundIntervalMs = 250, 4, 54
	for _, variant := range []struct {
		kind          string
		engineVersion uint32
	}{{"none", 3}, {"none", 4}, {"transient", 3}, {"permanent", 3}, {"timed", 4}, {"permanent", 4}} {
		b.Run(fmt.Sprintf("%s/engine_version=%d", variant.kind, variant.engineVersion), func(b *testing.B) {
			r := newBuiltinRuntime(b, "kv")
			r.engine.descriptor.EngineVersion = variant.engineVersion
			setKind := func(body *pb.TransactionBody) {
				switch name := string(body.Nonce); variant.kind {
				case "timed":
					setTimedKey(name, r.timeUnixMs-int64(r.nonce%200))(body)
				case "transient", "permanent":
					setKey(name, r.timeUnixMs)(body)
					body.IdempotencyKey.IsTransient = variant.kind == "transient"
				}
			}
			database, err := store.Open(b.TempDir(), testChain, store.Options{})
			require.NoError(b, err)
			version, logBytes := database.AcquireLatest(), 0
			executeRound := func(batch ...*protocol.Transaction) {
				effects, err := r.engine.ExecuteRound(b.Context(), version, r.parent, r.newProposal(), batch)
				require.NoError(b, err)
				child, data, err := effects.ApplyTo(version)
				require.NoError(b, err)
				require.Len(b, data.Outcomes, len(batch))
				version.Release()
				version, r.parent, logBytes = child, data.Header, logBytes+len(data.WriteLog)
				if child.Number()%roundsPerCommit == 0 {
					require.NoError(b, database.Commit(child))
				}
			}
			executeRound(r.newTransaction("grant_role", `{"role":"writer"}`))
			var cpuTime time.Duration
			for b.Loop() {
				r.timeUnixMs += roundIntervalMs
				batch := make([]*protocol.Transaction, batchSize)
				for index := range batch {
					batch[index] = r.newTransaction("increment", incrementArgs, setKind)
				}
				startCPU := getCPUTime(b, syscall.RUSAGE_SELF)
				executeRound(batch...)
				cpuTime += getCPUTime(b, syscall.RUSAGE_SELF) - startCPU
			}
			version.Release()
			require.NoError(b, database.Close())
			b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N*batchSize), "cpu-µs/tx")
			b.ReportMetric(float64(logBytes)/float64(b.N*batchSize), "log-B/tx")
			b.ReportMetric(0, "ns/op")
		})
	}
}
