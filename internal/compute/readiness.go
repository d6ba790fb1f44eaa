package compute

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	readinessInterval = 200 * time.Millisecond
	meanRenewalDelay  = 10 * time.Second
	// recompilationTimeout is how long a restarted node still claims the modules that it had compiled.
	recompilationTimeout = time.Minute
	// maxReadyLagRounds is how far a node may trail the finalized round and still ask for a seat.
	maxReadyLagRounds = 16 * protocol.MaxPipelineDepth
)

// stall is a period in which a replica has not applied the finalized round after appliedRound.
type stall struct {
	appliedRound uint64
	startTime    time.Time
}

// isStalled reports whether the replica has been stuck for so long that clients refuse its state as stale.
func (r *replica) isStalled(appliedRound uint64) bool {
	latest := r.stall.Load()
	return latest != nil && latest.appliedRound == appliedRound && time.Since(latest.startTime) >= protocol.DefaultMaxStaleness
}

func (r *replica) isBeingReplaced() bool { return r.syncer.Load() != nil || r.needsReopening() }

// isFollowing reports whether the replica has a state that keeps up with the finalized rounds. Both the
// request for a seat and isReady require it.
func (r *replica) isFollowing() bool {
	status := r.getStatus()
	return (status.Synced || status.AppliedRound > 0) && status.FinalizedRound <= status.AppliedRound+maxReadyLagRounds &&
		!r.isHalted.Load() && !r.isBeingReplaced() && !r.isStalled(status.AppliedRound)
}

// isReady is the value of maren_ready, from which /readyz and the alerts follow.
func (r *replica) isReady() bool {
	return r.isFollowing() && r.canAnswerReads() && r.node.clock.hasRecentBlock() && !r.backfill.isPending() &&
		!r.node.address.IsUnreachable() && r.hasNeededCode()
}

// hasNeededCode holds for a retired runtime unless a peer may still deliver its module.
func (r *replica) hasNeededCode() bool {
	r.mutex.Lock()
	isRetired := r.ledgerTip.isLast
	r.mutex.Unlock()
	return r.engines.IsReady() || isRetired && !r.engines.AwaitsCodeInForce()
}

// canAnswerReads also holds for a retired runtime whose refusals are final: one without rounds, or whose
// last round is unproved.
func (r *replica) canAnswerReads() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ledgerTip.isLast {
		return r.snapshots.isServing() || r.ledgerTip.getRound() == 0
	}
	return r.snapshots.isServing() && !isPlaceholderProof(r.tip.proof)
}

// announceReadiness publishes the startup nonce, and then keeps the node's statement current.
//
// A restart alone must not withdraw readiness. An overdue election is sealed in the first blocks
// after an outage, and would prefer the nodes that are still down to those that have returned.
func (n *node) announceReadiness(ctx context.Context, previous *pb.NodeStatement) {
	var status *pb.NodeStatus
	recompiling, startTime := previous.GetCompiledWasmHashes(), time.Now()
	for ticks := time.Tick(readinessInterval); ctx.Err() == nil; {
		if status != nil && time.Since(startTime) > recompilationTimeout {
			recompiling = nil
		}
		ready, observedHeight := n.readReadiness()
		compiled := n.listCompiledModules(recompiling)
		isProbed, shouldWait := n.checkProbes(status.GetStatement(), observedHeight)
		if status == nil || !shouldWait && (isProbed || n.restartDelayMeasurement(status.Statement.Sequence) ||
			!slices.Equal(ready, status.Statement.ReadyRuntimes) || !slices.EqualFunc(compiled, status.Statement.CompiledWasmHashes, bytes.Equal) ||
			!proto.Equal(status.Statement.Versions, n.versions.Load()) || shouldRenewStatement(status.Epoch, n.epoch.Load())) {
			ready = n.repairModules(ready)
			var err error
			if status, err = n.ledger.Announce(ctx, n.startupNonce, observedHeight, ready, compiled...); err != nil && ctx.Err() == nil {
				n.logger.Warn("statement not published", "error", err)
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// shouldRenewStatement adds a random delay, without which all nodes would renew in an epoch's first
// blocks. The statement's last epoch ends the delay.
func shouldRenewStatement(statementEpoch, epoch uint64) bool {
	return epoch >= statementEpoch+protocol.ReadinessEpochs-1 ||
		epoch >= statementEpoch+protocol.ReadinessEpochs/2 && rand.N(meanRenewalDelay) < readinessInterval
}

// repairModules precedes every statement, because governance counts its runtimes as copies of their modules too.
// It returns ready without the runtimes whose code in force stays damaged.
func (n *node) repairModules(ready []string) []string {
	for runtime, hosted := range n.listReplicas() {
		hosted.logFailure("module not repaired", hosted.engines.RepairCode())
		if hosted.engines.AwaitsCodeInForce() {
			ready = slices.DeleteFunc(ready, func(name string) bool { return name == runtime })
		}
	}
	return ready
}

// listReadyRuntimes requires the code in force on disk, because governance counts a listed runtime as a copy that
// allows the removal of other hosts. It does not require its compilation, which every restart repeats.
func (n *node) listReadyRuntimes() []string {
	var ready []string
	for runtime, hosted := range n.listReplicas() {
		if hosted.isFollowing() && !hosted.lacksProbedRound() && !hosted.engines.AwaitsCodeInForce() && !n.address.ShouldWithdraw(runtime) {
			ready = append(ready, runtime)
		}
	}
	slices.Sort(ready)
	return ready
}

func (n *node) listCompiledModules(recompiling [][]byte) [][]byte {
	hashes := slices.Clone(recompiling)
	for _, hosted := range n.listReplicas() {
		hashes = append(hashes, hosted.engines.ListCompiled(n.protocolVersion.Load())...)
	}
	slices.SortFunc(hashes, bytes.Compare)
	hashes = slices.CompactFunc(hashes, bytes.Equal)
	return hashes[:min(len(hashes), protocol.MaxCompiledModules)]
}
