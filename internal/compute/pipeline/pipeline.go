package pipeline

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/maren-ledger/maren/internal/compute/engines"
	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxUnsavedProposals lasts until a busy proposer has noticed that its disk is slow.
const maxUnsavedProposals = 3 * protocol.MaxPipelineDepth

// Machine is the round.Machine behind its lock. The Pipeline calls it only from its own goroutines.
type Machine interface {
	HandleSealedBatch(round.SealedBatch)
	HandleOutcomes(round.Outcomes)
	HandleResult(round.Result)
	HandleSaved(*pb.RoundInput)
	// SelectUnverified omits the transactions whose signatures the node has checked at admission.
	SelectUnverified([]*protocol.Transaction) []*protocol.Transaction
	// FindSuccessor returns the proposal that is expected to execute on the state of a running job, or nil.
	FindSuccessor(round.StateID) *pb.Proposal
}

// Config holds all that a Pipeline needs from its node.
type Config struct {
	Chain      *protocol.Chain
	Machine    Machine
	LoadEngine func(ctx context.Context, descriptorHash []byte) (engines.Code, error)
	// VerifyDeliveries precedes the execution for a vote on a proposal with deliveries.
	VerifyDeliveries func(context.Context, *pb.Proposal) error
	// Audit extends that to finalized rounds, whose quorum the node does not trust.
	Audit bool
	// SaveProposal returns once the proposal is durable.
	SaveProposal func(*pb.Proposal) error
	// WaitForCapacity returns once the disk keeps up with the finalized rounds.
	WaitForCapacity func(context.Context) error
	// StartStageTimer returns the function that ends the measurement.
	StartStageTimer func(stage string) func() time.Duration
	// LogFailure ignores a nil error.
	LogFailure func(message string, err error)
}

// Pipeline is safe for concurrent use. Only ExecuteProposal and Close block.
type Pipeline struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	tasks  wait.TaskGroup
	// saveSlots bounds how far execution runs ahead of a slow disk.
	saveSlots *semaphore.Weighted
	// speculation is the latest one, until a job takes it or its parent state is released.
	speculation atomic.Pointer[speculation]

	mutex  sync.Mutex
	states map[round.StateID]state.RoundState
	// cancelExecutions holds the function that ends each running Execute action.
	cancelExecutions map[round.StateID]context.CancelFunc
}

// New takes over the reference to initial, which becomes round.InitialState.
func New(config Config, initial state.RoundState) *Pipeline {
	p := &Pipeline{
		config:    config,
		saveSlots: semaphore.NewWeighted(maxUnsavedProposals),
		states:    map[round.StateID]state.RoundState{round.InitialState: initial},

		cancelExecutions: map[round.StateID]context.CancelFunc{},
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// Close cancels the jobs and waits for them. No job may start afterwards.
func (p *Pipeline) Close() {
	p.cancel()
	p.tasks.Close()
}

// GetState returns no reference: the state is valid until ReleaseState.
func (p *Pipeline) GetState(id round.StateID) state.RoundState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.states[id]
}

// ReleaseState forgets a state. Running jobs keep their own references to it.
func (p *Pipeline) ReleaseState(id round.StateID) {
	p.mutex.Lock()
	released := p.states[id]
	delete(p.states, id)
	p.mutex.Unlock()
	released.Version.Release()
	p.dropSpeculation(id)
}

func (p *Pipeline) addState(id round.StateID, added state.RoundState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.states[id] = added
}

// SealBatch starts to encode and hash the node's own batch.
func (p *Pipeline) SealBatch(action round.SealBatch) {
	p.tasks.Go(func() { p.config.Machine.HandleSealedBatch(action.Run(p.config.Chain)) })
}

// Replay starts a job that applies write logs.
func (p *Pipeline) Replay(action round.Replay) {
	p.startJob(action.Job, func(parent state.RoundState) {
		stopTimer := p.config.StartStageTimer("replay")
		version, err := state.ApplyRounds(parent.Version, action.ListRounds()...)
		stopTimer()
		p.config.Machine.HandleResult(p.buildResult(action.Job, Output{Data: action.Data, Version: version}, err))
	})
}

// startJob calls run in the background, and keeps the parent readable meanwhile.
func (p *Pipeline) startJob(job round.Job, run func(parent state.RoundState)) {
	parent := p.GetState(job.Parent)
	parent.Version.Retain()
	p.tasks.Go(func() {
		defer parent.Version.Release()
		if err := p.config.WaitForCapacity(p.ctx); err == nil {
			run(parent)
		}
	})
}

// buildResult keeps the state of a job that has succeeded, and prepares all that the Machine reads of its data.
func (p *Pipeline) buildResult(job round.Job, output Output, jobErr error) round.Result {
	result := round.Result{State: job.State}
	if jobErr != nil {
		p.config.LogFailure("job failed", jobErr)
		if errors.Is(jobErr, errInvalidBatch) {
			result.InvalidBatch = jobErr
		}
		return result
	}
	p.addState(job.State, state.RoundState{Header: output.Data.Header, Version: output.Version})
	result.Data, result.SpeculationTime = output.Data, output.speculationTime
	// Without Outcomes the Machine decodes them itself, and halts at the same error.
	if result.Outcomes = output.outcomes; result.Outcomes == nil {
		result.Outcomes, _ = protocol.SummarizeOutcomes(output.Data.Outcomes)
	}
	hasRole := func(account protocol.PublicKey) (bool, error) { return execution.HasAnyRole(output.Version, account) }
	unprivileged, err := job.FindUnprivilegedAccounts(output.Data, hasRole)
	// A failure affects only the verdict on one round's fairness.
	p.config.LogFailure("roles not read", err)
	result.Unprivileged = unprivileged
	result.Channels, err = execution.ReadChannels(output.Version)
	// A failure affects only which deliveries the next batch holds.
	p.config.LogFailure("channels not read", err)
	return result
}
