package comet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cstypes "github.com/cometbft/cometbft/consensus/types"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Application is the replicated state. Its methods run on one goroutine at a time, and any error but
// a *ledger.InvalidBlockError of ProcessProposal ends consensus.
type Application interface {
	// GetLatestState describes the state after the latest Commit. Open replays the later blocks.
	GetLatestState() (height uint64, root protocol.Hash)
	PrepareProposal(height uint64, blockTime time.Time, maxBytes int) (transactions [][]byte, err error)
	// ProcessProposal decides this validator's prevote. A block can be finalized without it.
	ProcessProposal(hash []byte, block ledger.Block) error
	// FinalizeBlock gets a block that the Store already holds.
	FinalizeBlock(hash []byte, block ledger.Block, signed *pb.SignedBlock) (BlockResult, error)
	// Commit follows FinalizeBlock. The Store then deletes the blocks below retainHeight.
	Commit() (retainHeight uint64, err error)
}

// BlockResult is what consensus needs to know of a block's effect.
type BlockResult struct {
	StateRoot protocol.Hash
	// ValidatorUpdates take effect two blocks later.
	ValidatorUpdates []ledger.ValidatorUpdate
	// HasProposerReputation replaces CometBFT's rotation in the first round of the following heights.
	HasProposerReputation bool
}

// adapter implements ABCI with an Application.
type adapter struct {
	abci.BaseApplication
	application Application
	store       *Store
	signer      *Signer
	clock       *voteClock
	logger      *slog.Logger
	// roundState is readable in ProcessProposal, which runs on the consensus goroutine.
	roundState *cstypes.RoundState
	// schedule follows the latest block, and is nil without proposer reputation. It belongs to the consensus goroutine.
	schedule *pb.ProposerSchedule
	// failure keeps the error that CometBFT turns into a panic, and then only logs.
	failure atomic.Pointer[error]
}

func (a *adapter) recordFailure(err error) error {
	if err != nil {
		a.failure.CompareAndSwap(nil, &err)
	}
	return err
}

func (a *adapter) getFailure() error {
	if failure := a.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (a *adapter) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	height, root := a.application.GetLatestState()
	return &abci.ResponseInfo{LastBlockHeight: int64(height), LastBlockAppHash: root[:]}, nil
}

func (*adapter) InitChain(context.Context, *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	return &abci.ResponseInitChain{AppHash: genesisAppHash}, nil
}

func (a *adapter) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	transactions, err := a.application.PrepareProposal(uint64(request.Height), request.Time, int(request.MaxTxBytes))
	return &abci.ResponsePrepareProposal{Txs: transactions}, a.recordFailure(err)
}

func (a *adapter) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	rejectProposal := func(cause error) (*abci.ResponseProcessProposal, error) {
		a.logger.Warn("proposal rejected", "proposer_address", fmt.Sprintf("%X", request.ProposerAddress), "error", cause)
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	// CometBFT's own check makes a block's validity depend on the clock, and so panics on a committed block.
	if err := a.clock.checkBlockTime(request.Time); err != nil {
		return rejectProposal(err)
	}
	if err := checkMedianTime(a.roundState); err != nil {
		return rejectProposal(err)
	}
	block := ledger.Block{Height: uint64(request.Height), Time: request.Time, Transactions: request.Txs}
	err := a.application.ProcessProposal(request.Hash, block)
	if _, isInvalid := errors.AsType[*ledger.InvalidBlockError](err); isInvalid {
		return rejectProposal(err)
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, a.recordFailure(err)
}

func (a *adapter) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	result, err := a.finalizeStoredBlock(request)
	if err != nil {
		return nil, a.recordFailure(err)
	}
	response := &abci.ResponseFinalizeBlock{AppHash: result.StateRoot[:]}
	for range request.Txs {
		response.TxResults = append(response.TxResults, &abci.ExecTxResult{})
	}
	for _, update := range result.ValidatorUpdates {
		response.ValidatorUpdates = append(response.ValidatorUpdates, abci.Ed25519ValidatorUpdate(update.ConsensusKey[:], update.Power))
	}
	return response, nil
}

func (a *adapter) finalizeStoredBlock(request *abci.RequestFinalizeBlock) (BlockResult, error) {
	meta, commit, err := a.store.loadHeader(request.Height)
	if err != nil {
		return BlockResult{}, err
	}
	signed, err := BuildSignedBlock(&meta.Header, commit)
	if err != nil {
		return BlockResult{}, err
	}
	if err := a.signer.observeCommit(commit); err != nil {
		return BlockResult{}, err
	}
	block := ledger.Block{Height: uint64(request.Height), Time: request.Time, Transactions: request.Txs, IsCommitted: true}
	result, err := a.application.FinalizeBlock(request.Hash, block, signed)
	if err != nil {
		return BlockResult{}, err
	}
	if result.HasProposerReputation {
		if err := a.advanceSchedule(request); err != nil {
			return BlockResult{}, err
		}
	}
	return result, a.store.indexPrecommits(commit)
}

func (a *adapter) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	retainHeight, err := a.application.Commit()
	return &abci.ResponseCommit{RetainHeight: int64(retainHeight)}, a.recordFailure(err)
}
