package broadcast

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// A transaction that is missing has usually been relayed on a slightly slower link, so it is
	// requested from the proposer only after a few polls.
	transactionPollInterval = time.Millisecond
	pollsBeforeFetch        = 5
	// lookupsPerPoll bounds the work in each transactionPollInterval, since the proposal is unverified.
	lookupsPerPoll = 512
)

// CacheTransactions offers a proposal's transactions to the other validators, and returns their IDs.
func (p *Path) CacheTransactions(transactions [][]byte) (ids []byte) {
	return p.transactions.add(transactions)
}

// CollectTransactions returns the transactions for a result of the proposer's CacheTransactions. It
// fails after fetchTimeout, and gossip must then deliver the proposal.
func (p *Path) CollectTransactions(ctx context.Context, proposer string, ids []byte) ([][]byte, error) {
	var fetch sync.WaitGroup
	defer fetch.Wait()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	for pollCount := 0; ctx.Err() == nil; pollCount++ {
		transactions, missingIDs := p.transactions.find(ids)
		if len(missingIDs) == 0 {
			return transactions, nil
		}
		if pollCount == pollsBeforeFetch {
			fetch.Go(func() { p.fetchTransactions(ctx, proposer, missingIDs) })
		}
		time.Sleep(transactionPollInterval * time.Duration(1+len(ids)/transactionIDBytes/lookupsPerPoll))
	}
	return nil, fmt.Errorf("collect the transactions of proposer=%.64q: %w", proposer, ctx.Err())
}

// fetchTransactions leaves reporting a failure to the timeout of CollectTransactions.
func (p *Path) fetchTransactions(ctx context.Context, source string, ids []byte) {
	if service, err := p.options.Network.Connect(source); err == nil {
		response, _ := service.FetchTransactions(ctx, &pb.FetchTransactionsRequest{TransactionIds: ids})
		p.transactions.add(response.GetTransactions())
	}
}
