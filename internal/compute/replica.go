package compute

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxCoalescedEvents bounds the events that share one Advance while more keep arriving.
const maxCoalescedEvents = 16

// replica is the node's copy of one runtime.
type replica struct {
	node    *node
	runtime string
	logger  *slog.Logger
	metrics *replicaMetrics
	storage *storage
	engines *engineLoader
	peers   *peerSet

	heartbeats *heartbeatSender

	snapshots      snapshotSet
	provableRounds *lru.Cache[uint64, *provableRound]
	accounts       *accountBudgets
	// readPolicy is nil before the first ledger state.
	readPolicy atomic.Pointer[readPolicy]
	collector  *attestation.Collector
	seat       *attestation.Seat
	// recentRoundBytes follows the size of the latest rounds' data: at once upward, and slowly downward.
	recentRoundBytes atomic.Int64
	// admissionSlots keeps a burst of submissions from taking the cores that its execution needs, and
	// from queueing for the mutex ahead of votes.
	admissionSlots chan struct{}
	// proposer holds the routing hint of answers, a string.
	proposer atomic.Value
	// syncer is set during a checkpoint sync, and syncedRound once it has completed the next state.
	syncer      atomic.Pointer[syncer]
	syncedRound atomic.Uint64
	backfill    backfillStatus
	isHalted    atomic.Bool
	// stall is the latest time at which the replica stopped applying finalized rounds, or nil.
	stall atomic.Pointer[stall]
	probe atomic.Pointer[observedProbe]
	// observedHeight is the height of the latest view. It is stored after probe.
	observedHeight atomic.Uint64

	// ctx ends at close, which waits for tasks. Only the holder of mutex starts a task.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	waitingEventCount atomic.Int32
	// mutex guards the remaining fields.
	mutex               sync.Mutex
	coalescedEventCount int
	machine             *machine
	timer               *time.Timer
	states              map[round.StateID]heldState
	// cancelJobs holds the function that ends each running job.
	cancelJobs map[round.StateID]context.CancelFunc
	// tip is the newest finalized state, and tipID its key in states.
	tip     *snapshot
	tipID   round.StateID
	waiters waiterTable
	stages  stageTracker
	// ledgerTip is from the latest view. A view below minViewHeight is older than that one or than the
	// stored state, so it could give a verified tip on another chain.
	ledgerTip     ledgerTip
	minViewHeight uint64
}

// heldState is the state after a round, which may be unfinalized. The header is nil before round 1.
type heldState struct {
	header  *pb.RoundHeader
	version *store.Version
}

func openReplica(n *node, runtime string) (*replica, error) {
	r := &replica{
		node: n, runtime: runtime, logger: n.logger.With("runtime", runtime),
		provableRounds: newCache[uint64, *provableRound](protocol.MaxPipelineDepth),
		accounts:       newAccountBudgets(),
		waiters:        waiterTable{},
		cancelJobs:     map[round.StateID]context.CancelFunc{},
		heartbeats:     newHeartbeatSender(),
		admissionSlots: make(chan struct{}, countAdmissionSlots()),
	}
	var err error
	if r.storage, r.tip, err = openStorage(n, runtime, r.logger); err != nil {
		return nil, err
	}
	r.states = map[round.StateID]heldState{round.InitialState: r.tip.heldState}
	r.minViewHeight = r.tip.proof.GetBlock().GetHeader().GetHeight()
	tuning := round.DefaultTuning()
	tuning.BatchInterval = n.directory.Config.Compute.BatchInterval.Duration
	var entropySeed [32]byte
	rand.Read(entropySeed[:])
	r.machine = n.newMachine(round.Config{
		Chain: n.chain, Runtime: runtime, Node: n.name, Key: n.directory.Keys.Node, EntropySeed: entropySeed,
		Applied: r.tip.header, StartupNonce: n.startupNonce, Tuning: tuning, Audit: n.directory.Config.Compute.Audit,
		Observe: r.observeMark,
	})
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.engines, r.peers = newEngineLoader(r), newPeerSet(n, runtime)
	r.prepareAttestation()
	r.stopServing(pb.RefusalCode_REFUSAL_CODE_SYNCING, "has not reached its verified tip")
	r.timer = time.AfterFunc(time.Hour, func() { r.recordEvent(func(time.Time) {}) })
	r.metrics = registerMetrics(r)
	r.stages.records = r.metrics.timeline
	r.tasks.Go(func() { r.heartbeats.sendUntilDone(r.ctx, r.peers.sendHeartbeat) })
	r.tasks.Go(r.watchLag)
	r.tasks.Go(r.fillGaps)
	return r, nil
}

func (r *replica) close() error {
	r.mutex.Lock()
	r.cancel()
	r.timer.Stop()
	r.stopServing(pb.RefusalCode_REFUSAL_CODE_UNKNOWN_RUNTIME, "is closed")
	r.mutex.Unlock()

	r.tasks.Wait()
	r.metrics.unregister()
	r.engines.Close()
	r.peers.close()
	return r.storage.close()
}

// recordEvent runs record under the lock, and then advances the Machine unless the next event,
// which is already waiting, will. It reports false and does nothing if the replica is closed.
func (r *replica) recordEvent(record func(now time.Time)) (recorded bool) {
	r.waitingEventCount.Add(1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	now := time.Now()
	record(now)
	if r.ctx.Err() != nil {
		return true
	}
	r.coalescedEventCount++
	if r.waitingEventCount.Add(-1) == 0 || r.coalescedEventCount == maxCoalescedEvents {
		r.coalescedEventCount = 0
		r.advanceMachine(now)
	}
	return true
}

func (r *replica) advanceMachine(now time.Time) {
	actions, deadline := r.machine.Advance(now)
	r.timer.Reset(time.Until(deadline))
	status := r.machine.Status()
	r.proposer.Store(status.Proposer)
	for _, action := range actions {
		r.stages.observeAction(action)
		r.performAction(action)
	}
	r.applyRetirement()
	// Serving starts only after all of the actions, since earlier ones finalize rounds below the
	// verified tip.
	if status.Serving && !r.snapshots.isServing() && !r.isHalted.Load() && !r.isBeingReplaced() {
		r.snapshots.publishTip(r.tip)
		r.logger.Info("serving", "round", r.tip.round)
	} else if !status.Serving && r.snapshots.isServing() {
		r.stopServingAsFormerHost()
	}
}

// stopServingAsFormerHost requires the lock.
func (r *replica) stopServingAsFormerHost() {
	if protocol.IsConvicted(r.peers.getCommittees(), r.node.getOperator(r.node.name)) {
		r.logger.Error("convicted", "round", r.tip.round)
		r.stopServing(pb.RefusalCode_REFUSAL_CODE_HALTED, "is convicted")
		return
	}
	r.logger.Warn("no longer a host", "round", r.tip.round)
	r.stopServing(pb.RefusalCode_REFUSAL_CODE_HALTED, "is no longer a host")
}

func (r *replica) performAction(action round.Action) {
	switch action := action.(type) {
	case round.Execute:
		r.startJob(action.Job, func(ctx context.Context, parent heldState) (*store.Version, *pb.RoundData, error) {
			return r.executeProposal(ctx, parent, action)
		})
	case round.Cancel:
		r.cancelJobs[action.State]()
	case round.Replay:
		r.startJob(action.Job, func(_ context.Context, parent heldState) (*store.Version, *pb.RoundData, error) {
			defer r.metrics.startStageTimer("replay")()
			version, err := replayRound(parent.version, action.Data)
			return version, action.Data, err
		})
	case round.Finalize:
		r.finalizeRound(action)
	case round.Discard:
		r.releaseState(action.State)
	case round.Send:
		r.peers.send(action.To, action.Message)
	case round.ScheduleHeartbeats:
		r.heartbeats.setSchedule(action.To)
	case round.Submit:
		r.node.ledger.Submit(action.Transaction, action.Retry)
	case round.FetchProofs:
		r.tasks.Go(func() { r.fetchProofs(action) })
	case round.ServeRounds:
		r.tasks.Go(func() { r.serveRounds(action) })
	case round.Halt:
		r.haltRuntime(action.Err)
	}
}

func (r *replica) haltRuntime(err error) {
	if wasHalted := r.isHalted.Swap(true); wasHalted {
		return
	}
	r.logger.Error("runtime halted", "error", err)
	r.metrics.halted.Set(1)
	r.heartbeats.setSchedule(nil)
	r.stopServing(pb.RefusalCode_REFUSAL_CODE_HALTED, "has halted")
}

func (r *replica) finalizeRound(action round.Finalize) {
	r.releaseState(r.tipID)
	r.tip, r.tipID = newSnapshot(r.states[action.State], action.Proof), action.State
	if r.snapshots.isServing() {
		r.snapshots.publishTip(r.tip)
	}
	if isPlaceholderProof(action.Proof) {
		r.backfill.placeholderRound.Store(r.tip.round)
	}
	r.answerWaiters(action)
	r.storage.queueRound(r.tip, action)
	r.metrics.transactions.Add(float64(len(action.Outcomes)))
}

func (r *replica) releaseState(id round.StateID) {
	r.states[id].version.Release()
	delete(r.states, id)
}

func (r *replica) getStatus() round.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.machine.Status()
}

// getTip returns no reference to the snapshot's version.
func (r *replica) getTip() *snapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.tip
}

// logFailure omits the errors that closing the replica causes, and reports damage to the storage. A
// failed read stops the node: it may be transient, so it does not justify setting the data aside.
func (r *replica) logFailure(message string, err error) {
	switch {
	case err == nil, errors.Is(err, context.Canceled), errors.Is(err, store.ErrClosed):
	case store.IsCorrupt(err):
		r.storage.reportStateDamage(err)
	case errors.Is(err, syscall.EIO):
		r.storage.handleFailure(err)
	default:
		r.logger.Warn(message, "error", err)
	}
}
