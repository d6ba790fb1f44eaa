package replica

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/maren-ledger/maren/internal/timeline"
)

// replicaMetrics are registered for as long as the replica is open, with its runtime as a label.
type replicaMetrics struct {
	transactions, rejectedMessages prometheus.Counter
	group                          *prometheus.Registry
	roundEvents                    *prometheus.CounterVec
	stageDurations                 *prometheus.HistogramVec
	halted                         prometheus.Gauge
	timeline                       *timeline.RuntimeRecorder
	unregister                     func()
}

func newReplicaMetrics(r *Replica) *replicaMetrics {
	group := prometheus.NewRegistry()
	factory := promauto.With(group)
	metrics := &replicaMetrics{
		group: group,
		transactions: factory.NewCounter(prometheus.CounterOpts{
			Name: "maren_runtime_transactions_total",
			Help: "Transactions in applied rounds.",
		}),
		rejectedMessages: factory.NewCounter(prometheus.CounterOpts{
			Name: "maren_runtime_rejected_messages_total",
			Help: "Peer messages that were invalid or past a bound.",
		}),
		roundEvents: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "maren_runtime_round_events_total",
			Help: "Events off the round protocol's normal path, such as backup-called or takeover-attempted.",
		}, []string{"event"}),
		halted: factory.NewGauge(prometheus.GaugeOpts{
			Name: "maren_runtime_halted",
			Help: "1 if the node's own execution contradicts a finalized round, or its binary lacks the runtime's versions.",
		}),
		stageDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "maren_runtime_stage_duration_seconds", Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
			Help: "Time per round to fsync the batch, to execute it, for all that a vote requires, or to replay a write log.",
		}, []string{"stage"}),
	}
	addGauge := func(name, help string, getValue func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("maren_runtime_backfill_round", "The newest round whose receipts a sync skipped and the node still lacks, or 0.",
		r.follower.GetBackfillRound)
	addGauge("maren_runtime_applied_round", "The newest round in the node's state.",
		func() uint64 { return r.driver.GetStatus().AppliedRound })
	addGauge("maren_runtime_finalized_round", "The newest round known to be finalized.",
		func() uint64 { return r.driver.GetStatus().FinalizedRound })
	addGauge("maren_runtime_pool_transactions", "Transactions in the pool.",
		func() uint64 { return uint64(r.driver.GetStatus().PoolTransactions) })
	addGauge("maren_runtime_state_disk_bytes", "Size of the state's files.",
		func() uint64 { return r.storage.State.GetDiskUsage().TotalBytes })
	addGauge("maren_runtime_compaction_debt_bytes", "Garbage in the state's files above the limit from which they are cleaned.", func() uint64 {
		return r.storage.State.GetDiskUsage().CompactionDebtBytes
	})
	addGauge("maren_runtime_pool_bytes", "Size of the pool.",
		func() uint64 { return uint64(r.driver.GetStatus().PoolBytes) })
	addGauge("maren_runtime_history_bytes", "Size of the receipts, events and changes.",
		func() uint64 { return r.storage.GetHistory().SizeBytes })
	addGauge("maren_runtime_history_share_bytes", "The size of the history that the disk has room for.",
		func() uint64 { return r.storage.GetHistory().ShareBytes })
	addGauge("maren_runtime_history_seconds", "Age of the oldest round whose receipts the node holds.",
		func() uint64 { return uint64(r.measureHeldHistory().Seconds()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "maren_runtime_history_cuts_total", Help: "Times that rounds within the retention were deleted for lack of disk space.",
	}, func() float64 { return float64(r.storage.GetHistory().CutCount) })
	addGauge("maren_runtime_erasure_delay_seconds", "Time since the deadline of the oldest data that is still in a file.",
		func() uint64 { return uint64(r.storage.GetHistory().ErasureDelay.Seconds()) })
	addGauge("maren_runtime_archive_bytes", "Size of the history in the archive store.",
		func() uint64 { return r.storage.Log.GetArchiveStatus().SizeBytes })
	addGauge("maren_runtime_archive_damaged", "Objects, manifests and indexes of the archive that are known to be missing or altered.",
		func() uint64 { return uint64(r.storage.Log.GetArchiveStatus().DamagedCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "maren_runtime_archive_failures_total", Help: "Failed reads, probes, moves and deletions in the archive store.",
	}, func() float64 { return float64(r.storage.Log.GetArchiveStatus().FailureCount) })
	metrics.timeline = timeline.NewRuntimeRecorder(group)
	return metrics
}

// register must follow the last addition to the group, because the registry identifies a group by its metrics.
func (m *replicaMetrics) register(env *Environment, runtime string) {
	removeTimeline := env.Timeline.AddRuntime(runtime, m.timeline)
	unregisterGroup := env.registerRuntimeMetrics(runtime, m.group)
	m.unregister = func() {
		removeTimeline()
		unregisterGroup()
	}
}

func (env *Environment) getRuntimeMetrics(runtime string) prometheus.Registerer {
	return prometheus.WrapRegistererWith(prometheus.Labels{"runtime": runtime}, env.Metrics)
}

// registerRuntimeMetrics returns the function that reverses it, which may be called repeatedly.
func (env *Environment) registerRuntimeMetrics(runtime string, group *prometheus.Registry) (unregister func()) {
	parent := env.getRuntimeMetrics(runtime)
	parent.MustRegister(group)
	return sync.OnceFunc(func() { parent.Unregister(group) })
}

// startStageTimer returns the function that ends the measurement.
func (m *replicaMetrics) startStageTimer(stage string) func() time.Duration {
	return prometheus.NewTimer(m.stageDurations.WithLabelValues(stage)).ObserveDuration
}
