package execution

import (
	"crypto/sha256"
	"iter"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/testing/load/workload"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var bundledApplications = []string{"claims", "pharmacy", "cohorts", "kv"}

// generateRounds yields the load generator's role grants and transactions in about roundCount full
// rounds, and advances the runtime's time as for rate transactions per second.
func generateRounds(r *testRuntime, application string, rate, batchSize, roundCount int) iter.Seq[[]*protocol.Transaction] {
	options := workload.DefaultOptions()
	options.Application, options.RuntimeCount, options.ReadsPerTransaction = application, 1, 0
	options.Rate, options.Duration = float64(rate), time.Duration(roundCount*batchSize)*time.Second/time.Duration(rate)
	file, err := os.Create(filepath.Join(r.t.TempDir(), "trace"))
	require.NoError(r.t, err)
	require.NoError(r.t, workload.GenerateTrace(file, options))
	require.NoError(r.t, file.Close())

	return func(yield func([]*protocol.Transaction) bool) {
		reader, err := trace.Open(file.Name())
		require.NoError(r.t, err)
		defer reader.Close()
		var transactions []*protocol.Transaction
		addCall := func(account, target, method, args string) {
			accountKey, targetKey := sha256.Sum256([]byte(account)), sha256.Sum256([]byte(target))
			transactions = append(transactions, r.newTransaction(method, args, func(body *pb.TransactionBody) {
				if body.Target = nil; target != "" {
					body.Target = targetKey[:]
				}
				if account != "" {
					body.Account = accountKey[:]
				}
			}))
		}
		for _, account := range reader.Header.Accounts {
			for _, role := range account.Roles[reader.Header.Runtimes[0].Name] {
				addCall("", account.Name, "grant_role", `{"role":"`+role+`"}`)
			}
		}
		startUnixMs := r.timeUnixMs
		for request, err := range reader.ReadRequests(trace.Shard{}) {
			require.NoError(r.t, err)
			if request.Read != nil {
				continue
			}
			args, err := trace.ExpandArgs(request.Args)
			require.NoError(r.t, err)
			r.timeUnixMs = startUnixMs + request.AtUs/1000
			if addCall(request.Account, request.Target, request.Method, string(args)); len(transactions) >= batchSize {
				if !yield(transactions) {
					return
				}
				transactions = nil
			}
		}
	}
}
