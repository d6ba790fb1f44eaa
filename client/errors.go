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
)

// NotExecutedError reports a verified proof that a transaction expired without executing.
// Signing the same call again is safe.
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
	message := fmt.Sprintf("transaction_id=%s expired at %s and provably never executed (round=%d)",
		e.TransactionID, e.Expiry.UTC().Format(time.RFC3339), e.Round)
	if e.LocalTime.Before(e.Expiry) {
		message += fmt.Sprintf(": the local clock is %v behind the round's time (clock skew)", e.RoundTime.Sub(e.LocalTime).Round(time.Millisecond))
	}
	return message
}

// UnknownOutcomeError reports that a transaction has neither a receipt nor a proof of non-execution.
// Submit the same Transaction again, or fetch its receipt; signing the call again may execute it twice.
type UnknownOutcomeError struct {
	TransactionID protocol.Hash
	// Cause may wrap the error of the context and a *protocol.RefusalError.
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("outcome of transaction_id=%s is unknown: %v", e.TransactionID, e.Cause)
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Cause }
