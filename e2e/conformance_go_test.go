//go:build typescript

package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

var errStreamCaughtUp = errors.New("the stream has caught up")

type goDriver struct {
	client  *client.Client
	key     *protocol.PrivateKey
	genesis *pb.Genesis
}

func (n *conformanceNetwork) newGoDriver(options driverOptions) driver {
	networkClient, opened := n.openClient(client.Options{})
	d := goDriver{client: networkClient, key: n.getAccountKey(options.Account), genesis: opened.Genesis}
	operations := map[string]driver{
		"call": d.executeCall, "sequence": d.executeSequence, "fetch": d.fetchReceipt, "verify": d.verifyReceipt,
		"get": d.readKey, "list": d.listEntries, "cursor": d.getLatestCursor, "events": d.listEvents,
	}
	return func(ctx context.Context, r request) (response, error) {
		ctx, cancel := context.WithTimeout(ctx, options.getTimeout())
		defer cancel()
		answer, err := operations[r.Operation](ctx, r)
		if err != nil {
			answer = response{Failure: classifyGoFailure(r, err), Message: err.Error()}
		}
		return answer, nil
	}
}

func classifyGoFailure(r request, err error) string {
	for _, code := range []pb.RefusalCode{
		pb.RefusalCode_REFUSAL_CODE_RETIRED, pb.RefusalCode_REFUSAL_CODE_NOT_FOUND, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN,
	} {
		if client.HasRefusalCode(err, code) {
			return strings.ToLower(strings.TrimPrefix(code.String(), "REFUSAL_CODE_"))
		}
	}
	_, isUnknown := errors.AsType[*client.UnknownOutcomeError](err)
	switch {
	case isUnknown:
		return "outcome_unknown"
	case errors.Is(err, client.ErrKeyConflict):
		return "key_conflict"
	case errors.Is(err, client.ErrInvalidCursor):
		return "invalid_cursor"
	case r.Operation == "call", r.Operation == "sequence":
		return "not_executed"
	case r.Operation == "verify":
		return "invalid_receipt"
	}
	return "unavailable"
}

func buildCall(runtime string, call callRequest) client.Call {
	return client.Call{
		Runtime: runtime, Method: call.Method, Args: call.Args,
		IdempotencyKey: call.IdempotencyKey, KeyTime: call.KeyTime, FirstAttempt: call.FirstAttempt,
	}
}

func describeResult(result *client.Result) callOutcome {
	return callOutcome{
		Result: result.Outcome.Result, Error: result.Outcome.Error,
		TransactionID: result.TransactionID.String(), Replayed: result.Replayed,
	}
}

func (d goDriver) executeCall(ctx context.Context, r request) (response, error) {
	result, err := d.client.ExecuteCall(ctx, d.key, buildCall(r.Runtime, r.callRequest))
	if err != nil {
		return response{}, err
	}
	return response{callOutcome: describeResult(result)}, nil
}

func (d goDriver) executeSequence(ctx context.Context, r request) (response, error) {
	var calls []client.Call
	for _, call := range r.Calls {
		calls = append(calls, buildCall(r.Runtime, call))
	}
	results, err := d.client.ExecuteSequence(ctx, d.key, calls)
	if err != nil {
		return response{}, err
	}
	var answer response
	for _, result := range results {
		answer.Outcomes = append(answer.Outcomes, describeResult(result.Result))
	}
	return answer, nil
}

func (d goDriver) fetchReceipt(ctx context.Context, r request) (response, error) {
	transactionID, err := protocol.ParseHexadecimal("transaction_id", r.TransactionID)
	if err != nil {
		return response{}, err
	}
	result, err := d.client.FetchReceipt(ctx, d.key, r.Runtime, transactionID)
	if err != nil {
		return response{}, err
	}
	receipt, err := protocol.EncodeJSON(result.Receipt)
	return response{callOutcome: describeResult(result), Receipt: string(receipt)}, err
}

func (d goDriver) verifyReceipt(_ context.Context, r request) (response, error) {
	lightClient, err := verify.NewLightClient(d.genesis)
	if err != nil {
		return response{}, err
	}
	receipt, err := verify.DecodeReceipt([]byte(r.Receipt))
	if err != nil {
		return response{}, err
	}
	execution, err := lightClient.CheckReceipt(receipt)
	if err != nil {
		return response{}, err
	}
	return response{callOutcome: describeResult(&client.Result{Execution: *execution})}, nil
}

func (d goDriver) readKey(ctx context.Context, r request) (response, error) {
	value, err := d.client.ReadKey(ctx, d.key, client.KeyQuery{Runtime: r.Runtime, Key: protocol.ParseKey(r.Key)})
	if err != nil {
		return response{}, err
	}
	return response{Value: value.JSON}, nil
}

func (d goDriver) listEntries(ctx context.Context, r request) (response, error) {
	page, err := d.client.ReadPrefix(ctx, d.key, client.PrefixQuery{
		Runtime: r.Runtime, Prefix: protocol.ParseKey(r.Prefix), After: protocol.ParseKey(r.After), Limit: r.Limit,
	})
	if err != nil {
		return response{}, err
	}
	var answer response
	for _, entry := range page.Entries {
		answer.Entries = append(answer.Entries, listedEntry{Key: protocol.FormatKey(entry.Key), Value: entry.Value})
	}
	return answer, nil
}

func (d goDriver) getLatestCursor(ctx context.Context, r request) (response, error) {
	cursor, err := d.client.GetLatestCursor(ctx, r.Runtime)
	return response{Cursor: cursor.String()}, err
}

func (d goDriver) listEvents(ctx context.Context, r request) (response, error) {
	var cursor client.Cursor
	if r.Cursor != "" {
		if err := cursor.UnmarshalText([]byte(r.Cursor)); err != nil {
			return response{}, fmt.Errorf("%w: %w", client.ErrInvalidCursor, err)
		}
	}
	var answer response
	err := d.client.FollowEvents(ctx, d.key, r.Runtime, cursor, func(batch *client.EventBatch) error {
		for _, event := range batch.Events {
			answer.Events = append(answer.Events, listedEvent{
				Name: event.Name, Data: event.Data, Cursor: event.Cursor.String(),
				TransactionID: event.TransactionID, Account: event.Account, Time: event.Time,
			})
		}
		answer.Cursor = batch.Cursor.String()
		if batch.CaughtUp {
			return errStreamCaughtUp
		}
		return nil
	})
	if errors.Is(err, errStreamCaughtUp) {
		return answer, nil
	}
	return response{}, err
}
