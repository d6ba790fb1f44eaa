package engine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/maren-ledger/maren/internal/store"
	"github.com/maren-ledger/maren/internal/wasm"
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

// round accumulates the effects of a batch.
type round struct {
	state writeSet
	// prunedPrefixes cover only executed IDs, which no transaction reads.
	prunedPrefixes [][]byte
	outcomes       [][]byte
	// dataBytes is an upper bound on the encoded size of the writes and outcomes.
	dataBytes int
	fuel      int64
}

func newRound(state store.Reader, batch *pb.ExecutionBatch) *round {
	r := &round{
		state:          writeSet{base: state, writes: make(map[string]*pb.Write, 3*len(batch.Transactions))},
		prunedPrefixes: batch.Prelude.GetDeletedPrefixes(),
		outcomes:       make([][]byte, 0, len(batch.Transactions)),
	}
	for _, write := range batch.Prelude.GetWrites() {
		r.addWrite(write)
	}
	return r
}

// effect is what one execution adds to a round.
type effect struct {
	// writes have distinct keys, so their order is irrelevant.
	writes  []*pb.Write
	outcome []byte
	fuel    int64
}

func (e *execution) buildEffect() effect {
	outcome := &pb.Outcome{TransactionId: e.tx.ID[:], Account: e.tx.Account[:], Error: string(e.result.Code)}
	writes := append(make([]*pb.Write, 0, 1+len(e.host.state.writes)), &pb.Write{Key: protocol.EncodeExecutedKey(e.host.body.ExpiryUnixMs, e.tx.ID)})
	if e.result.Code == "" {
		outcome.Result, outcome.Events = e.result.JSON, e.host.events
		writes = slices.AppendSeq(writes, maps.Values(e.host.state.writes))
	}
	return effect{writes: writes, outcome: protocol.Marshal(outcome), fuel: e.result.Fuel}
}

// commit records the round's next transaction.
func (r *round) commit(next effect) {
	for _, write := range next.writes {
		r.addWrite(write)
	}
	r.outcomes = append(r.outcomes, next.outcome)
	r.dataBytes += len(next.outcome) + entryOverheadBytes
	r.fuel += next.fuel
}

func (r *round) addWrite(write *pb.Write) {
	r.state.adoptWrite(write)
	r.dataBytes += len(write.Key) + len(write.Value) + entryOverheadBytes
}

func (r *round) hasReachedLimit() bool {
	return r.dataBytes >= protocol.MaxRoundDataBytes || r.fuel >= protocol.MaxRoundFuel
}

func (r *round) buildResult() *pb.ExecutionResult {
	writeLog := &pb.WriteLog{DeletedPrefixes: r.prunedPrefixes, Writes: r.state.listSorted()}
	return &pb.ExecutionResult{WriteLog: writeLog, Outcomes: r.outcomes, ReachedLimit: r.hasReachedLimit()}
}
