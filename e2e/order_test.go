package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestShuffledChainThroughAllHostsExecutesInOrderAndManyPerRound(t *testing.T) {
	t.Parallel()
	const chainLength = 3000
	n := startNetwork(t)
	_, opened := n.openClient(client.Options{})
	chain := protocol.NewChain(opened.Genesis.ChainId)
	key := opened.GetDefaultAccountKey()
	var clients []*client.Client
	for _, node := range n.getRuntime("kv").Nodes {
		pinned, _ := n.openClient(client.Options{Node: node})
		clients = append(clients, pinned)
	}

	var transactions []*protocol.Transaction
	var predecessor *pb.Predecessor
	for range chainLength {
		body := &pb.TransactionBody{
			Runtime: "kv", Account: key.PublicBytes(), Nonce: make([]byte, protocol.NonceSize), Predecessor: predecessor,
			ExpiryUnixMs: time.Now().Add(waitTimeout).UnixMilli(), Method: "increment", Args: []byte(`{"key":"k","delta":1}`),
		}
		transaction, err := chain.DecodeTransaction("kv", chain.SignMessage(key, protocol.SelectTransactionDomain(body), body))
		require.NoError(t, err)
		transactions = append(transactions, transaction)
		predecessor = &pb.Predecessor{TransactionId: transaction.ID[:], ExpiryUnixMs: body.ExpiryUnixMs}
	}

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	results := make([]*client.Result, chainLength)
	var submissions errgroup.Group
	startTime := time.Now()
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(chainLength) {
		submissions.Go(func() (err error) {
			results[index], err = clients[index%len(clients)].SubmitTransaction(ctx, transactions[index])
			return err
		})
	}
	require.NoError(t, submissions.Wait())
	roundCount := results[chainLength-1].Round - results[0].Round + 1
	t.Logf("round_count=%d elapsed=%v", roundCount, time.Since(startTime))
	for index, result := range results {
		require.JSONEq(t, fmt.Sprintf(`{"value":%d}`, index+1), string(result.Outcome.Result))
	}
	require.Less(t, roundCount, uint64(chainLength/20))
}
