package replica

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/driver"
	"github.com/maren-ledger/maren/internal/compute/round"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// pipelineMachine implements pipeline.Machine.
type pipelineMachine struct {
	driver          *driver.Driver
	machine         *machine
	recordRoundSize func(*pb.RoundData)
	stages          *stageTracker
}

func (m pipelineMachine) HandleSealedBatch(sealed round.SealedBatch) {
	m.driver.RecordEvent(func(now time.Time) { m.machine.HandleSealedBatch(now, sealed) })
}

func (m pipelineMachine) HandleOutcomes(executed round.Outcomes) {
	m.driver.RecordEvent(func(now time.Time) { m.machine.HandleOutcomes(now, executed) })
}

func (m pipelineMachine) HandleResult(result round.Result) {
	m.recordRoundSize(result.Data)
	m.driver.RecordEvent(func(now time.Time) {
		m.stages.observeResult(result.State)
		m.machine.HandleResult(now, result)
	})
}

func (m pipelineMachine) HandleSaved(input *pb.RoundInput) {
	m.driver.RecordEvent(func(now time.Time) { m.machine.HandleSaved(now, input) })
}

func (m pipelineMachine) SelectUnverified(transactions []*protocol.Transaction) []*protocol.Transaction {
	if m.driver.GetStatus().PoolTransactions > 0 {
		m.driver.Inspect(func() { transactions = m.machine.SelectUnverified(transactions) })
	}
	return transactions
}

func (m pipelineMachine) FindSuccessor(state round.StateID) (proposal *pb.Proposal) {
	m.driver.Inspect(func() { proposal = m.machine.FindSuccessor(state) })
	return proposal
}
