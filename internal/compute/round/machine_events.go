package round

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// HandleLedger records a proved ledger state. A view older than the last one is ignored.
func (m *Machine) HandleLedger(now time.Time, view LedgerView) {
	if view.Height < m.handover.getNewestView().Height {
		return
	}
	m.now = now
	if !m.handover.shouldWithholdView(view) {
		m.adoptView(view)
		return
	}
	m.handover.withholdView(view)
	for _, held := range m.deferred {
		m.handover.recordNextEpochSender(held.sender)
	}
}

// adoptView makes a view the one by which the node acts.
func (m *Machine) adoptView(view LedgerView) {
	m.window.exemptConvictedVotes()
	isNewEpoch := view.Committees.GetCurrent().GetEpoch() != m.membership.committee.GetEpoch()
	if isNewEpoch {
		m.changeEpoch(view)
	}
	m.membership.setView(view)
	m.window.recordTip(view)
	// Before engine version 3, a seat may run a release that judges the proposer by every alert.
	m.pool.SetAlertPacing(m.membership.getEngineVersion() >= 3)
	if isNewEpoch {
		m.window.dropEndedEpochs()
		m.replayDeferredMessages()
	}
}

// changeEpoch resets all state that belongs to one committee, before the node adopts the first view of another.
func (m *Machine) changeEpoch(view LedgerView) {
	start := m.handover.endEpoch(view, m.heartbeats.isSending())
	m.membership.startEpoch()
	*m.pace = liveness.PaceMonitor{}
	m.peers.startEpoch()
	m.complaints.startEpoch()
	m.leadership.startEpoch(start)
	m.misconduct.startEpoch()
	m.quorums.startEpoch()
	m.proposer.startEpoch(start)
	if start.needsAlert {
		m.alerter.markUrgent()
	}
}

// HandleSchedule records a validator's prediction of the next blocks.
func (m *Machine) HandleSchedule(now time.Time, schedule BlockSchedule) {
	m.now = now
	m.proposer.setSchedule(schedule)
}

// SetRoundInterval sets the time between small rounds that the node asks for with its votes. It is 0 at first.
// Any other value also lets the node's own small batches wait for late quorums and blocks.
func (m *Machine) SetRoundInterval(interval time.Duration) { m.local.setRoundInterval(interval) }

// SetCPUUsage takes the recent usage of the node's process. Until the first call, the node counts as idle.
func (m *Machine) SetCPUUsage(usage liveness.CPUUsage) { m.local.setCPUUsage(usage) }

// HandleFinalized records that validators finalized header, as proof shows. Rounds may arrive in
// any order and more than once.
func (m *Machine) HandleFinalized(now time.Time, header *pb.RoundHeader, proof *pb.RoundProof) {
	m.now = now
	height := proof.GetBlock().GetHeader().GetHeight()
	m.blocks.observeBlock(now, height)
	if round := m.window.recordFinalized(header, proof); round != nil {
		m.proposer.observeFinalizedRound(round.finalized, height)
		m.local.recordFinalizationTime(round)
		m.misconduct.checkLosingResults(round)
	}
}

// HandleSealedBatch ends the outstanding SealBatch action.
func (m *Machine) HandleSealedBatch(now time.Time, sealed SealedBatch) {
	m.now = now
	m.proposer.sealDraft(sealed)
}

// HandleOutcomes takes the outcomes of a running Execute action ahead of its Result, so that the next batch is
// selected and sealed while the job computes the state root. The call is optional.
func (m *Machine) HandleOutcomes(now time.Time, executed Outcomes) {
	m.now = now
	m.proposer.settleOutcomes(executed)
}

// FindSuccessor returns the proposal that is expected to execute on the state of a running job, or nil. It changes nothing.
func (m *Machine) FindSuccessor(state StateID) *pb.Proposal { return m.executor.findSuccessor(state) }

// HandleResult ends the job of an Execute or Replay action.
func (m *Machine) HandleResult(now time.Time, ended Result) {
	m.now = now
	job := m.executor.endJob(ended)
	if job.candidate == nil {
		m.executor.adoptState(job, m.executor.endReplays(job, ended.Data != nil), ended)
		return
	}
	m.proposer.limitBatchesAfter(job, ended)
	executed := m.executor.endExecution(job, ended)
	if executed != nil {
		m.proposer.settleOwnBatch(executed)
		m.misconduct.markConflictingVoters(m.window.rounds[executed.getRound()])
		if ended.IsSaving {
			m.local.recordUnsaved(executed.getRound())
		} else if job.persisted {
			m.voter.voteIfTimely(executed)
		}
	}
	m.executor.adoptState(job, executed, ended)
}

// HandleSaved records that a proposal is durable, after a Result for which IsSaving was set.
func (m *Machine) HandleSaved(now time.Time, input *pb.RoundInput) {
	m.now = now
	m.complaints.recordSave(m.local.recordSaved(input.Round))
	m.voter.voteAfterSave(input)
}

// HandleDemand records that a read needs the state of a round above the applied one.
func (m *Machine) HandleDemand(now time.Time) {
	m.now = now
	m.laziness.recordReadDemand()
}

// BeginShutdown stops voting and proposing for good and tells the other hosts, which then replace the node
// without waiting for a timeout. The caller keeps the Machine running while Status().Resigning holds.
func (m *Machine) BeginShutdown() {
	m.local.beginDeparture()
}
