package pipeline

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// executionTimeout ends a job that deterministic limits have not. The node then casts no vote.
	executionTimeout = 30 * time.Second
	// signatureChunkSize is where the cost per signature of a batch levels off.
	signatureChunkSize = 512
	// Fewer than minBackgroundSignatures take about as long as waking another thread.
	minBackgroundSignatures = 64
	// saveRetryInterval follows a failed save, such as one for which no file descriptor was free.
	saveRetryInterval = 250 * time.Millisecond
)

var errInvalidBatch = errors.New("invalid batch")

// Output is an executed round, and a reference to the state after it.
type Output struct {
	Data    *pb.RoundData
	Version *store.Version
	// outcomes is protocol.SummarizeOutcomes of Data, or nil.
	outcomes        []*pb.Outcome
	speculationTime time.Duration
}

// Execute starts a job that executes a proposal.
func (p *Pipeline) Execute(action round.Execute) {
	ctx, cancel := context.WithCancel(p.ctx)
	p.mutex.Lock()
	p.cancelExecutions[action.State] = cancel
	p.mutex.Unlock()
	p.startJob(action.Job, func(parent state.RoundState) {
		defer p.CancelExecution(action.State)
		if (action.Persist || p.config.Audit) && protocol.MayHaveDeliveries(action.Proposal.Batch) {
			if err := p.config.VerifyDeliveries(ctx, action.Proposal); err != nil {
				p.config.Machine.HandleResult(p.buildResult(action.Job, Output{}, fmt.Errorf("round=%d: %w", action.Proposal.Input.Round, err)))
				return
			}
		}
		if action.Persist {
			p.executeAndSave(ctx, parent, action)
			return
		}
		output, err := p.executeProposal(ctx, parent, action)
		p.config.Machine.HandleResult(p.buildResult(action.Job, output, err))
	})
}

// CancelExecution ends an Execute action early. The job still reports its result.
func (p *Pipeline) CancelExecution(id round.StateID) {
	p.mutex.Lock()
	cancel := p.cancelExecutions[id]
	delete(p.cancelExecutions, id)
	p.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

// executeAndSave reports the result first. Whichever of the two halves ends last reports the save, unless the result
// has included it, so neither goroutine waits for the other.
func (p *Pipeline) executeAndSave(ctx context.Context, parent state.RoundState, action round.Execute) {
	if err := p.saveSlots.Acquire(p.ctx, 1); err != nil {
		return
	}
	stopTimer := p.config.StartStageTimer("vote")
	var hasHalfEnded atomic.Bool
	endHalf := func() {
		if isLast := hasHalfEnded.Swap(true); isLast {
			stopTimer()
			p.config.Machine.HandleSaved(action.Proposal.Input)
		}
	}
	p.tasks.Go(func() {
		err := p.saveProposal(action.Proposal)
		p.saveSlots.Release(1)
		if err == nil {
			endHalf()
		}
	})
	output, err := p.executeProposal(ctx, parent, action)
	result := p.buildResult(action.Job, output, err)
	result.IsSaving = !hasHalfEnded.Load()
	p.config.Machine.HandleResult(result)
	if result.IsSaving {
		endHalf()
	} else {
		stopTimer()
	}
}

// saveProposal repeats a failed save for as long as the round could get a vote. The Machine has the result by then
// and starts no second job, and the quorum may depend on this node.
func (p *Pipeline) saveProposal(proposal *pb.Proposal) error {
	defer p.config.StartStageTimer("fsync")()
	deadline := time.Now().Add(protocol.MaxRoundAge)
	err := p.config.SaveProposal(proposal)
	p.config.LogFailure("proposal not saved", err)
	for err != nil && time.Now().Before(deadline) {
		if err := wait.Sleep(p.ctx, saveRetryInterval); err != nil {
			return err
		}
		err = p.config.SaveProposal(proposal)
	}
	return err
}

// ExecuteProposal verifies and executes a batch on any state, and neither saves nor reports anything.
func (p *Pipeline) ExecuteProposal(parent state.RoundState, action round.Execute) (Output, error) {
	return p.executeProposal(p.ctx, parent, action)
}

func (p *Pipeline) executeProposal(ctx context.Context, parent state.RoundState, action round.Execute) (Output, error) {
	ctx, cancel := context.WithTimeout(ctx, executionTimeout)
	defer cancel()
	stopTimer := p.config.StartStageTimer("execute")
	executed, isSpeculated := p.takeSpeculation(ctx, action)
	if !isSpeculated {
		executed = p.executeBatch(ctx, parent.Version, parent.Header, action)
	}
	output, executionErr := Output{}, executed.err
	if executionErr == nil {
		output, executionErr = p.applyEffects(parent, action, executed.effects)
	}
	stopTimer()
	if err := errors.Join(executionErr, executed.waitForSignatures()); err != nil {
		if p.dropSpeculation(action.State); executionErr == nil {
			output.Version.Release()
		}
		return Output{}, fmt.Errorf("round=%d: %w", action.Proposal.Input.Round, err)
	}
	output.speculationTime = executed.speculationTime
	return output, nil
}

// executedBatch is a round without its state root. The receiver must call waitForSignatures, also after an error.
type executedBatch struct {
	effects           *execution.Effects
	err               error
	waitForSignatures func() error
	// speculationTime is the part of the execution that preceded its action.
	speculationTime time.Duration
}

func (p *Pipeline) executeBatch(ctx context.Context, parent store.Reader, parentHeader *pb.RoundHeader, action round.Execute) executedBatch {
	executed := executedBatch{waitForSignatures: func() error { return nil }}
	code, err := p.config.LoadEngine(ctx, action.Proposal.Input.DescriptorHash)
	if executed.err = err; err != nil {
		return executed
	}
	transactions := action.Transactions
	if transactions == nil {
		if transactions, err = p.config.Chain.DecodeBatch(code.Descriptor, action.Proposal.Batch); err != nil {
			executed.err = fmt.Errorf("%w: %w", errInvalidBatch, err)
			return executed
		}
		executed.waitForSignatures = sync.OnceValue(startSignatureChecks(p.config.Machine.SelectUnverified(transactions)))
	}
	executed.effects, executed.err = code.Engine.ExecuteRound(ctx, parent, parentHeader, action.Proposal, transactions)
	return executed
}

// startSignatureChecks returns a function that waits for their verdict, and that the caller must call.
func startSignatureChecks(transactions []*protocol.Transaction) (waitForVerdict func() error) {
	if len(transactions) < minBackgroundSignatures {
		return func() error { return checkSignatures(transactions) }
	}
	var checks errgroup.Group
	for chunk := range slices.Chunk(transactions, signatureChunkSize) {
		checks.Go(func() error { return checkSignatures(chunk) })
	}
	return checks.Wait
}

func checkSignatures(transactions []*protocol.Transaction) error {
	if allValid, valid := protocol.VerifyTransactions(transactions); !allValid {
		invalid := transactions[slices.Index(valid, false)]
		return fmt.Errorf("%w: transaction_id=%s is not signed by account=%s", errInvalidBatch, invalid.ID, invalid.Account)
	}
	return nil
}

func (p *Pipeline) applyEffects(parent state.RoundState, action round.Execute, effects *execution.Effects) (output Output, err error) {
	setApplied := p.startSpeculation(parent, action, effects)
	var background sync.WaitGroup
	if len(effects.Outcomes) >= round.MinEarlyOutcomes {
		background.Go(func() { output.outcomes = p.reportOutcomes(action, effects) })
	}
	output.Version, output.Data, err = effects.ApplyTo(parent.Version)
	setApplied(output.Version)
	background.Wait()
	return output, err
}

// reportOutcomes passes those of the node's own proposal to the Machine. It returns their summary, or nil.
func (p *Pipeline) reportOutcomes(action round.Execute, effects *execution.Effects) []*pb.Outcome {
	outcomes, err := protocol.SummarizeOutcomes(effects.Outcomes)
	if err == nil && action.Transactions != nil {
		p.config.Machine.HandleOutcomes(round.Outcomes{State: action.State, Outcomes: outcomes, IsFull: effects.Full})
	}
	return outcomes
}
