package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/protocol"
)

var (
	// ErrClosed reports a call on a closed Client.
	ErrClosed = errors.New("client is closed")
	// ErrNoHost reports that the verified registry has no node to ask: the runtime does not exist,
	// no node hosts it, or Options.Node does not.
	ErrNoHost = errors.New("no node serves the runtime")
	// ErrScanInterrupted reports that the nodes which hold the round of a paged read have failed.
	// The read has to start again, at a newer round.
	ErrScanInterrupted = errors.New("paged read was interrupted")
	// ErrInvalidCursor reports an event cursor or a page token that is not from this runtime and network.
	ErrInvalidCursor = errors.New("invalid cursor")
	// ErrHostUnavailable accompanies a refusal for missing history that not every host has given. A host that
	// has not answered may still hold the round.
	ErrHostUnavailable = errors.New("another host has not answered")
	// ErrNotSent reports a call of a sequence that was not sent, because an earlier one has no outcome.
	ErrNotSent = errors.New("an earlier call of the sequence has no outcome")
	// ErrKeyConflict reports that the account has used the idempotency key for another call. This call
	// has not executed.
	ErrKeyConflict = errors.New("the idempotency key was first used with another runtime, method, args or target")
	// ErrKeyWindowExpired is the cause of an *UnknownOutcomeError if the runtime may have forgotten the
	// idempotency key since Call.FirstAttempt. No further attempt can execute, but an earlier one may have.
	ErrKeyWindowExpired = errors.New("the first attempt is older than the runtime's key window")
	// ErrKeyQuotaExceeded is the cause of an *UnknownOutcomeError if the runtime had no room for the idempotency key of
	// the call or of a predecessor. This attempt has not executed. Sign the call again under the same key later.
	ErrKeyQuotaExceeded = errors.New("this attempt has not executed, because the runtime's quota of idempotency keys is used up (see state_quota_bytes)")
	// ErrAttemptExpired is the cause of an *UnknownOutcomeError if a transaction with an idempotency key
	// expired without executing. Another one with that key may have executed. Sign the call again under
	// the same key.
	ErrAttemptExpired = errors.New("this attempt has expired")
)

// NotExecutedError reports a verified proof that a transaction expired without executing.
// Signing the same call again is safe. A call with an idempotency key never gets this error.
type NotExecutedError struct {
	TransactionID protocol.Hash
	// Round is the round whose state lacks the transaction.
	Round                        uint64
	Expiry, RoundTime, LocalTime time.Time
}

func newNotExecutedError(transaction *protocol.Transaction, round uint64, roundTimeUnixMs int64) *NotExecutedError {
	return &NotExecutedError{
		TransactionID: transaction.ID, Round: round,
		Expiry: time.UnixMilli(transaction.Body.ExpiryUnixMs), RoundTime: time.UnixMilli(roundTimeUnixMs), LocalTime: time.Now(),
	}
}

func (e *NotExecutedError) Error() string {
	return fmt.Sprintf("transaction_id=%s expired at %s and provably never executed (round=%d)%s",
		e.TransactionID, e.Expiry.UTC().Format(time.RFC3339), e.Round, e.describeClockSkew())
}

func (e *NotExecutedError) describeClockSkew() string {
	if !e.LocalTime.Before(e.Expiry) {
		return ""
	}
	skew := e.RoundTime.Sub(e.LocalTime).Round(time.Millisecond)
	return fmt.Sprintf(": the local clock is %v behind the round's time (clock skew)", skew)
}

// UnknownOutcomeError reports that a transaction has neither a receipt nor a proof of non-execution.
// Submit the same Transaction again, or repeat the call under its idempotency key. Signing a call
// without a key again may execute it twice.
type UnknownOutcomeError struct {
	TransactionID protocol.Hash
	// Cause may wrap the error of the context and a *protocol.RefusalError.
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("outcome of transaction_id=%s is unknown: %v", e.TransactionID, e.Cause)
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Cause }
