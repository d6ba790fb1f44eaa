package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// laggingVoter holds the proposal that follows the job of state 1, and reports the size of each decoded batch.
type laggingVoter struct {
	harness
	successor     *pb.Proposal
	decodedCounts chan int
}

func (v laggingVoter) FindSuccessor(state round.StateID) *pb.Proposal {
	if state != 1 {
		return nil
	}
	return v.successor
}

func (v laggingVoter) SelectUnverified(all []*protocol.Transaction) []*protocol.Transaction {
	v.decodedCounts <- len(all)
	return all
}

// startSpeculating executes round 1 with all transactions but the last. It returns once round 2, which has the last
// two, has been decoded without an action.
func startSpeculating(t *testing.T, editLast func(*protocol.Transaction) *protocol.Transaction) (_ laggingVoter, second round.Execute) {
	const count = round.MinEarlyOutcomes
	v := laggingVoter{harness: startHarness(t), decodedCounts: make(chan int, 8)}
	transactions := v.signTransactions(count + 1)
	second = newAction(2, []*protocol.Transaction{transactions[count-1], editLast(transactions[count])})
	v.successor = second.Proposal
	v.config.Machine = v
	v.Execute(newAction(1, transactions[:count]))
	require.Len(t, (<-v.results).Outcomes, count)
	require.Equal(t, count, <-v.decodedCounts)
	require.Equal(t, 2, <-v.decodedCounts)
	return v, second
}

func keepTransaction(transaction *protocol.Transaction) *protocol.Transaction { return transaction }

func TestSpeculatedRoundExecutesOnceAndSeesItsParentsWrites(t *testing.T) {
	v, second := startSpeculating(t, keepTransaction)
	v.Execute(second)
	speculated := <-v.results
	require.Len(t, speculated.Outcomes, 1, "round 1 has executed the other transaction")
	require.Empty(t, v.decodedCounts)
	second.State = 3
	v.Execute(second)
	repeated := <-v.results
	require.EqualExportedValues(t, repeated.Data, speculated.Data)
	require.Positive(t, speculated.SpeculationTime)
	require.Zero(t, repeated.SpeculationTime)
	require.Len(t, v.decodedCounts, 1)
}

func TestSpeculationServesNoOtherParentOrProposal(t *testing.T) {
	v, second := startSpeculating(t, keepTransaction)
	second.Parent = round.InitialState
	v.Execute(second)
	require.Len(t, (<-v.results).Outcomes, 2)

	v, _ = startSpeculating(t, keepTransaction)
	v.Execute(newAction(2, nil))
	require.Zero(t, (<-v.results).Data.Header.Output.OutcomeCount)
}

func TestInvalidSignatureFailsASpeculatedRound(t *testing.T) {
	v, second := startSpeculating(t, func(last *protocol.Transaction) *protocol.Transaction {
		return last.WithSignature(protocol.GeneratePrivateKey())
	})
	v.Execute(second)
	require.ErrorContains(t, (<-v.results).InvalidBatch, "is not signed by")
}

func TestReleasingAStateFreesItsSpeculation(t *testing.T) {
	v, _ := startSpeculating(t, keepTransaction)
	require.NotNil(t, v.speculation.Load())
	v.ReleaseState(1)
	require.Nil(t, v.speculation.Load())
}
