package compute

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

// descriptorTimeout bounds the time for which a missing descriptor delays the feed.
const descriptorTimeout = 2 * time.Second

// followLedger keeps one replica for each runtime that the registry lets the node host, and passes
// every verified block to them. It calls observeStatus whenever the replicas match a proved state.
func (n *node) followLedger(ctx context.Context, observeStatus func(*pb.NodeStatus)) error {
	for ctx.Err() == nil {
		runtimes := n.listHostedRuntimes()
		if err := n.reconcileReplicas(runtimes); err != nil {
			return err
		}
		feedCtx, endFeed := context.WithCancel(ctx)
		// Follow fails only with the error of its context.
		_ = n.ledger.Follow(feedCtx, runtimes, func(update ledgerclient.Update) {
			n.handleUpdate(feedCtx, update)
			// A new feed starts with the state, which a new replica or syncer needs.
			if !slices.Equal(runtimes, n.listHostedRuntimes()) || slices.ContainsFunc(runtimes, n.isSwitchDue) {
				endFeed()
			} else if update.State != nil {
				observeStatus(update.State.Status)
			}
		})
		endFeed()
	}
	return ctx.Err()
}

func (n *node) listHostedRuntimes() []string {
	registry := n.ledger.GetRegistry()
	self := registry.Nodes[n.name]
	offered := slices.Sorted(slices.Values(self.GetRegistration().GetRuntimes()))
	return slices.DeleteFunc(offered, func(runtime string) bool { return !registry.IsHost(self, runtime) })
}

func (n *node) handleUpdate(ctx context.Context, update ledgerclient.Update) {
	n.clock.observeBlockTime(verify.GetBlockTime(update.Block))
	if update.State != nil {
		n.epoch.Store(update.State.Summary.GetEpoch())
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
	for _, syncing := range n.listSyncers() {
		syncing.handleUpdate(update)
	}
}

func (r *replica) handleUpdate(ctx context.Context, update ledgerclient.Update) {
	view, err := r.buildView(ctx, update)
	if err != nil {
		r.logger.Warn("ledger state skipped", "height", update.Block.Header.Height, "error", err)
	}
	r.recordEvent(func(now time.Time) {
		if view != nil {
			if r.tip.round == 0 && view.Tip.GetInput().GetRound() > maxInitialReplayRounds && !r.node.directory.Config.Compute.Audit {
				r.needsSync.Store(true)
			}
			view.Hosts = r.peers.updateHosts(view.Committees)
			r.machine.HandleLedger(now, *view)
			if view.Tip.GetInput().GetRound() <= r.tip.round {
				r.tip.freshness.Store(update.State.Runtimes[r.runtime].TipProof)
			}
		}
		for _, round := range update.Rounds {
			if round.Header.Input.Runtime == r.runtime {
				r.machine.HandleFinalized(now, round.Header, round.Proof)
			}
		}
	})
}

// buildView returns the view without its hosts, or nil if the update proves no state.
func (r *replica) buildView(ctx context.Context, update ledgerclient.Update) (*round.LedgerView, error) {
	if update.State == nil {
		return nil, nil
	}
	state := update.State.Runtimes[r.runtime]
	ctx, cancel := context.WithTimeout(ctx, descriptorTimeout)
	defer cancel()
	descriptor, err := r.engines.prepareCommittees(ctx, state.Committees)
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
