package execution

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/runtimes"
)

// Engine executes the rounds of one runtime descriptor. It is safe for concurrent use, and executes one
// round at a time. Keep it between rounds: it learns from them which rows to read in advance.
type Engine struct {
	chain      *protocol.Chain
	descriptor *pb.RuntimeDescriptor
	backend    backend
	// minPartitionSize is the number of transactions that justifies waking another thread.
	minPartitionSize int

	mutex     sync.Mutex
	predictor keyPredictor
	// penalty suspends parallel execution; see failurePenalty.
	penalty int
}

// backend runs a runtime's code: builtin in this process, or WebAssembly in a Guest. At least
// maxPartitions calls run in parallel.
type backend interface {
	executeBatch(ctx context.Context, batch *pb.ExecutionBatch, fetch fetchFunction) (*pb.ExecutionResult, error)
}

func newEngine(chain *protocol.Chain, descriptor *pb.RuntimeDescriptor, code backend, minPartitionSize int) *Engine {
	predictor := keyPredictor{methods: map[string]*methodTemplates{}}
	return &Engine{chain: chain, descriptor: descriptor, backend: code, minPartitionSize: minPartitionSize, predictor: predictor}
}

// Load returns the engine of a descriptor that names a builtin application.
func Load(chain *protocol.Chain, descriptor *pb.RuntimeDescriptor) (*Engine, error) {
	application, found := runtimes.Builtin[descriptor.GetBuiltin()]
	if !found {
		return nil, fmt.Errorf("load runtime=%s: this binary has no application builtin=%q", descriptor.GetName(), descriptor.GetBuiltin())
	}
	return newEngine(chain, descriptor, newBuiltinBackend(builtin(application)), minBuiltinPartitionSize), nil
}

// LoadWasm returns the engine of a descriptor that names the guest's module. The caller keeps
// ownership of the guest, which several engines may share.
func LoadWasm(chain *protocol.Chain, descriptor *pb.RuntimeDescriptor, guest *Guest) *Engine {
	return newEngine(chain, descriptor, guest, minWasmPartitionSize)
}

// ExecuteRound executes transactions in order on the state that parent names. The parent is nil in
// round 1, which grants the admin role to the descriptor's admins.
//
// A transaction gets no outcome if it has already executed, has expired, expires too far ahead, or
// follows the one with which the round reaches a limit.
func (e *Engine) ExecuteRound(ctx context.Context, state store.Reader, parent *pb.RoundHeader, input *pb.RoundInput, transactions []*protocol.Transaction) (*Effects, error) {
	due, writeLog := selectDueTransactions(input.TimeUnixMs, transactions), e.buildPrelude(parent, input)
	partitions, writes, err := roundExecution{e, state, input.TimeUnixMs, writeLog.Writes, due}.executeTransactions(ctx)
	if err != nil {
		return nil, fmt.Errorf("execute runtime=%s round=%d: %w", e.descriptor.Name, input.Round, err)
	}
	outcomes, batchBytes := make([][]byte, len(due)), 0
	for _, p := range partitions {
		for position, outcome := range p.result.Outcomes {
			index := p.indexes[position]
			outcomes[index], batchBytes = outcome, batchBytes+due[index].BatchBytes()
		}
	}
	writeLog.Writes, outcomes = writes, slices.DeleteFunc(outcomes, func(outcome []byte) bool { return outcome == nil })
	full := sumUsage(partitions).hasReachedLimit() || e.isFullBatch(len(outcomes), batchBytes)
	effects := &Effects{WriteLog: writeLog, Outcomes: outcomes, Full: full, chain: e.chain, input: input}
	if len(outcomes) >= minBackgroundHashOutcomes {
		go effects.hashing.Do(effects.computeHashes)
	}
	return effects, nil
}

// selectDueTransactions drops repeated transactions and those that must not execute at the given time.
func selectDueTransactions(timeUnixMs int64, transactions []*protocol.Transaction) []*protocol.Transaction {
	due, seen := make([]*protocol.Transaction, 0, len(transactions)), make(map[protocol.Hash]bool, len(transactions))
	for _, transaction := range transactions {
		lifetimeMs := transaction.Body.ExpiryUnixMs - timeUnixMs
		if lifetimeMs >= 0 && lifetimeMs <= protocol.MaxTransactionLifetime.Milliseconds() && !seen[transaction.ID] {
			due, seen[transaction.ID] = append(due, transaction), true
		}
	}
	return due
}

func (e *Engine) buildPrelude(parent *pb.RoundHeader, input *pb.RoundInput) *pb.WriteLog {
	if parent != nil {
		return &pb.WriteLog{DeletedPrefixes: protocol.ListPrunedPrefixes(parent.Input.TimeUnixMs, input.TimeUnixMs)}
	}
	prelude := &pb.WriteLog{}
	for _, admin := range e.descriptor.Admins {
		prelude.Writes = append(prelude.Writes, &pb.Write{Key: protocol.EncodeRoleKey(protocol.PublicKey(admin), adminRole)})
	}
	return prelude
}

// isFullBatch counts only executed transactions, so that a proposer cannot justify an omission by
// padding its batch with expired ones. A batch is full by size if it is more than half used and the
// largest transaction would not fit.
func (e *Engine) isFullBatch(executedCount, batchBytes int) bool {
	maxBytes := int(e.descriptor.MaxBatchBytes)
	return executedCount >= int(e.descriptor.MaxBatchTransactions) || batchBytes > max(maxBytes-protocol.MinBatchBytes, maxBytes/2)
}

// IsExecuted reports whether state records the transaction's execution. The record is pruned
// protocol.ExecutedRetention after the transaction's expiry at the earliest.
func IsExecuted(state store.Reader, transaction *protocol.Transaction) (bool, error) {
	_, found, err := state.Get(protocol.EncodeExecutedKey(transaction.Body.ExpiryUnixMs, transaction.ID))
	return found, err
}
