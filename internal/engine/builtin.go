package engine

import (
	"context"
	"time"

	"github.com/maren-ledger/maren/internal/store"
	"github.com/maren-ledger/maren/internal/wasm"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/sdk"
)

// builtin runs trusted code natively, without fuel.
type builtin sdk.Application

func (b builtin) executeBatch(ctx context.Context, state store.Reader, batch *pb.ExecutionBatch) (*pb.ExecutionResult, error) {
	r, current := newRound(state, batch), &execution{application: b}
	ahead := startSpeculator(b, state, batch)
	defer ahead.stop()
	for index, transaction := range batch.Transactions {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		next, found := ahead.findEffect(index, r)
		if !found {
			startTime := time.Now()
			if err := current.executeTransaction(&r.state, batch.TimeUnixMs, transaction); err != nil {
				return nil, err
			}
			ahead.observeDuration(index, time.Since(startTime))
			next = current.buildEffect()
		}
		if r.commit(next); r.hasReachedLimit() {
			break
		}
	}
	return r.buildResult(), nil
}

// Execute implements application.
func (b builtin) Execute(tx *sdk.Transaction, method string, args []byte) (result wasm.Result, _ error) {
	defer func() {
		if tx.Host.(*host).reading {
			return // A panic of the store is not the transaction's outcome.
		}
		switch cause := recover().(type) {
		case nil:
		case wasm.Abort:
			result.Code = sdk.Error(cause)
		default:
			result.Code = sdk.ErrTrap
		}
	}()
	result.JSON, result.Code = sdk.Application(b).Execute(tx, method, args)
	return result, nil
}
