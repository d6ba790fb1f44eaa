package client

import (
	"context"
	"fmt"

	"github.com/maren-ledger/maren/protocol"
)

// interpretKeyedOutcome turns what is proved about one attempt into what is known about its call.
func interpretKeyedOutcome(transaction *protocol.Transaction, final finalOutcome) (*Result, error) {
	if final.notExecuted != nil {
		// The proof is not wrapped, so that no caller can take it for a statement about the call.
		cause := fmt.Errorf("%w at round=%d%s", ErrAttemptExpired, final.notExecuted.Round, final.notExecuted.describeClockSkew())
		return nil, &UnknownOutcomeError{TransactionID: transaction.ID, Cause: cause}
	}
	switch final.result.Outcome.Error {
	case protocol.ErrorKeyConflict:
		return nil, ErrKeyConflict
	case protocol.ErrorKeyWindowExpired:
		return nil, &UnknownOutcomeError{TransactionID: transaction.ID, Cause: ErrKeyWindowExpired}
	}
	return final.result, nil
}

// ResolveRepetition returns result, unless its outcome only names the transaction that first executed
// under the same idempotency key. It then fetches that transaction's result. The error is an
// *UnknownOutcomeError with that transaction's ID.
func (c *Client) ResolveRepetition(ctx context.Context, key *protocol.PrivateKey, result *Result) (*Result, error) {
	repetition := result.Outcome.Repetition
	if repetition == nil {
		return result, nil
	}
	var firstID protocol.Hash
	copy(firstID[:], repetition.TransactionId)
	first, err := c.FetchReceipt(ctx, key, result.Runtime, firstID)
	if err != nil {
		cause := fmt.Errorf("the call has executed in round=%d, but its receipt is unavailable: %w", repetition.Round, err)
		return nil, &UnknownOutcomeError{TransactionID: firstID, Cause: cause}
	}
	first.Replayed = true
	return first, nil
}
