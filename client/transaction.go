package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"
	"unicode/utf8"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// Call is the content of a transaction.
type Call struct {
	Runtime string
	Method  string
	// Args is a JSON object, which the runtime receives byte for byte.
	Args json.RawMessage
	// Target is the public key of the account that grant_role and revoke_role affect, or empty.
	Target []byte
}

// Result is the verified outcome of a finalized transaction. A transaction that the runtime
// rejects is finalized too: its Outcome.Error is set.
type Result struct {
	verify.Execution
	Source
	// Receipt proves the Execution offline. It shares memory with other receipts; do not modify it.
	Receipt *pb.Receipt
}

// SignTransaction signs a call with a random nonce, without I/O. However often the result is
// submitted, it executes at most once. Errors are of type *protocol.RefusalError.
func (c *Client) SignTransaction(key *protocol.PrivateKey, call Call) (*protocol.Transaction, error) {
	const malformed = pb.RefusalCode_REFUSAL_CODE_MALFORMED
	if !utf8.ValidString(call.Runtime) || !utf8.ValidString(call.Method) {
		return nil, protocol.Refusef(malformed, "runtime=%.80q or method=%.80q is not UTF-8", call.Runtime, call.Method)
	}
	if !bytes.HasPrefix(bytes.TrimSpace(call.Args), []byte("{")) || !json.Valid(call.Args) {
		return nil, protocol.Refusef(malformed, "args=%.80q is not a JSON object", []byte(call.Args))
	}
	nonce := make([]byte, protocol.NonceSize)
	rand.Read(nonce)
	return c.chain.DecodeTransaction(call.Runtime, c.chain.SignMessage(key, protocol.DomainTransaction, &pb.TransactionBody{
		Runtime: call.Runtime, Account: key.PublicBytes(), Nonce: nonce, Method: call.Method, Args: call.Args, Target: call.Target,
		ExpiryUnixMs: time.Now().Add(c.options.TransactionLifetime).UnixMilli(),
	}))
}

// ExecuteCall signs a call and submits it.
func (c *Client) ExecuteCall(ctx context.Context, key *protocol.PrivateKey, call Call) (*Result, error) {
	transaction, err := c.SignTransaction(key, call)
	if err != nil {
		return nil, err
	}
	// A failure to find a node is not an unknown outcome, since nobody has seen the transaction.
	if _, err := c.getRoute(ctx, call.Runtime); err != nil {
		return nil, err
	}
	return c.SubmitTransaction(ctx, transaction)
}

// settlement holds exactly one of the two proved ends of a transaction.
type finalOutcome struct {
	result      *Result
	notExecuted error
}

// SubmitTransaction sends the same bytes to one node after another until it has a verified result.
// The error is a *NotExecutedError or an *UnknownOutcomeError.
func (c *Client) SubmitTransaction(ctx context.Context, transaction *protocol.Transaction) (*Result, error) {
	submission := exchange[finalOutcome]{
		runtime: transaction.Body.Runtime, kind: submitKind,
		buildRequest: func(_ string, overdue bool) *pb.Request {
			return &pb.Request{Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: transaction.Signed, Overdue: overdue, ProveExpiry: true}}}
		},
		checkAnswer: func(a answer) (finalOutcome, error) { return checkSettlement(a, transaction) },
	}
	settled, err := submission.run(ctx, c)
	if err != nil {
		return nil, &UnknownOutcomeError{TransactionID: transaction.ID, Cause: err}
	}
	return settled.result, settled.notExecuted
}

// FetchReceipt returns the result of an earlier transaction. key is that of its signer or of an
// account with a role. A refusal with the code NOT_FOUND does not prove that it never executed.
func (c *Client) FetchReceipt(ctx context.Context, key *protocol.PrivateKey, runtime string, transactionID protocol.Hash) (*Result, error) {
	minRound, err := c.GetHighestRound(ctx, runtime)
	if err != nil {
		return nil, err
	}
	lookup := exchange[*Result]{
		runtime: runtime, kind: readKind,
		buildRequest: func(node string, _ bool) *pb.Request {
			request := &pb.ReceiptRequest{Credential: c.getCredential(key, runtime, node), TransactionId: transactionID[:]}
			return &pb.Request{MinRound: minRound, Kind: &pb.Request_Receipt{Receipt: request}}
		},
		checkAnswer: func(a answer) (*Result, error) { return checkOutcome(a, transactionID) },
	}
	return lookup.run(ctx, c)
}

func checkSettlement(a answer, transaction *protocol.Transaction) (finalOutcome, error) {
	absence := a.GetNonExecution()
	if absence == nil {
		// No round this old can have executed the transaction; only retired keys could sign one.
		if roundTime := a.round.Header.Input.TimeUnixMs; transaction.Body.ExpiryUnixMs-roundTime > protocol.MaxTransactionLifetime.Milliseconds() {
			return finalOutcome{}, fmt.Errorf("round=%d has time_unix_ms=%d, before the transaction's lifetime", a.Round, roundTime)
		}
		result, err := checkOutcome(a, transaction.ID)
		return finalOutcome{result: result}, err
	}
	return finalOutcome{notExecuted: newNotExecutedError(transaction, a.Round, a.round.Header.Input.TimeUnixMs)}, a.round.CheckNonExecution(transaction, absence)
}

func checkOutcome(a answer, transactionID protocol.Hash) (*Result, error) {
	execution, err := a.round.CheckOutcome(a.GetOutcome())
	if err != nil {
		return nil, err
	}
	if execution.TransactionID != transactionID {
		return nil, fmt.Errorf("outcome is that of transaction_id=%s, expected %s", execution.TransactionID, transactionID)
	}
	return &Result{Execution: *execution, Source: a.getSource(), Receipt: a.round.BuildReceipt(a.GetOutcome())}, nil
}
