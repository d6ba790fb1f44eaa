package engine

import (
	"context"

	"github.com/maren-ledger/maren/internal/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// application runs one transaction against tx.Host, like sdk.Application.
type application interface {
	Execute(tx *sdk.Transaction, method string, args []byte) (result []byte, code sdk.Error)
}

// round accumulates the effects of a batch.
type round struct {
	state    *store.Buffer
	outcomes [][]byte
	// dataBytes is an upper bound on the encoded size of the writes and outcomes so far.
	dataBytes int
	// host and tx are reused by every transaction.
	host host
	tx   sdk.Transaction
}

func newRound(state store.Reader, timeUnixMs int64) *round {
	r := &round{state: store.NewBuffer(state)}
	r.tx = sdk.Transaction{TimeUnixMs: timeUnixMs, Host: &r.host}
	return r
}

func (r *round) begin(descriptor *pb.RuntimeDescriptor, parent *pb.RoundHeader) {
	if parent == nil {
		for _, admin := range descriptor.Admins {
			r.state.Set(protocol.EncodeRoleKey(protocol.PublicKey(admin), adminRole), nil)
		}
		return
	}
	for _, prefix := range protocol.ListPrunedPrefixes(parent.Input.TimeUnixMs, r.tx.TimeUnixMs) {
		r.state.DeletePrefix(prefix)
	}
}

// executeBatch reports whether the round is full. Only executed transactions count, so that a
// proposer cannot excuse an omission by padding its batch with expired ones.
func (r *round) executeBatch(ctx context.Context, app application, descriptor *pb.RuntimeDescriptor, transactions []*protocol.Transaction) (full bool, err error) {
	batchBytes := 0
	for _, transaction := range transactions {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		lifetimeMs := transaction.Body.ExpiryUnixMs - r.tx.TimeUnixMs
		if lifetimeMs < 0 || lifetimeMs > protocol.MaxTransactionLifetime.Milliseconds() {
			continue
		}
		executedKey := protocol.EncodeExecutedKey(transaction.Body.ExpiryUnixMs, transaction.ID)
		if _, executed, err := r.state.Get(executedKey); err != nil {
			return false, err
		} else if executed {
			continue
		}
		if err := r.executeTransaction(app, transaction); err != nil {
			return false, err
		}
		r.state.Set(executedKey, nil)
		batchBytes += transaction.BatchBytes()
		if r.dataBytes += len(executedKey) + entryOverheadBytes; r.dataBytes >= protocol.MaxRoundDataBytes {
			return true, nil
		}
	}
	// A batch is full by size if the largest transaction would not fit, and it is at least half used.
	maxBytes := int(descriptor.MaxBatchBytes)
	return len(r.outcomes) >= int(descriptor.MaxBatchTransactions) || batchBytes > max(maxBytes-protocol.MinBatchBytes, maxBytes/2), nil
}

func (r *round) executeTransaction(app application, transaction *protocol.Transaction) error {
	r.host.reset(r.state, transaction)
	r.tx.ID, r.tx.Account = transaction.ID, transaction.Account
	result, code := r.callMethod(app, transaction.Body)
	if r.host.failure != nil {
		return r.host.failure
	}
	outcome := &pb.Outcome{TransactionId: transaction.ID[:], Account: transaction.Account[:], Error: string(code)}
	if code == "" {
		outcome.Result, outcome.Events = result, r.host.events
		for _, write := range r.host.state.BuildWriteLog().Writes {
			if write.Deleted {
				r.state.Delete(write.Key)
			} else {
				r.state.Set(write.Key, write.Value)
			}
			r.dataBytes += len(write.Key) + len(write.Value) + entryOverheadBytes
		}
	}
	encoded := protocol.Marshal(outcome)
	r.outcomes = append(r.outcomes, encoded)
	r.dataBytes += len(encoded) + entryOverheadBytes
	return nil
}

func (r *round) callMethod(app application, body *pb.TransactionBody) (result []byte, code sdk.Error) {
	if _, isRoleMethod := roleMethods[body.Method]; isRoleMethod {
		if len(body.Target) == 0 {
			return nil, sdk.ErrInvalidArgs
		}
		app = roleMethods
	}
	defer func() {
		if r.host.reading {
			return // A panic of the store is not the transaction's outcome.
		}
		switch cause := recover().(type) {
		case nil:
		case abort:
			code = sdk.Error(cause)
		default:
			code = sdk.ErrTrap
		}
	}()
	result, code = app.Execute(&r.tx, body.Method, body.Args)
	r.host.chargeEffect(len(result))
	return result, code
}
