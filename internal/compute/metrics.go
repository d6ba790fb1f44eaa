package compute

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/maren-ledger/maren/internal/timeline"
)

var (
	readyMetric = prometheus.NewDesc("maren_ready",
		"1 while the node answers clients, receives blocks, applies the finalized rounds and has the receipts that its peers have.", []string{"runtime"}, nil)
	damageMetric = prometheus.NewDesc("maren_storage_damage_total",
		"Times that a runtime's files were found damaged, and the runtime synced again.", nil, nil)
)

// nodeCollector reports the metrics that outlast a replica.
type nodeCollector struct{ *node }

func (c nodeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- readyMetric
	descriptions <- damageMetric
}

func (c nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	metrics <- prometheus.MustNewConstMetric(damageMetric, prometheus.CounterValue, float64(c.damageCount.Load()))
	for _, runtime := range c.listHostedRuntimes() {
		hosted := c.listReplicas()[runtime]
		isReady := hosted != nil && hosted.isReady()
		metrics <- prometheus.MustNewConstMetric(readyMetric, prometheus.GaugeValue, encodeFlag(isReady), runtime)
	}
}

func addFlag(metrics prometheus.Registerer, name, help string, isSet func() bool) {
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return encodeFlag(isSet()) })
}

func encodeFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}

// replicaMetrics are registered for as long as the replica is open, with its runtime as a label.
type replicaMetrics struct {
	transactions, queries, rejectedMessages prometheus.Counter
	attestations                            prometheus.Counter
	refusals, roundEvents                   *prometheus.CounterVec
	stageDurations                          *prometheus.HistogramVec
	halted                                  prometheus.Gauge
	timeline                                *timeline.RuntimeRecorder
	unregister                              func()
}

func registerMetrics(r *replica) *replicaMetrics {
	group := prometheus.NewRegistry()
	factory := promauto.With(group)
	metrics := &replicaMetrics{
		transactions:     factory.NewCounter(prometheus.CounterOpts{Name: "maren_runtime_transactions_total", Help: "Transactions in applied rounds."}),
		queries:          factory.NewCounter(prometheus.CounterOpts{Name: "maren_runtime_queries_total", Help: "Reads and receipt requests."}),
		attestations:     factory.NewCounter(prometheus.CounterOpts{Name: "maren_runtime_attestations_total", Help: "Scoped queries that hosts have asked this node to attest."}),
		rejectedMessages: factory.NewCounter(prometheus.CounterOpts{Name: "maren_runtime_rejected_messages_total", Help: "Peer messages that were invalid or past a bound."}),
		refusals:         factory.NewCounterVec(prometheus.CounterOpts{Name: "maren_runtime_refusals_total", Help: "Refused client requests."}, []string{"code"}),
		roundEvents:      factory.NewCounterVec(prometheus.CounterOpts{Name: "maren_runtime_round_events_total", Help: "Events off the round protocol's normal path, such as backup-called or takeover-attempted."}, []string{"event"}),
		halted:           factory.NewGauge(prometheus.GaugeOpts{Name: "maren_runtime_halted", Help: "1 if the node's own execution contradicts a finalized round, or its binary lacks the runtime's versions."}),
		stageDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "maren_runtime_stage_duration_seconds", Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
			Help: "Time per round to fsync the batch, to execute it, for all that a vote requires, or to replay a write log.",
		}, []string{"stage"}),
	}
	addGauge := func(name, help string, getValue func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("maren_runtime_backfill_round", "The newest round whose receipts a sync skipped and the node still lacks, or 0.",
		r.backfill.missingRound.Load)
	addGauge("maren_runtime_applied_round", "The newest round in the node's state.", func() uint64 { return r.getStatus().AppliedRound })
	addGauge("maren_runtime_finalized_round", "The newest round known to be finalized.", func() uint64 { return r.getStatus().FinalizedRound })
	addGauge("maren_runtime_pool_transactions", "Transactions in the pool.", func() uint64 { return uint64(r.getStatus().PoolTransactions) })
	addGauge("maren_runtime_state_disk_bytes", "Size of the state's files.", func() uint64 { return r.storage.state.GetDiskUsage().TotalBytes })
	addGauge("maren_runtime_compaction_debt_bytes", "Bytes that the state's compactions still have to rewrite.", func() uint64 {
		return r.storage.state.GetDiskUsage().CompactionDebtBytes
	})
	addGauge("maren_runtime_pool_bytes", "Size of the pool.", func() uint64 { return uint64(r.getStatus().PoolBytes) })
	metrics.timeline = timeline.NewRuntimeRecorder(group)
	removeTimeline := r.node.timeline.AddRuntime(r.runtime, metrics.timeline)
	unregisterGroup := r.node.registerRuntimeMetrics(r.runtime, group)
	metrics.unregister = func() {
		removeTimeline()
		unregisterGroup()
	}
	return metrics
}

// registerRuntimeMetrics returns the function that reverses it, which may be called repeatedly.
func (n *node) registerRuntimeMetrics(runtime string, group *prometheus.Registry) (unregister func()) {
	parent := prometheus.WrapRegistererWith(prometheus.Labels{"runtime": runtime}, n.metrics)
	parent.MustRegister(group)
	return sync.OnceFunc(func() { parent.Unregister(group) })
}

// startStageTimer returns the function that ends the measurement.
func (m *replicaMetrics) startStageTimer(stage string) func() time.Duration {
	return prometheus.NewTimer(m.stageDurations.WithLabelValues(stage)).ObserveDuration
}
