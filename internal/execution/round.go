package execution

import (
	"cmp"
	"maps"
	"slices"

	"github.com/maren-ledger/maren/internal/execution/wasm"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// application runs one transaction against tx.Host. An error is a host failure.
type application interface {
	Execute(tx *sdk.Transaction, method string, args []byte) (wasm.Result, error)
}

// execution runs one transaction at a time and holds its effects until the next.
type execution struct {
	application application
	tx          sdk.Transaction
	host        host
	result      wasm.Result
}

func (e *execution) executeTransaction(state store.Reader, timeUnixMs int64, transaction *pb.ExecutionTransaction) (err error) {
	body, app := transaction.Body, e.application
	e.host.reset(state, body)
	e.tx.ID, e.tx.Account, e.tx.TimeUnixMs, e.tx.Host = protocol.Hash(transaction.Id), protocol.PublicKey(body.Account), timeUnixMs, &e.host
	if _, isRoleMethod := roleMethods[body.Method]; isRoleMethod {
		if len(body.Target) == 0 {
			e.result = wasm.Result{Code: sdk.ErrInvalidArgs}
			return nil
		}
		app = builtin(roleMethods)
	}
	e.result, err = app.Execute(&e.tx, body.Method, body.Args)
	if e.result.Code == "" && e.host.effectBytes+len(e.result.JSON) > protocol.MaxEffectBytes {
		e.result.Code = errLimitExceeded
	}
	return cmp.Or(e.host.failure, err)
}

// usage is what counts toward a round's limits.
type usage struct {
	// dataBytes is an upper bound on the encoded size of the writes and outcomes.
	dataBytes, fuel int64
}

func (u usage) hasReachedLimit() bool {
	return u.dataBytes >= protocol.MaxRoundDataBytes || u.fuel >= protocol.MaxRoundFuel
}

// round accumulates the effects of a batch.
type round struct {
	usage
	state    writeSet
	outcomes [][]byte
	// lastWrites is the buffer that commit returns.
	lastWrites []*pb.Write
}

func newRound(state store.Reader, batch *pb.ExecutionBatch) *round {
	r := &round{
		state:    writeSet{base: state, writes: make(map[string]*pb.Write, 3*len(batch.Transactions))},
		outcomes: make([][]byte, 0, len(batch.Transactions)),
	}
	r.addWrites(batch.Prelude...)
	return r
}

// commit records the round's next transaction. It returns the application's writes in any order, which
// are valid until the next call.
func (r *round) commit(e *execution) []*pb.Write {
	outcome := &pb.Outcome{TransactionId: e.tx.ID[:], Account: e.tx.Account[:], Error: string(e.result.Code)}
	if r.lastWrites = r.lastWrites[:0]; e.result.Code == "" {
		outcome.Result, outcome.Events = e.result.JSON, e.host.events
		r.lastWrites = slices.AppendSeq(r.lastWrites, maps.Values(e.host.state.writes))
	}
	r.addWrites(&pb.Write{Key: protocol.EncodeExecutedKey(e.host.body.ExpiryUnixMs, e.tx.ID)})
	r.addWrites(r.lastWrites...)
	encoded := protocol.Marshal(outcome)
	r.outcomes = append(r.outcomes, encoded)
	r.dataBytes += int64(len(encoded) + entryOverheadBytes)
	r.fuel += e.result.Fuel
	return r.lastWrites
}

func (r *round) addWrites(writes ...*pb.Write) {
	for _, write := range writes {
		r.state.adoptWrite(write)
		r.dataBytes += int64(len(write.Key) + len(write.Value) + entryOverheadBytes)
	}
}
