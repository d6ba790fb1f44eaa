package api

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/timeline"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Replica is what a Runtime needs from the rest of the node. It is safe for concurrent use.
type Replica interface {
	// ReadPool calls read under the round machine's lock.
	ReadPool(read func(Pool))
	// UpdatePool likewise calls update, and then lets the machine act. It does neither once the replica is closed.
	UpdatePool(update func(now time.Time, pool Pool)) (isOpen bool)
	// GetProposer, HasGaps, DescribeSync and IsHost may be called under the round machine's lock.
	GetProposer() string
	// HasGaps reports whether the round log lacks rounds that other hosts may hold.
	HasGaps() bool
	// IsBackfillPending reports whether a host may still deliver such rounds.
	IsBackfillPending() bool
	// IsStalled reports whether the node has been unable to apply the round after appliedRound for long.
	IsStalled(appliedRound uint64) bool
	// WaitUntilDurable returns once no crash leaves the node without evidence of an applied round and its block.
	WaitUntilDurable(number uint64, block *pb.SignedBlock) error
	// FetchOutcomes returns a host's rounds, verified and in ascending order.
	FetchOutcomes(
		ctx context.Context, host string, firstRound, roundCount uint64, work *ratelimit.WorkMeter,
	) ([]attestation.FetchedRound, error)
	// DescribeSync returns the progress of a running checkpoint sync, or "".
	DescribeSync() string
	// IsHost reports whether a node may receive the runtime's data.
	IsHost(node string) bool
	// CanProve reports whether a client can verify a stored round proof.
	CanProve(proof *pb.RoundProof) bool
	// LoadScopes fails only for a reason that may pass.
	LoadScopes(ctx context.Context, descriptorHash []byte) (*scopes.Scopes, error)
	// ReportDemand says that a read needs the states of the next rounds.
	ReportDemand()
	// ReportFailure receives the errors of the node's storage.
	ReportFailure(err error)
}

// Pool is the round machine's transaction pool.
type Pool interface {
	FindTransaction(id protocol.Hash) *protocol.Transaction
	IsUnscheduled(id protocol.Hash) bool
	AddTransaction(now time.Time, admission round.Admission) error
}

// RuntimeConfig holds the dependencies of a Runtime.
type RuntimeConfig struct {
	Name      string
	Replica   Replica
	Snapshots *state.SnapshotSet
	Log       *roundlog.Log
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
	Timeline  *timeline.RuntimeRecorder
	// DescribeHistory must not block. It may be nil.
	DescribeHistory func() *pb.HeldHistory
}

// Runtime serves the clients of one runtime. It is safe for concurrent use.
type Runtime struct {
	service         *Service
	node            *Config
	name            string
	replica         Replica
	snapshots       *state.SnapshotSet
	log             *roundlog.Log
	logger          *slog.Logger
	metrics         runtimeMetrics
	timeline        *timeline.RuntimeRecorder
	describeHistory func() *pb.HeldHistory
	// buildQueryResponse is evaluateQuery, unless the binary injects faults.
	buildQueryResponse func(*query) (*pb.Response, error)

	provableRounds *lru.Cache[uint64, *provableRound]
	roundLoads     singleflight.Group
	accounts       *accountBudgets
	// proposerRepetitions bounds, for all accounts together, the time in which a proposer looks up receipts
	// that every other host has too.
	proposerRepetitions *ratelimit.Bucket
	// readPolicy is nil before the first ledger state.
	readPolicy      atomic.Pointer[readPolicy]
	collector       *attestation.Collector
	seat            *attestation.Seat
	indexes         *attestation.RuntimeIndexes
	polls           pollQueue
	admissions      *admissionQueue
	admissionGroups admissionGroups
	newestRound     atomic.Pointer[finalizedRound]
	waiters         waiterTable
	headerHashes    recentHeaderHashes

	// ctx ends at Close. readers counts the acquired snapshots, and closeMutex orders an acquisition before
	// or after the end of ctx.
	ctx        context.Context
	cancel     context.CancelFunc
	closeMutex sync.RWMutex
	readers    sync.WaitGroup
}

type runtimeMetrics struct {
	queries, attestations prometheus.Counter
	refusals              *prometheus.CounterVec
}

func registerMetrics(registerer prometheus.Registerer) runtimeMetrics {
	factory := promauto.With(registerer)
	return runtimeMetrics{
		queries: factory.NewCounter(prometheus.CounterOpts{
			Name: "maren_runtime_queries_total", Help: "Reads and receipt requests.",
		}),
		attestations: factory.NewCounter(prometheus.CounterOpts{
			Name: "maren_runtime_attestations_total", Help: "Scoped queries that hosts have asked this node to attest.",
		}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "maren_runtime_refusals_total", Help: "Refused client requests.",
		}, []string{"code"}),
	}
}

// OpenRuntime starts to pass requests to a new Runtime, which the caller must close.
func (s *Service) OpenRuntime(config RuntimeConfig) *Runtime {
	r := &Runtime{
		service: s, node: &s.config, name: config.Name, replica: config.Replica, snapshots: config.Snapshots,
		log: config.Log, describeHistory: config.DescribeHistory, logger: config.Logger, timeline: config.Timeline,
		metrics:             registerMetrics(config.Metrics),
		provableRounds:      newCache[uint64, *provableRound](protocol.MaxPipelineDepth),
		accounts:            newAccountBudgets(),
		proposerRepetitions: ratelimit.NewBucket(int(protocol.MaxRepetitionWork), proposerRepetitionBurstSeconds),
		admissions:          newAdmissionQueue(countAdmissionSlots()),
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.buildQueryResponse = r.newQueryEvaluator()
	r.newestRound.Store(&finalizedRound{})
	r.prepareAttestation()
	s.runtimes.Store(r.name, r)
	return r
}

// Close refuses all requests, and returns once none of them uses a snapshot or the round log. The caller
// must not hold the round machine's lock, and must have closed the Replica.
func (r *Runtime) Close() {
	r.service.runtimes.CompareAndDelete(r.name, r)
	r.closeMutex.Lock()
	r.cancel()
	r.closeMutex.Unlock()
	r.RefuseWaiters(r.refuseClosed())
	r.readers.Wait()
}

func (r *Runtime) refuseClosed() error {
	return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_UNKNOWN_RUNTIME, "runtime=%s on node=%s is closed", r.name, r.node.Name)
}

func (r *Runtime) acquireTip() (*state.Snapshot, error) {
	return r.acquireSnapshot(r.snapshots.AcquireTip)
}

// UseTip calls use with the newest snapshot, unless the runtime is not served. It reports an error of use that is no
// refusal as one of the node's storage.
func (r *Runtime) UseTip(use func(*state.Snapshot) error) error {
	tip, err := r.acquireTip()
	if err != nil {
		return err
	}
	defer r.releaseSnapshot(tip)
	err = use(tip)
	if _, isRefusal := errors.AsType[*protocol.RefusalError](err); err != nil && !isRefusal {
		r.replica.ReportFailure(err)
	}
	return err
}

func (r *Runtime) acquirePinned(number uint64) (*state.Snapshot, error) {
	return r.acquireSnapshot(func() (*state.Snapshot, error) { return r.snapshots.AcquirePinned(number) })
}

// acquireSnapshot makes Close wait until releaseSnapshot.
func (r *Runtime) acquireSnapshot(acquire func() (*state.Snapshot, error)) (*state.Snapshot, error) {
	r.closeMutex.RLock()
	defer r.closeMutex.RUnlock()
	if r.ctx.Err() != nil {
		return nil, r.refuseClosed()
	}
	snapshot, err := acquire()
	if err == nil {
		r.readers.Add(1)
	}
	return snapshot, err
}

func (r *Runtime) releaseSnapshot(snapshot *state.Snapshot) {
	snapshot.Release()
	r.readers.Done()
}
