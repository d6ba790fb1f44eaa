package engine

import (
	"context"
	"fmt"

	"github.com/maren-ledger/maren/internal/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/runtimes"
	"github.com/maren-ledger/maren/sdk"
)

// Engine executes the rounds of one runtime descriptor. It is safe for concurrent use.
type Engine struct {
	chain       *protocol.Chain
	descriptor  *pb.RuntimeDescriptor
	application sdk.Application
}

// Load returns the engine of a descriptor.
func Load(chain *protocol.Chain, descriptor *pb.RuntimeDescriptor) (*Engine, error) {
	application, found := runtimes.Builtin[descriptor.GetBuiltin()]
	if !found {
		return nil, fmt.Errorf("load runtime=%s: this binary has no application builtin=%q", descriptor.GetName(), descriptor.GetBuiltin())
	}
	return &Engine{chain: chain, descriptor: descriptor, application: application}, nil
}

// Close releases the engine's resources.
func (e *Engine) Close() {}

// ExecuteRound executes transactions in order on the state that parent names. The parent is nil in
// round 1, which grants the admin role to the descriptor's admins.
//
// A transaction gets no outcome if it has already executed, has expired, expires too far ahead, or
// follows the one with which the round reaches a limit.
func (e *Engine) ExecuteRound(ctx context.Context, state store.Reader, parent *pb.RoundHeader, input *pb.RoundInput, transactions []*protocol.Transaction) (*Effects, error) {
	round := newRound(state, input.TimeUnixMs)
	round.begin(e.descriptor, parent)
	full, err := round.executeBatch(ctx, e.application, e.descriptor, transactions)
	if err != nil {
		return nil, fmt.Errorf("execute runtime=%s round=%d: %w", e.descriptor.Name, input.Round, err)
	}
	return &Effects{WriteLog: round.state.BuildWriteLog(), Outcomes: round.outcomes, Full: full, chain: e.chain, input: input}, nil
}

// Effects is the result of executing a round.
type Effects struct {
	WriteLog *pb.WriteLog
	// Outcomes holds the encoded Outcome messages in execution order.
	Outcomes [][]byte
	// Full reports that the executed transactions reached a batch or round limit.
	Full bool

	chain *protocol.Chain
	input *pb.RoundInput
}

// BuildRoundData returns the round's header and data, given the root of the state after WriteLog.
func (e *Effects) BuildRoundData(stateRoot protocol.Hash) *pb.RoundData {
	writeLog := protocol.Marshal(e.WriteLog)
	writeLogHash := e.chain.Hash(protocol.DomainWriteLog, writeLog)
	outcomesRoot := e.chain.BuildOutcomeTree(e.Outcomes).Root()
	output := &pb.RoundOutput{
		StateRoot:    stateRoot[:],
		OutcomesRoot: outcomesRoot[:],
		WriteLogHash: writeLogHash[:],
		OutcomeCount: uint32(len(e.Outcomes)),
		Full:         e.Full,
	}
	return &pb.RoundData{Header: &pb.RoundHeader{Input: e.input, Output: output}, WriteLog: writeLog, Outcomes: e.Outcomes}
}

// IsExecuted reports whether state records the transaction's execution. The record is pruned
// protocol.ExecutedRetention after the transaction's expiry at the earliest.
func IsExecuted(state store.Reader, transaction *protocol.Transaction) (bool, error) {
	_, found, err := state.Get(protocol.EncodeExecutedKey(transaction.Body.ExpiryUnixMs, transaction.ID))
	return found, err
}
