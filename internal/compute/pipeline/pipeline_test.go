package pipeline

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/engines"
	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var (
	testChain = protocol.NewChain("test")
	testKey   = protocol.GeneratePrivateKey()
)

// harness is a Pipeline whose Machine records its calls, and whose saves end when the test says so.
type harness struct {
	*Pipeline
	t           *testing.T
	outcomes    chan round.Outcomes
	results     chan round.Result
	savedRounds chan uint64
	saveErrors  chan error
}

func (harness) HandleSealedBatch(round.SealedBatch) {}

func (h harness) HandleOutcomes(executed round.Outcomes) { h.outcomes <- executed }

func (h harness) HandleResult(result round.Result) { h.results <- result }

func (h harness) HandleSaved(input *pb.RoundInput) { h.savedRounds <- input.Round }

func (harness) SelectUnverified(all []*protocol.Transaction) []*protocol.Transaction { return all }

func (harness) FindSuccessor(round.StateID) *pb.Proposal { return nil }

func startHarness(t *testing.T) harness {
	descriptor := &pb.RuntimeDescriptor{
		Name: "kv", Code: &pb.RuntimeDescriptor_Builtin{Builtin: "kv"},
		MaxBatchTransactions: protocol.MaxBatchTransactions, MaxBatchBytes: protocol.MaxBatchBytes,
	}
	engine, err := execution.Load(testChain, descriptor)
	require.NoError(t, err)
	database, err := store.Open(t.TempDir(), testChain, store.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	h := harness{t: t, results: make(chan round.Result, 8), savedRounds: make(chan uint64, 8), saveErrors: make(chan error)}
	h.outcomes = make(chan round.Outcomes, 8)
	h.Pipeline = New(Config{
		Chain: testChain, Machine: h,
		LoadEngine: func(context.Context, []byte) (engines.Code, error) {
			return engines.Code{Descriptor: descriptor, Engine: engine}, nil
		},
		SaveProposal:    func(*pb.Proposal) error { return <-h.saveErrors },
		WaitForCapacity: func(context.Context) error { return nil },
		StartStageTimer: func(string) func() time.Duration { return func() time.Duration { return 0 } },
		LogFailure:      func(string, error) {},
	}, state.RoundState{Version: database.AcquireLatest()})
	t.Cleanup(h.Close)
	t.Cleanup(func() { close(h.saveErrors) })
	return h
}

func (h harness) signTransactions(count int) []*protocol.Transaction {
	transactions := make([]*protocol.Transaction, count)
	for index := range transactions {
		signed := testChain.SignMessage(testKey, protocol.DomainTransaction, &pb.TransactionBody{
			Runtime: "kv", Account: testKey.PublicBytes(), Nonce: fmt.Appendf(nil, "%16d", index), Method: "put", ExpiryUnixMs: 1,
		})
		var err error
		transactions[index], err = testChain.DecodeTransaction("kv", signed)
		require.NoError(h.t, err)
	}
	return transactions
}

// newAction names each state by its round.
func newAction(number round.StateID, transactions []*protocol.Transaction) round.Execute {
	return round.Execute{
		Job:      round.Job{State: number, Parent: number - 1},
		Proposal: &pb.Proposal{Input: &pb.RoundInput{Round: uint64(number)}, Batch: protocol.EncodeBatch(nil, transactions)},
	}
}

func TestRoundsExecuteWhileTheirProposalsAreSaved(t *testing.T) {
	h := startHarness(t)
	for index, transaction := range h.signTransactions(2) {
		action := newAction(round.StateID(index+1), []*protocol.Transaction{transaction})
		action.Persist = true
		h.Execute(action)
		result := <-h.results
		require.True(t, result.IsSaving)
		require.Equal(t, transaction.ID[:], result.Outcomes[0].TransactionId)
	}
	require.Empty(t, h.savedRounds)
	h.saveErrors <- nil
	h.saveErrors <- errors.New("disk failure")
	h.Close()
	require.Len(t, h.savedRounds, 1, "only the durable proposal may get a vote")
}

func TestProposalIsSavedAgainAfterATransientFailure(t *testing.T) {
	h := startHarness(t)
	var attemptCount atomic.Int32
	h.config.SaveProposal = func(*pb.Proposal) error {
		if count := attemptCount.Add(1); count == 1 {
			return syscall.EMFILE
		}
		return <-h.saveErrors
	}
	action := newAction(1, nil)
	action.Persist = true
	h.Execute(action)
	require.True(t, (<-h.results).IsSaving)
	select {
	case h.saveErrors <- nil:
	case <-time.After(10 * time.Second):
		require.Fail(t, "SaveProposal had no second call, and the Machine does not execute the proposal again")
	}
	require.EqualValues(t, 1, <-h.savedRounds)
}

func TestOneInvalidSignatureFailsABatchOfAnySize(t *testing.T) {
	h := startHarness(t)
	for _, count := range []int{1, minBackgroundSignatures, 2*signatureChunkSize + 1} {
		transactions := h.signTransactions(count)
		transactions[count-1] = transactions[count-1].WithSignature(protocol.GeneratePrivateKey())
		h.Execute(newAction(1, transactions))
		result := <-h.results
		require.ErrorContains(t, result.InvalidBatch, transactions[count-1].ID.String())
		require.Nil(t, result.Data)
		require.Zero(t, h.GetState(1))
	}
}

func TestReplayOutlivesTheReleaseOfItsParent(t *testing.T) {
	h := startHarness(t)
	h.Execute(newAction(1, h.signTransactions(3)))
	executed := <-h.results
	h.Replay(round.Replay{Job: round.Job{State: 2}, Data: executed.Data})
	h.ReleaseState(round.InitialState)
	require.Len(t, (<-h.results).Outcomes, 3)
	require.Equal(t, h.GetState(1).Version.Root(), h.GetState(2).Version.Root())
}

func TestOnlyALargeOwnProposalReportsItsOutcomesAheadOfItsResult(t *testing.T) {
	for _, count := range []int{round.MinEarlyOutcomes - 1, round.MinEarlyOutcomes} {
		for _, isOwn := range []bool{false, true} {
			h := startHarness(t)
			transactions := h.signTransactions(count)
			action := newAction(1, transactions)
			if isOwn {
				action.Transactions = transactions
			}
			h.Execute(action)
			result := <-h.results
			require.Len(t, result.Outcomes, count)
			if !isOwn || count < round.MinEarlyOutcomes {
				require.Empty(t, h.outcomes)
				continue
			}
			require.Len(t, h.outcomes, 1)
			require.Equal(t, round.Outcomes{State: 1, Outcomes: result.Outcomes}, <-h.outcomes)
		}
	}
}

func TestProposalWithUnprovedDeliveriesGetsNoVote(t *testing.T) {
	h := startHarness(t)
	h.config.VerifyDeliveries = func(context.Context, *pb.Proposal) error { return errors.New("unknown validator set") }
	action := newAction(1, nil)
	action.Proposal.Batch = protocol.EncodeBatchDelivery(&pb.Delivery{Source: "peer"})
	action.Persist = true
	h.Execute(action)
	require.Equal(t, round.Result{State: 1}, <-h.results, "the failure proves nothing against the proposer")

	// Only an audit needs the proofs of a finalized round.
	action.Persist = false
	h.Execute(action)
	require.NotNil(t, (<-h.results).Data)
}

func TestAuditAcceptsNoRoundWithUnprovedDeliveries(t *testing.T) {
	h := startHarness(t)
	h.config.Audit = true
	action := newAction(1, nil)
	action.Proposal.Batch, action.Persist = protocol.EncodeBatchDelivery(&pb.Delivery{Source: "peer"}), false
	for _, failure := range []error{errors.New("forged rows"), nil} {
		h.config.VerifyDeliveries = func(context.Context, *pb.Proposal) error { return failure }
		h.Execute(action)
		require.Equal(t, failure == nil, (<-h.results).Data != nil)
	}
}
