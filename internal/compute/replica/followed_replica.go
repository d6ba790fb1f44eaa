package replica

import (
	"context"
	"time"

	"github.com/maren-ledger/maren/internal/compute/engines"
	"github.com/maren-ledger/maren/internal/compute/follower"
	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/state"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// followedReplica implements follower.Replica.
type followedReplica struct{ *Replica }

func (r followedReplica) GetProgress() (progress follower.Progress) {
	r.driver.Inspect(func() {
		status := r.machine.Status()
		progress = follower.Progress{
			AppliedRound: r.tip.Round, FinalizedRound: status.FinalizedRound, LedgerTip: r.ledgerTip,
			IsSynced: status.Synced, IsHalted: r.isHalted.Load(), IsReplaced: r.isReplaced.Load(),
		}
	})
	return progress
}

func (r followedReplica) AcquireTip() (tip *state.Snapshot) {
	r.driver.Inspect(func() { tip = r.tip.Retain() })
	return tip
}

func (r followedReplica) HandleOwnMessage(message *pb.PeerMessage) {
	r.HandlePeerMessage(r.env.Name, message)
}

func (r followedReplica) ExecuteProposal(parent state.RoundState, proposal *pb.Proposal) (state.RoundState, error) {
	output, err := r.pipeline.ExecuteProposal(parent, round.Execute{Proposal: proposal})
	return state.RoundState{Header: output.Data.GetHeader(), Version: output.Version}, err
}

// HandleSyncChange also lets the replica serve again after a cancelled sync.
func (r followedReplica) HandleSyncChange() {
	r.driver.RecordEvent(func(time.Time) {
		if r.follower.IsReplacingState() && r.snapshots.IsServing() {
			r.stopServing(pb.RefusalCode_REFUSAL_CODE_SYNCING, "has fallen behind its peers")
		}
	})
}

func (r followedReplica) HaltRuntime(err error) {
	r.driver.RecordEvent(func(time.Time) { r.haltRuntime(err) })
}

func (r followedReplica) RequestRound(transaction *protocol.Transaction) (err error) {
	r.driver.RecordEvent(func(now time.Time) {
		if r.machine.Status().PoolTransactions == 0 {
			err = r.machine.AddTransaction(now, round.Admission{Transaction: transaction, FromClient: true})
		}
	})
	return err
}

func (r followedReplica) HandleDelivery(ctx context.Context, delivery follower.Delivery) {
	view, err := r.buildView(ctx, delivery)
	if err != nil {
		r.logger.Warn("ledger state skipped", "height", delivery.StateBlock.Header.Height, "error", err)
	}
	hasView := view != nil && r.acceptView(view, delivery.State.Runtimes[r.runtime].TipProof)
	if hasView {
		r.updateRetention(view)
		r.updateHosts(view)
	}
	r.driver.RecordEvent(func(now time.Time) {
		r.machine.SetRoundInterval(r.env.GetRoundInterval())
		if delivery.Schedule != nil {
			r.machine.HandleSchedule(now, *delivery.Schedule)
		}
		if hasView {
			r.handleView(now, *view, delivery.State.Runtimes[r.runtime].TipProof)
		}
		for _, round := range delivery.Rounds {
			r.handleFinalized(now, round.Header, round.Proof)
		}
	})
	if hasView {
		r.follower.ReplaceAgingTip(view.BlockTime)
	}
	if delivery.State != nil {
		r.env.RequestReadinessCheck()
	}
}

// acceptView reports whether a view is newer than all earlier ones. It stops the replica at one of another chain.
func (r *Replica) acceptView(view *round.LedgerView, proof *pb.TipProof) (isAccepted bool) {
	r.driver.Inspect(func() {
		if err := checkLedgerTip(r.env.Chain, r.tip, proof.Block.Header, view.Tip); err != nil {
			r.stopAtFork(err)
		} else if view.Height >= r.minViewHeight.Load() {
			r.minViewHeight.Store(view.Height + 1)
			isAccepted = true
		}
	})
	return isAccepted
}

// updateHosts completes a view. It opens and closes streams, so it runs outside the lock.
func (r *Replica) updateHosts(view *round.LedgerView) {
	view.Hosts = r.peers.UpdateHosts(view.Committees)
	view.Operators = r.peers.GetOperators()
	view.Regions = r.peers.GetRegions()
}

// handleView passes an accepted view to the Machine. It requires the lock.
func (r *Replica) handleView(now time.Time, view round.LedgerView, proof *pb.TipProof) {
	r.ledgerTip = follower.LedgerTip{Header: view.Tip, Block: proof.Block, IsLast: view.Committees.GetRetiredHeight() != 0}
	r.observeProbe(now, view.Height, view.Committees.GetProbe())
	r.observeSuccessor()
	if err := engines.CheckVersions(engines.OwnVersions, view.Committees.GetCurrent()); err != nil {
		r.haltRuntime(err)
		return
	}
	if r.needsFirstCheckpoint() {
		return
	}
	if r.ledgerTip.IsLast {
		view.Committees = buildRetiredCommittees(view.Committees)
	}
	r.machine.HandleLedger(now, view)
	if r.ledgerTip.GetRound() <= r.tip.Round {
		r.tip.Freshness.Store(proof)
	}
}

// handleFinalized passes a verified round to the Machine. It requires the lock.
func (r *Replica) handleFinalized(now time.Time, header *pb.RoundHeader, proof *pb.RoundProof) {
	if err := checkFinalizedHeader(r.env.Chain, r.tip, header); err != nil {
		r.stopAtFork(err)
	} else if !r.needsFirstCheckpoint() && !r.isHalted.Load() {
		r.machine.HandleFinalized(now, header, proof)
	}
}

// needsFirstCheckpoint requires the lock.
func (r *Replica) needsFirstCheckpoint() bool {
	return r.follower.NeedsFirstCheckpoint(r.tip.Round, r.ledgerTip)
}

// buildView returns the view without its hosts, or nil if the delivery proves no state.
func (r *Replica) buildView(ctx context.Context, delivery follower.Delivery) (*round.LedgerView, error) {
	if delivery.State == nil {
		return nil, nil
	}
	rows := delivery.State.Runtimes[r.runtime]
	ctx, cancel := context.WithTimeout(ctx, descriptorTimeout)
	defer cancel()
	r.api.UpdateReadPolicy(ctx, rows.Committees)
	descriptor, err := r.engines.PrepareCommittees(ctx, rows.Committees, r.findSealedDescriptor(delivery.State.Summary), rows.Tip.GetHeader() != nil)
	if err != nil {
		return nil, err
	}
	return &round.LedgerView{
		Height:       delivery.StateBlock.Header.Height,
		BlockTime:    verify.GetBlockTime(delivery.StateBlock),
		Committees:   rows.Committees,
		EpochEndTime: protocol.GetEpochEndTime(delivery.State.Summary),
		Descriptor:   descriptor,
		Tip:          rows.Tip.GetHeader(),
		Nonce:        delivery.State.Status.GetStatement().GetNonce(),
	}, nil
}
