package pipeline

import (
	"context"
	"errors"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

var errParentNotApplied = errors.New("the write log of the parent round was not applied")

// speculation executes a proposal on the writes of a job that is still computing its state root. Whether the proposal
// names that root is unknown until then, so only an Execute action on the job's state can use the result.
type speculation struct {
	parent    round.StateID
	proposal  *pb.Proposal
	cancel    context.CancelFunc
	startedAt time.Time
	// executed and duration are set before done closes.
	done     chan struct{}
	duration time.Duration
	executed executedBatch
}

// startSpeculation executes the proposal that is expected to follow action, if the node has one. The caller passes
// the result of applying effects to the returned function, or nil.
func (p *Pipeline) startSpeculation(parent state.RoundState, action round.Execute, effects *execution.Effects) (setApplied func(*store.Version)) {
	var proposal *pb.Proposal
	if action.Transactions == nil && len(effects.Outcomes) >= round.MinEarlyOutcomes {
		proposal = p.config.Machine.FindSuccessor(action.State)
	}
	if proposal == nil {
		return func(*store.Version) {}
	}
	ctx, cancel := context.WithTimeout(p.ctx, executionTimeout)
	started := &speculation{parent: action.State, proposal: proposal, cancel: cancel, startedAt: time.Now(), done: make(chan struct{})}
	var applied *store.Version
	isApplied := make(chan struct{})
	parent.Version.Retain()
	isStarted := p.tasks.Go(func() {
		defer cancel()
		overlay := effects.NewOverlay(parent.Version, func() (store.Reader, error) {
			if <-isApplied; applied == nil {
				return nil, errParentNotApplied
			}
			return applied, nil
		})
		started.executed = p.executeBatch(ctx, overlay, &pb.RoundHeader{Input: action.Proposal.Input}, round.Execute{Proposal: proposal})
		started.duration = time.Since(started.startedAt)
		close(started.done)
		parent.Version.Release()
		if <-isApplied; applied != nil {
			applied.Release()
		}
		// The job reads the verdict. This wait only keeps the checks from outliving the Pipeline.
		_ = started.executed.waitForSignatures()
	})
	if !isStarted {
		cancel()
		parent.Version.Release()
		return func(*store.Version) {}
	}
	if replaced := p.speculation.Swap(started); replaced != nil {
		replaced.cancel()
	}
	return func(version *store.Version) {
		if applied = version; applied != nil {
			applied.Retain()
		}
		close(isApplied)
	}
}

// takeSpeculation waits for the result of the speculation that has executed action. It ends any other.
func (p *Pipeline) takeSpeculation(ctx context.Context, action round.Execute) (_ executedBatch, found bool) {
	taken := p.speculation.Swap(nil)
	if taken == nil {
		return executedBatch{}, false
	}
	defer taken.cancel()
	if taken.parent != action.Parent || taken.proposal != action.Proposal {
		return executedBatch{}, false
	}
	defer context.AfterFunc(ctx, taken.cancel)()
	age := time.Since(taken.startedAt)
	<-taken.done
	taken.executed.speculationTime = min(age, taken.duration)
	return taken.executed, true
}

// dropSpeculation ends a speculation on the given state, which no job will start from.
func (p *Pipeline) dropSpeculation(parent round.StateID) {
	if held := p.speculation.Load(); held != nil && held.parent == parent && p.speculation.CompareAndSwap(held, nil) {
		held.cancel()
	}
}
