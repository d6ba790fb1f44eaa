package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/types"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	maxPooledBundles = 16384
	blockCacheBytes  = 512 << 20
	// firstClockHeight is the first block whose time comes from clocks and not from the genesis.
	firstClockHeight = 2
)

// application executes every runtime. Each of its CometBFT transactions is a bundle: a pb.Requests
// of submissions.
type application struct {
	abci.BaseApplication
	runtimes       []*runtime
	runtimesByName map[string]*runtime
	// verified spares a bundle its second signature check.
	verified *lru.Cache[types.TxKey, []*protocol.Transaction]
	// started is closed by the block at firstClockHeight.
	started chan struct{}
}

func newApplication() *application {
	verified, _ := lru.New[types.TxKey, []*protocol.Transaction](2 * maxPooledBundles) // Only a size below 1 fails.
	return &application{runtimesByName: map[string]*runtime{}, verified: verified, started: make(chan struct{})}
}

func (a *application) openRuntimes(directory string, runtimes []trace.Runtime) error {
	cache := store.NewCache(blockCacheBytes, len(runtimes))
	defer cache.Unref()
	for _, listed := range runtimes {
		opened, err := openRuntime(filepath.Join(directory, "runtime-"+listed.Name), listed, store.Options{Cache: cache})
		if err != nil {
			return err
		}
		a.runtimes, a.runtimesByName[listed.Name] = append(a.runtimes, opened), opened
	}
	return nil
}

func (a *application) closeRuntimes() (err error) {
	for _, r := range a.runtimes {
		err = errors.Join(err, r.store.Close())
	}
	return err
}

func (a *application) findRuntime(name string) (*runtime, error) {
	if r, found := a.runtimesByName[name]; found {
		return r, nil
	}
	return nil, fmt.Errorf("runtime=%.80q does not exist", name)
}

func (a *application) verifyBundle(encoded types.Tx) ([]*protocol.Transaction, error) {
	key := encoded.Key()
	transactions, found := a.verified.Peek(key)
	if found {
		return transactions, nil
	}
	bundle := &pb.Requests{}
	if err := proto.Unmarshal(encoded, bundle); err != nil {
		return nil, err
	}
	for _, request := range bundle.Requests {
		if _, err := a.findRuntime(request.Runtime); err != nil {
			return nil, err
		}
		transaction, err := chain.DecodeTransaction(request.Runtime, request.GetSubmit().GetTransaction())
		if err != nil {
			return nil, err
		}
		transactions = append(transactions, transaction)
	}
	if allValid, _ := protocol.VerifyTransactions(transactions); !allValid {
		return nil, errors.New("bundle has an invalid signature")
	}
	a.verified.Add(key, transactions)
	return transactions, nil
}

func (a *application) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if _, err := a.verifyBundle(request.Tx); err != nil {
		return &abci.ResponseCheckTx{Code: 1, Log: err.Error()}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

func (a *application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	var group errgroup.Group
	for _, bundle := range request.Txs {
		group.Go(func() error {
			_, err := a.verifyBundle(bundle)
			return err
		})
	}
	if group.Wait() != nil {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock executes the runtimes in parallel.
func (a *application) FinalizeBlock(ctx context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	batches := map[string][]*protocol.Transaction{}
	for _, bundle := range request.Txs {
		transactions, err := a.verifyBundle(bundle)
		if err != nil {
			return nil, err
		}
		a.verified.Remove(types.Tx(bundle).Key())
		for _, transaction := range transactions {
			batches[transaction.Body.Runtime] = append(batches[transaction.Body.Runtime], transaction)
		}
	}
	var group errgroup.Group
	for name, batch := range batches {
		group.Go(func() error { return a.runtimesByName[name].executeRound(ctx, request.Time, batch) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if request.Height == firstClockHeight {
		close(a.started)
	}
	response := &abci.ResponseFinalizeBlock{AppHash: a.computeAppHash()}
	for range request.Txs {
		response.TxResults = append(response.TxResults, &abci.ExecTxResult{})
	}
	return response, nil
}

func (a *application) computeAppHash() []byte {
	var headerHashes [][]byte
	for _, r := range a.runtimes {
		headerHashes = append(headerHashes, r.tipHash[:])
	}
	hash := chain.Hash(protocol.DomainRoundHeader, headerHashes...)
	return hash[:]
}
