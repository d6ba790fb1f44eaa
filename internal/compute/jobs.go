package compute

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// executionTimeout ends a job that deterministic limits have not. The node then casts no vote.
	executionTimeout = 30 * time.Second
	// signatureChunkSize is where the cost per signature of a batch levels off.
	signatureChunkSize = 256
)

var errInvalidBatch = errors.New("invalid batch")

// startJob derives a state in the background, and reports the result to the Machine.
func (r *replica) startJob(job round.Job, derive func(ctx context.Context, parent heldState) (*store.Version, *pb.RoundData, error)) {
	parent := r.states[job.Parent]
	parent.version.Retain()
	ctx, cancel := context.WithCancel(r.ctx)
	r.cancelJobs[job.State] = cancel
	r.tasks.Go(func() {
		defer cancel()
		version, data, err := derive(ctx, parent)
		parent.version.Release()
		r.logFailure("job failed", err)
		r.recordRoundSize(data)
		result := round.Result{State: job.State}
		if err == nil {
			result.Unprivileged = r.findUnprivilegedAccounts(job, version, data)
		}
		r.recordEvent(func(now time.Time) {
			if err == nil {
				result.Data, r.states[job.State] = data, heldState{header: data.Header, version: version}
			}
			if errors.Is(err, errInvalidBatch) {
				result.InvalidBatch = err
			}
			delete(r.cancelJobs, job.State)
			r.stages.observeResult(job.State)
			r.machine.HandleResult(now, result)
		})
	})
}

// findUnprivilegedAccounts tolerates a failure, which affects only the verdict on one round's fairness.
func (r *replica) findUnprivilegedAccounts(job round.Job, state *store.Version, data *pb.RoundData) map[protocol.PublicKey]bool {
	hasRole := func(account protocol.PublicKey) (bool, error) { return execution.HasAnyRole(state, account) }
	unprivileged, err := job.FindUnprivilegedAccounts(data, hasRole)
	r.logFailure("roles not read", err)
	return unprivileged
}

// executeProposal overlaps the three things that a vote requires: the fsync, the signature checks
// and the execution.
func (r *replica) executeProposal(ctx context.Context, parent heldState, action round.Execute) (*store.Version, *pb.RoundData, error) {
	defer r.metrics.startStageTimer("vote")()
	ctx, cancel := context.WithTimeout(ctx, executionTimeout)
	defer cancel()
	input, transactions := action.Proposal.Input, action.Transactions
	code, err := r.engines.loadEngine(ctx, input.DescriptorHash)
	if err != nil {
		return nil, nil, err
	}
	var requirements errgroup.Group
	if transactions == nil {
		if transactions, err = r.node.chain.DecodeBatch(code.descriptor, action.Proposal.Batch); err != nil {
			return nil, nil, fmt.Errorf("round=%d: %w: %w", input.Round, errInvalidBatch, err)
		}
		for chunk := range slices.Chunk(transactions, signatureChunkSize) {
			requirements.Go(func() error { return checkSignatures(chunk) })
		}
	}
	if action.Persist {
		requirements.Go(func() error {
			defer r.metrics.startStageTimer("fsync")()
			return r.storage.log.SaveProposal(action.Proposal)
		})
	}
	version, data, err := r.executeBatch(ctx, code.engine, parent, action.Proposal, transactions)
	if err := errors.Join(err, requirements.Wait()); err != nil {
		if version != nil {
			version.Release()
		}
		return nil, nil, fmt.Errorf("round=%d: %w", input.Round, err)
	}
	return version, data, nil
}

func checkSignatures(transactions []*protocol.Transaction) error {
	if allValid, valid := protocol.VerifyTransactions(transactions); !allValid {
		return fmt.Errorf("%w: %w", errInvalidBatch, newSignatureError(transactions[slices.Index(valid, false)]))
	}
	return nil
}

func (r *replica) executeBatch(
	ctx context.Context, code *execution.Engine, parent heldState, proposal *pb.Proposal, transactions []*protocol.Transaction,
) (*store.Version, *pb.RoundData, error) {
	defer r.metrics.startStageTimer("execute")()
	effects, err := code.ExecuteRound(ctx, parent.version, parent.header, proposal, transactions)
	if err != nil {
		return nil, nil, err
	}
	version, err := parent.version.Apply(effects.WriteLog)
	if err != nil {
		return nil, nil, err
	}
	return version, effects.BuildRoundData(version.Root()), nil
}

// replayRound applies a round's write log, and checks the result against the round's header.
func replayRound(parent *store.Version, data *pb.RoundData) (*store.Version, error) {
	round, writeLog := data.Header.Input.Round, &pb.WriteLog{}
	if err := proto.Unmarshal(data.WriteLog, writeLog); err != nil {
		return nil, fmt.Errorf("decode write log of round=%d: %w", round, err)
	}
	version, err := parent.Apply(writeLog)
	if err != nil {
		return nil, fmt.Errorf("apply write log of round=%d: %w", round, err)
	}
	if root, expected := version.Root(), data.Header.Output.StateRoot; !root.Equal(expected) {
		version.Release()
		return nil, fmt.Errorf("write log of round=%d gives state_root=%s, expected %x", round, root, expected)
	}
	return version, nil
}
