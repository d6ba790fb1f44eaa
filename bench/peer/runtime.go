package main

import (
	"context"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// runtime has one round, and one store version, for each block that holds transactions for it.
type runtime struct {
	name   string
	engine *execution.Engine
	store  *store.Store
	// waiters maps a transaction ID to the chan Answer of the client that waits at this validator.
	waiters sync.Map

	// FinalizeBlock owns tip and tipHash.
	tip     *pb.RoundHeader
	tipHash protocol.Hash
}

func openRuntime(directory string, listed trace.Runtime, options store.Options) (r *runtime, err error) {
	r = &runtime{name: listed.Name}
	r.engine, err = execution.Load(chain, &pb.RuntimeDescriptor{
		Name: listed.Name, Code: &pb.RuntimeDescriptor_Builtin{Builtin: listed.Application},
		ApplicationVersion:   protocol.LatestApplicationVersion,
		MaxBatchTransactions: protocol.MaxBatchTransactions, MaxBatchBytes: protocol.MaxBatchBytes,
		Admins: [][]byte{keyring.GetDefaultAccountKey().PublicBytes()},
	})
	if err != nil {
		return nil, err
	}
	r.store, err = store.Open(directory, chain, options)
	return r, err
}

func (r *runtime) executeRound(ctx context.Context, blockTime time.Time, batch []*protocol.Transaction) error {
	parent, parentHash, unusedHash := r.store.AcquireLatest(), r.tipHash, make([]byte, protocol.HashSize)
	defer parent.Release()
	effects, err := r.engine.ExecuteRound(ctx, parent, r.tip, &pb.Proposal{Input: &pb.RoundInput{
		Runtime: r.name, Round: parent.Number() + 1, TimeUnixMs: blockTime.UnixMilli(),
		ParentHash: parentHash[:], DescriptorHash: unusedHash, BatchHash: unusedHash,
	}}, batch)
	if err != nil {
		return err
	}
	version, err := parent.Apply(effects.WriteLog)
	if err != nil {
		return err
	}
	defer version.Release()
	r.tip = effects.BuildRoundData(version.Root()).Header
	r.tipHash = chain.HashHeader(r.tip)
	if err := r.store.Commit(version); err != nil {
		return err
	}
	outcomes, err := protocol.DecodeOutcomes(effects.Outcomes)
	for index, outcome := range outcomes {
		if waiter, found := r.waiters.LoadAndDelete(protocol.Hash(outcome.TransactionId)); found {
			waiter.(chan Answer) <- Answer{Round: version.Number(), Root: r.tip.Output.StateRoot, Index: uint32(index), Result: outcome.Result, Error: outcome.Error}
		}
	}
	return err
}
