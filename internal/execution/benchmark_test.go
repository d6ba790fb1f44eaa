package execution

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// BenchmarkClaims measures what an executor does with a batch, apart from the store: decoding,
// signatures, execution and the round's hashes. Pin it to one core, so that its time includes the
// guest process:
//
//	taskset -c 0 go test -run '^$' -bench Claims ./internal/execution
func BenchmarkClaims(b *testing.B) {
	for _, kind := range engineKinds {
		for _, shape := range []struct{ batchSize, noteBytes int }{{512, 200}, {32, 200}, {512, 4000}} {
			b.Run(fmt.Sprintf("%s/batch=%d/note=%d", kind.name, shape.batchSize, shape.noteBytes), func(b *testing.B) {
				r := kind.newRuntime(b, "claims")
				batch, proposal := prepareClaims(r, shape.batchSize, shape.noteBytes), r.newProposal()
				var executionTime time.Duration
				for b.Loop() {
					transactions, err := testChain.DecodeBatch(r.engine.descriptor, batch)
					require.NoError(b, err)
					allValid, _ := protocol.VerifyTransactions(transactions)
					require.True(b, allValid)
					start := time.Now()
					effects, err := r.engine.ExecuteRound(b.Context(), r.state, r.parent, proposal, transactions)
					executionTime += time.Since(start)
					require.NoError(b, err)
					effects.BuildRoundData(protocol.Hash{})
				}
				count := float64(b.N * shape.batchSize)
				b.ReportMetric(count/b.Elapsed().Seconds(), "tx/s")
				b.ReportMetric(float64(executionTime.Microseconds())/count, "execution-µs/tx")
			})
		}
	}
}

var engineKinds = []struct {
	name       string
	newRuntime func(testing.TB, string) *testRuntime
}{{"builtin", newBuiltinRuntime}, {"wasm", newWasmRuntime}}

// prepareClaims returns a signed batch with equal shares of submit, adjudicate and settle, all of
// which succeed. Providers and payers follow Zipf's law.
func prepareClaims(r *testRuntime, batchSize, noteBytes int) []byte {
	const partyCount = 40
	keys := make([]*protocol.PrivateKey, partyCount)
	sign := func(party uint64, method, args string) *protocol.Transaction {
		transaction := r.newTransaction(method, args, func(body *pb.TransactionBody) { body.Account, body.Target = keys[party].PublicBytes(), nil })
		transaction.Signed.Signature = keys[party].Sign(transaction.ID)
		return transaction
	}
	r.grantRoles("treasurer")
	for party := range keys {
		keys[party] = protocol.GeneratePrivateKey()
		for _, role := range []string{"provider:hospital", "payer:insurer"} {
			r.executeCall("grant_role", fmt.Sprintf(`{"role":"%s-%d"}`, role, party), func(body *pb.TransactionBody) { body.Target = keys[party].PublicBytes() })
		}
		r.executeCall("deposit", fmt.Sprintf(`{"deposit":"d%d","party":"insurer-%[1]d","amount":1000000000}`, party))
	}
	parties := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, partyCount-1)
	var setup, batch []*protocol.Transaction
	for index := range batchSize {
		provider, payer := parties.Uint64(), parties.Uint64()
		claim := fmt.Sprintf(`{"provider":"hospital-%d","claim":"claim-%08d","payer":"insurer-%d"`, provider, index, payer)
		steps := []*protocol.Transaction{
			sign(provider, "submit", claim+fmt.Sprintf(`,"patient":"patient-%08d","day":20000,"code":"99213","amount":12500,"note":"%s"}`, index, strings.Repeat("n", noteBytes))),
			sign(payer, "adjudicate", claim+`,"approved":10000}`),
			sign(payer, "settle", claim+"}"),
		}
		setup, batch = append(setup, steps[:index%3]...), append(batch, steps[index%3])
	}
	r.executeRound(setup...)
	trial := *r
	for _, answer := range trial.executeRound(batch...) {
		require.Contains(r.t, answer, "{")
	}
	return protocol.EncodeBatch(r.entropy[:], batch)
}
