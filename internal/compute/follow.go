package compute

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	// descriptorTimeout bounds the time for which a missing descriptor delays the feed.
	descriptorTimeout = 2 * time.Second
	// feedTimeout is the silence after which the node starts a new feed. A feed omits the blocks below
	// its highest one, so only a new one shows a second chain.
	feedTimeout = protocol.DefaultMaxStaleness
)

// followLedger keeps one replica for each runtime that the registry lets the node host, and passes
// every verified block to them. It calls observeStatus whenever the replicas match a proved state.
func (n *node) followLedger(ctx context.Context, observeStatus func(*pb.NodeStatus)) error {
	for ctx.Err() == nil {
		runtimes := n.listHostedRuntimes()
		if err := n.reconcileReplicas(runtimes); err != nil {
			return err
		}
		n.followFeed(ctx, runtimes, observeStatus)
	}
	return ctx.Err()
}

// followFeed returns when the replicas need a change, since a new feed starts with the state, which a
// new replica needs.
func (n *node) followFeed(ctx context.Context, runtimes []string, observeStatus func(*pb.NodeStatus)) {
	ctx, endFeed := context.WithCancel(ctx)
	defer endFeed()
	silence := time.AfterFunc(feedTimeout, func() {
		endFeed()
		n.evidence.requestReport()
	})
	defer silence.Stop()
	// Follow fails only with the error of its context.
	_ = n.ledger.Follow(ctx, runtimes, func(update ledgerclient.Update) {
		silence.Reset(feedTimeout)
		isCurrent, err := n.observeBlock(update.Block)
		if err != nil {
			n.stop(err)
		}
		if !isCurrent {
			return
		}
		n.finishDelayMeasurement(update)
		n.handleUpdate(ctx, update)
		// A replica that has found a fork has ended ctx.
		if ctx.Err() == nil {
			n.queueBlock(update.Block)
		}
		if !slices.Equal(runtimes, n.listHostedRuntimes()) || slices.ContainsFunc(runtimes, n.isReconciliationDue) {
			endFeed()
		} else if update.State != nil {
			observeStatus(update.State.Status)
		}
	})
}

// observeBlock reports whether a block is at least as high as those of all earlier feeds.
func (n *node) observeBlock(block *pb.SignedBlock) (isCurrent bool, err error) {
	if err := checkBlockOrder(n.newestBlock, block.Header); err != nil {
		return false, err
	}
	if block.Header.Height > n.newestBlock.GetHeight() {
		n.newestBlock = block.Header
		n.clock.observeBlockTime(verify.GetBlockTime(block))
	}
	return block.Header.Height == n.newestBlock.Height, nil
}

func (n *node) listHostedRuntimes() []string {
	registry := n.ledger.GetRegistry()
	self := registry.Nodes[n.name]
	offered := slices.Sorted(slices.Values(self.GetRegistration().GetRuntimes()))
	return slices.DeleteFunc(offered, func(runtime string) bool { return !registry.IsHost(self, runtime) })
}

func (n *node) handleUpdate(ctx context.Context, update ledgerclient.Update) {
	if update.State != nil {
		n.epoch.Store(update.State.Summary.GetEpoch())
		n.protocolVersion.Store(update.State.Summary.GetProtocolVersion())
		n.versions.Store(protocol.GetSupportedVersions(update.State.Summary))
		if err := n.directory.SaveEntryPoints(n.ledger.GetRegistry()); err != nil {
			n.logger.Warn("entry points not saved", "error", err)
		}
	}
	// Waiting for one busy replica's lock after another could take longer than a block interval.
	var replicas sync.WaitGroup
	for runtime, hosted := range n.listReplicas() {
		isOwnRound := func(round ledgerclient.Round) bool { return round.Header.Input.Runtime == runtime }
		if update.State != nil || slices.ContainsFunc(update.Rounds, isOwnRound) {
			replicas.Go(func() { hosted.handleUpdate(ctx, update) })
		}
	}
	replicas.Wait()
}

// ledgerTip is a runtime's newest finalized header, or nil, in the state that block proves.
type ledgerTip struct {
	header *pb.RoundHeader
	block  *pb.SignedBlock
	// isLast is set once the runtime is retired.
	isLast bool
}

func (t ledgerTip) getRound() uint64 { return t.header.GetInput().GetRound() }

func (r *replica) handleUpdate(ctx context.Context, update ledgerclient.Update) {
	view, err := r.buildView(ctx, update)
	if err != nil {
		r.logger.Warn("ledger state skipped", "height", update.Block.Header.Height, "error", err)
	}
	r.recordEvent(func(now time.Time) {
		if view != nil {
			r.handleView(now, *view, update.State.Runtimes[r.runtime].TipProof)
		}
		for _, round := range update.Rounds {
			if round.Header.Input.Runtime == r.runtime {
				r.handleFinalized(now, round.Header, round.Proof)
			}
		}
	})
	if syncing := r.syncer.Load(); syncing != nil {
		syncing.headers.handleUpdate(update)
	}
}

// handleView requires the lock.
func (r *replica) handleView(now time.Time, view round.LedgerView, proof *pb.TipProof) {
	if err := checkLedgerTip(r.node.chain, r.tip, proof.Block.Header, view.Tip); err != nil {
		r.stopAtFork(err)
		return
	}
	if view.Height < r.minViewHeight {
		return
	}
	r.minViewHeight = view.Height + 1
	r.ledgerTip = ledgerTip{header: view.Tip, block: proof.Block, isLast: view.Committees.GetRetiredHeight() != 0}
	r.observeProbe(now, view.Height, view.Committees.GetProbe())
	view.Hosts = r.peers.updateHosts(view.Committees)
	view.Operators = r.peers.getOperators()
	if err := checkVersions(ownVersions, view.Committees.GetCurrent()); err != nil {
		r.haltRuntime(err)
		return
	}
	if r.needsFirstCheckpoint() {
		return
	}
	if r.ledgerTip.isLast {
		view.Committees = buildRetiredCommittees(view.Committees)
	}
	r.machine.HandleLedger(now, view)
	if r.ledgerTip.getRound() <= r.tip.round {
		r.tip.freshness.Store(proof)
	}
}

// handleFinalized passes a verified round to the Machine. It requires the lock.
func (r *replica) handleFinalized(now time.Time, header *pb.RoundHeader, proof *pb.RoundProof) {
	if err := checkFinalizedHeader(r.node.chain, r.tip, header); err != nil {
		r.stopAtFork(err)
	} else if !r.needsFirstCheckpoint() && !r.isHalted.Load() {
		r.machine.HandleFinalized(now, header, proof)
	}
}

// buildView returns the view without its hosts, or nil if the update proves no state.
func (r *replica) buildView(ctx context.Context, update ledgerclient.Update) (*round.LedgerView, error) {
	if update.State == nil {
		return nil, nil
	}
	state := update.State.Runtimes[r.runtime]
	ctx, cancel := context.WithTimeout(ctx, descriptorTimeout)
	defer cancel()
	r.updateReadPolicy(ctx, state.Committees)
	descriptor, err := r.engines.prepareCommittees(ctx, state.Committees, r.findSealedDescriptor(update.State.Summary), state.Tip.GetHeader() != nil)
	if err != nil {
		return nil, err
	}
	return &round.LedgerView{
		Height:     update.Block.Header.Height,
		BlockTime:  verify.GetBlockTime(update.Block),
		Committees: state.Committees,
		Descriptor: descriptor,
		Tip:        state.Tip.GetHeader(),
		Nonce:      update.State.Status.GetStatement().GetNonce(),
	}, nil
}
