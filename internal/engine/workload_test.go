package engine

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/load/trace"
	"github.com/maren-ledger/maren/internal/load/workload"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// generateRounds returns the load generator's role grants and transactions in about 20 full rounds.
func generateRounds(r *testRuntime, application string, batchSize int) [][]*protocol.Transaction {
	options := workload.DefaultOptions()
	options.Application, options.RuntimeCount, options.ReadsPerTransaction = application, 1, 0
	options.Rate, options.Duration, options.StageDelay = float64(batchSize), 20*time.Second, time.Second
	var content bytes.Buffer
	require.NoError(r.t, workload.GenerateTrace(&content, options))
	path := filepath.Join(r.t.TempDir(), "trace")
	require.NoError(r.t, os.WriteFile(path, content.Bytes(), 0o600))
	reader, err := trace.Open(path)
	require.NoError(r.t, err)
	defer reader.Close()

	var transactions []*protocol.Transaction
	addCall := func(account, target, method, args string) {
		accountKey, targetKey := sha256.Sum256([]byte(account)), sha256.Sum256([]byte(target))
		transactions = append(transactions, r.newTransaction(method, args, func(body *pb.TransactionBody) {
			if body.Target = targetKey[:]; account != "" {
				body.Account = accountKey[:]
			}
		}))
	}
	for _, account := range reader.Header.Accounts {
		for _, role := range account.Roles[reader.Header.Runtimes[0].Name] {
			addCall("", account.Name, "grant_role", `{"role":"`+role+`"}`)
		}
	}
	for request, err := range reader.ReadRequests(trace.Shard{}) {
		require.NoError(r.t, err)
		if request.Read == nil {
			args, err := trace.ExpandArgs(request.Args)
			require.NoError(r.t, err)
			addCall(request.Account, request.Target, request.Method, string(args))
		}
	}
	return slices.Collect(slices.Chunk(transactions, batchSize))[:len(transactions)/batchSize]
}
