package validator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// haltDelay lets the other validators fetch the last block's votes before this one exits.
const haltDelay = 2 * time.Second

// application connects CometBFT to the ledger.
type application struct {
	abci.BaseApplication
	*validator
	isReplaying bool

	// These describe the latest committed block.
	height  uint64
	summary *pb.LedgerSummary
	writes  *pb.WriteLog

	// result is that of the latest valid proposal or finalized block, whose hash is resultHash.
	result     *ledger.Result
	resultHash []byte
	// finalized is the state between FinalizeBlock and Commit.
	finalized *store.Version
}

func newApplication(v *validator) (*application, error) {
	state := v.state.AcquireLatest()
	defer state.Release()
	a := &application{validator: v, isReplaying: true, height: state.Number(), summary: &pb.LedgerSummary{}}
	if err := readRow(state, protocol.TableSummary.Key(""), a.summary); err != nil {
		return nil, err
	}
	return a, v.registry.loadState(v.directory.Genesis, state, a.summary)
}

// readRow leaves the message empty if the row is absent.
func readRow(state store.Reader, key []byte, into proto.Message) error {
	value, _, err := state.Get(key)
	return errors.Join(err, proto.Unmarshal(value, into))
}

func (a *application) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	state := a.state.AcquireLatest()
	defer state.Release()
	root := state.Root()
	return &abci.ResponseInfo{LastBlockHeight: int64(state.Number()), LastBlockAppHash: root[:]}, nil
}

func (*application) InitChain(context.Context, *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	return &abci.ResponseInitChain{AppHash: genesisAppHash}, nil
}

func (a *application) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	state := a.state.AcquireLatest()
	defer state.Release()
	candidates := ledger.Block{Height: uint64(request.Height), Time: request.Time, Transactions: a.pool.List()}
	selected, err := a.ledger.SelectTransactions(state, candidates, int(request.MaxTxBytes))
	return &abci.ResponsePrepareProposal{Txs: a.faults.alterProposal(selected)}, a.stopOnError(err)
}

func (a *application) ProcessProposal(_ context.Context, request *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	err := a.applyBlock(request.Hash, ledger.Block{Height: uint64(request.Height), Time: request.Time, Transactions: request.Txs})
	_, isRejected := errors.AsType[*ledger.InvalidBlockError](err)
	if err == nil {
		err = a.result.CheckProposal()
		isRejected = err != nil
	}
	if isRejected {
		a.logger.Warn("proposal rejected", "proposer_address", fmt.Sprintf("%X", request.ProposerAddress), "error", err)
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, a.stopOnError(err)
}

// applyBlock sets result. A block's hash covers its parent's state, so it determines the result.
func (a *application) applyBlock(hash []byte, block ledger.Block) error {
	if err := a.checkHalt(); err != nil || bytes.Equal(hash, a.resultHash) {
		return err
	}
	state := a.state.AcquireLatest()
	defer state.Release()
	result, err := a.ledger.ApplyBlock(state, block)
	if err == nil {
		a.result, a.resultHash = result, hash
	}
	return err
}

func (a *application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if err := a.finalizeBlock(request.Hash, ledger.Block{Height: uint64(request.Height), Time: request.Time, Transactions: request.Txs}); err != nil {
		return nil, a.stopOnError(err)
	}
	root := a.finalized.Root()
	response := &abci.ResponseFinalizeBlock{AppHash: root[:]}
	for range request.Txs {
		response.TxResults = append(response.TxResults, &abci.ExecTxResult{})
	}
	for _, update := range a.result.ValidatorUpdates {
		response.ValidatorUpdates = append(response.ValidatorUpdates, abci.Ed25519ValidatorUpdate(update.ConsensusKey[:], update.Power))
	}
	return response, nil
}

// finalizeBlock publishes the block before it computes the next state, which no receipt needs.
// CometBFT has already stored the block with its commit.
func (a *application) finalizeBlock(hash []byte, block ledger.Block) error {
	if err := a.applyBlock(hash, block); err != nil {
		return err
	}
	signed, commit, err := a.consensus.loadSignedBlock(block.Height)
	if err != nil {
		return err
	}
	parent := a.state.AcquireLatest()
	defer parent.Release()
	if err := a.registry.loadState(a.directory.Genesis, parent, a.summary); err != nil {
		return err
	}
	if err := errors.Join(a.recordValidatorSetChange(signed), a.archive.indexRounds(block.Height, a.result.Rounds), a.signer.observeCommit(commit)); err != nil {
		return err
	}
	a.recent.appendBlock(newRecentBlock(signed, block.Transactions, a.result.Rounds, provedState{parent.Retain(), a.summary, a.writes}))
	a.finalized, err = parent.Apply(a.result.WriteLog)
	return err
}

func (a *application) recordValidatorSetChange(signed *pb.SignedBlock) error {
	if bytes.Equal(signed.Header.ValidatorsHash, signed.Header.NextValidatorsHash) {
		return nil
	}
	next, err := a.consensus.states.LoadValidators(int64(signed.Header.Height) + 1)
	if err != nil {
		return err
	}
	change := &pb.ValidatorSetChange{Block: signed}
	for _, member := range next.Validators {
		change.ConsensusKeys = append(change.ConsensusKeys, member.PubKey.Bytes())
	}
	return a.archive.saveValidatorSetChange(change)
}

func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	defer a.finalized.Release()
	a.height, a.summary, a.writes = a.finalized.Number(), &pb.LedgerSummary{}, a.result.WriteLog
	err := errors.Join(a.state.Commit(a.finalized), readRow(a.finalized, protocol.TableSummary.Key(""), a.summary))
	if haltErr := a.checkHalt(); haltErr != nil {
		// The next release must not have to replay blocks of this one.
		err = errors.Join(err, a.state.Flush())
		time.AfterFunc(haltDelay, func() { a.stop(haltErr) })
		a.signer.disableSigning(haltErr)
	}
	if a.summary.EpochStartHeight == a.height && !a.isReplaying {
		a.logger.Info("epoch started", "epoch", a.summary.Epoch, "height", a.height, "validator_count", len(a.summary.Validators))
	}
	a.trigger.observeCommit(a.result.NeedsBlock || len(a.writes.GetWrites()) > 0)
	sendSignal(a.committed)
	retainHeight, pruningErr := a.pruneHistory(a.height)
	return &abci.ResponseCommit{RetainHeight: int64(retainHeight)}, a.stopOnError(errors.Join(err, pruningErr))
}

func (a *application) checkHalt() error {
	if a.height == a.summary.HaltHeight && a.height > a.directory.Config.Validator.ResumeHeight {
		return fmt.Errorf("governance has set halt_height=%d: install the agreed release, and set validator.resume_height = %[1]d in node.toml", a.height)
	}
	return nil
}

// stopOnError ends Run with err, and then does not return: CometBFT would panic on an error, and
// would apply further blocks otherwise. A replay runs on the goroutine of Run, and gets the error.
func (a *application) stopOnError(err error) error {
	if err == nil || a.isReplaying {
		return err
	}
	a.stop(err)
	a.blockFailures <- err
	select {}
}
