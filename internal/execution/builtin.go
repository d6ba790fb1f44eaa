package execution

import (
	"context"
	"slices"

	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/execution/wasm"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/sdk"
)

// builtin runs trusted code natively, without fuel.
type builtin sdk.Application

// builtinBackend uses one stateless instance for all coroutines.
type builtinBackend struct{ executor }

// newBuiltinBackend returns a backend whose scopes admit only auditor and admin.
func newBuiltinBackend(instance application) builtinBackend {
	return builtinBackend{executor{instance, newInstancePool(slices.Repeat([]application{instance}, maxCoroutines-1)), &scopes.Scopes{}}}
}

func (b builtinBackend) executeBatch(_ context.Context, batch *pb.ExecutionBatch, fetch fetchFunction) (*pb.ExecutionResult, error) {
	return b.executeInOrder(batch, fetch)
}

// Execute implements application.
func (b builtin) Execute(_ uint32, tx *sdk.Transaction, method string, args []byte) (result wasm.Result, _ error) {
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
