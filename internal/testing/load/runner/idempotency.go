package runner

import (
	"context"
	"strconv"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/protocol"
)

// keyedLineInterval gives a quarter of the transactions an idempotency key.
const keyedLineInterval = 4

// keyedTarget is a Target that supports idempotency keys.
type keyedTarget interface {
	GetRuntimeInfo(ctx context.Context, runtime string) (client.RuntimeInfo, error)
	SignTransaction(*protocol.PrivateKey, client.Call) (*protocol.Transaction, error)
	SubmitTransaction(context.Context, *protocol.Transaction) (*client.Result, error)
}

var _ keyedTarget = (*client.Client)(nil)

// submitCall signs a line exactly once, and under a key that no other line or run uses. A repetition
// would take a position of its own in a round, for which a history has no record.
func (r *run) submitCall(ctx context.Context, request *trace.Request, call client.Call) (*client.Result, error) {
	key := r.keys[request.Account]
	target, supportsKeys := r.target.(keyedTarget)
	if !supportsKeys || request.Line.Number%keyedLineInterval != 0 {
		return r.target.ExecuteCall(ctx, key, call)
	}
	info, err := target.GetRuntimeInfo(ctx, call.Runtime)
	if err != nil {
		return nil, err
	}
	if info.EngineVersion > 1 {
		call.IdempotencyKey = r.id + "/" + strconv.Itoa(request.Line.Number)
	}
	transaction, err := target.SignTransaction(key, call)
	if err != nil {
		return nil, err
	}
	return target.SubmitTransaction(ctx, transaction)
}
