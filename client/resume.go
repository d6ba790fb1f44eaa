package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// cachedRoundSummaryCount covers DefaultTransactionLifetime at 90 rounds/s, so that the transactions
// of one interrupted process share one download.
const cachedRoundSummaryCount = 8192

type roundSummaryKey struct {
	account protocol.PublicKey
	runtime string
	round   uint64
}

// roundSummary lists the transactions of one account that a round has executed.
type roundSummary struct {
	mutex      sync.Mutex
	timeUnixMs int64
	// executed is nil until the round is fetched, and immutable afterwards.
	executed map[protocol.Hash]bool
}

// ResumeTransaction is SubmitTransaction for a stored transaction that may have expired so long ago
// that the state no longer records whether it executed. It then checks the outcomes of every round
// in the transaction's lifetime, for which key needs a role. signedAfterRound is what GetHighestRound
// returned before the transaction was signed.
func (c *Client) ResumeTransaction(ctx context.Context, key *protocol.PrivateKey, transaction *protocol.Transaction, signedAfterRound uint64) (*Result, error) {
	result, err := c.SubmitTransaction(ctx, transaction)
	if !hasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_EXPIRED) {
		return result, err
	}
	if result, err = c.FetchReceipt(ctx, key, transaction.Body.Runtime, transaction.ID); err == nil {
		return result, nil
	}
	for round := signedAfterRound + 1; hasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_NOT_FOUND); round++ {
		switch summary, fetchErr := c.fetchRoundSummary(ctx, key, roundSummaryKey{transaction.Account, transaction.Body.Runtime, round}); {
		case fetchErr != nil:
			return nil, &UnknownOutcomeError{TransactionID: transaction.ID, Cause: fetchErr}
		case summary.executed[transaction.ID]:
			err = fmt.Errorf("it has executed in round=%d, but no node returned its receipt", round)
		case summary.timeUnixMs > transaction.Body.ExpiryUnixMs:
			return nil, newNotExecutedError(transaction, round, summary.timeUnixMs)
		}
	}
	return nil, &UnknownOutcomeError{TransactionID: transaction.ID, Cause: err}
}

func (c *Client) fetchRoundSummary(ctx context.Context, key *protocol.PrivateKey, id roundSummaryKey) (*roundSummary, error) {
	summary := &roundSummary{}
	if cached, found, _ := c.roundSummaries.PeekOrAdd(id, summary); found {
		summary = cached
	}
	summary.mutex.Lock()
	defer summary.mutex.Unlock()
	if summary.executed != nil {
		return summary, nil
	}
	executed := map[protocol.Hash]bool{}
	for cursor := (Cursor{Round: id.round}); cursor.Round == id.round; {
		batch, err := c.fetchEvents(ctx, key, id.runtime, cursor)
		if err != nil {
			return nil, err
		}
		if batch.CaughtUp {
			return nil, fmt.Errorf("round=%d is not finalized, so the transaction may still execute", id.round)
		}
		for _, outcome := range batch.outcomes {
			if string(outcome.Account) == string(id.account[:]) {
				executed[protocol.Hash(outcome.TransactionId)] = true
			}
		}
		cursor, summary.timeUnixMs = batch.Cursor, batch.roundTimeUnixMs
	}
	summary.executed = executed
	return summary, nil
}

func hasRefusalCode(err error, code pb.RefusalCode) bool {
	refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
	return isRefusal && refusal.Code == code
}
