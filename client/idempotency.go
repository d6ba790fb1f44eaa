package client

import (
	"context"
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// attemptExpiredError does not wrap its proof, so that no caller can take that for a statement about the call.
type attemptExpiredError struct{ proof *NotExecutedError }

func (e *attemptExpiredError) Error() string {
	return fmt.Sprintf("%v at round=%d%s", ErrAttemptExpired, e.proof.Round, e.proof.describeClockSkew())
}

func (e *attemptExpiredError) Unwrap() error { return ErrAttemptExpired }

// canSignAgain reports whether err proves that a transaction has expired, and a new signature would
// not expire at once too because the local clock is far behind.
func canSignAgain(err error) bool {
	proof, isProved := errors.AsType[*NotExecutedError](err)
	if attempt, found := errors.AsType[*attemptExpiredError](err); found {
		proof = attempt.proof
		isProved = true
	}
	return isProved && proof.RoundTime.Sub(proof.LocalTime) < protocol.MaxRoundTimeLead
}

// interpretKeyedOutcome turns what is proved about one attempt into what is known about its call.
func interpretKeyedOutcome(transaction *protocol.Transaction, final finalOutcome) (*Result, error) {
	if final.notExecuted != nil {
		return nil, &UnknownOutcomeError{TransactionID: transaction.ID, Cause: &attemptExpiredError{final.notExecuted}}
	}
	if final.result.Outcome.Error == protocol.ErrorKeyConflict {
		return nil, ErrKeyConflict
	}
	if cause := GetUnknownOutcomeCause(final.result.Outcome.Error); cause != nil {
		return nil, &UnknownOutcomeError{TransactionID: transaction.ID, Cause: cause}
	}
	return final.result, nil
}

// GetUnknownOutcomeCause returns ErrKeyWindowExpired or ErrKeyQuotaExceeded if the errorCode of a finalized
// transaction is no outcome of its call, which another transaction may have executed. Otherwise it returns nil.
func GetUnknownOutcomeCause(errorCode string) error {
	switch errorCode {
	case protocol.ErrorKeyWindowExpired:
		return ErrKeyWindowExpired
	case protocol.ErrorKeyQuotaExceeded:
		return ErrKeyQuotaExceeded
	}
	return nil
}

// ResolveRepetition returns result, unless its outcome only names the transaction that first executed
// under the same idempotency key. It then fetches that transaction's result. The error is an
// *UnknownOutcomeError with that transaction's ID.
func (c *Client) ResolveRepetition(ctx context.Context, key *protocol.PrivateKey, result *Result) (*Result, error) {
	repetition := result.Outcome.Repetition
	if repetition == nil {
		return result, nil
	}
	return c.fetchFirstResult(ctx, key, result.Runtime, repetition)
}

func (c *Client) fetchFirstResult(ctx context.Context, key *protocol.PrivateKey, runtime string, repetition *pb.Repetition) (*Result, error) {
	var firstID protocol.Hash
	copy(firstID[:], repetition.TransactionId)
	if repetition.Round == 0 {
		return nil, &UnknownOutcomeError{TransactionID: firstID, Cause: errExecutedInPredecessor}
	}
	first, err := c.fetchTransactionReceipt(ctx, key, runtime, firstID)
	if err != nil {
		cause := fmt.Errorf("the call has executed in round=%d, but its receipt is unavailable: %w", repetition.Round, err)
		return nil, &UnknownOutcomeError{TransactionID: firstID, Cause: cause}
	}
	first.Replayed = true
	return first, nil
}
