package node

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	metricspb "github.com/prometheus/client_model/go"

	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/timeline"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
)

const (
	// pprof extends the timeout of a response by the duration of its profile.
	debugTimeout        = 10 * time.Second
	maxDebugConnections = 64
	// readyMetricName is the gauge through which both roles report readiness, so that /readyz and
	// the alert rules cannot disagree.
	readyMetricName = "maren_ready"
)

func startDebugServer(
	address string, metrics prometheus.Gatherer, recorder *timeline.Recorder, logger *slog.Logger,
) (io.Closer, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("debug_address: %w", err)
	}
	server := &http.Server{
		Handler:      newDebugHandler(metrics, recorder, listener.Addr().(*net.TCPAddr).IP),
		ReadTimeout:  debugTimeout,
		WriteTimeout: debugTimeout,
	}
	listener = ratelimit.LimitHTTP(server, listener, maxDebugConnections)
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("debug listener failed", "debug_address", address, "error", err)
		}
	}()
	return server, nil
}

func newDebugHandler(metrics prometheus.Gatherer, recorder *timeline.Recorder, listenIP net.IP) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.Handle("GET "+timeline.URLPath, timeline.NewHandler(recorder))
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if err := checkReady(metrics); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ready")
	})
	// The listener authenticates nobody, and profiling slows the node down.
	if listenIP.IsLoopback() {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	// pprof would parse a form of any size, into temporary files.
	return http.MaxBytesHandler(mux, 0)
}

// checkReady returns an error unless the node has a readiness gauge and all its series are set.
func checkReady(metrics prometheus.Gatherer) error {
	families, err := metrics.Gather()
	if err != nil {
		return err
	}
	for _, family := range families {
		if family.GetName() != readyMetricName {
			continue
		}
		var failures []error
		for _, series := range family.Metric {
			if series.GetGauge().GetValue() == 0 {
				parts := []string{"not ready"}
				for _, label := range series.Label {
					parts = append(parts, label.GetName()+"="+label.GetValue())
				}
				if progress := statesync.DescribeProgress(func(name string) float64 { return findGauge(families, name, series.Label) }); progress != "" {
					parts = append(parts, "syncing "+progress)
				}
				failures = append(failures, errors.New(strings.Join(parts, ": ")))
			}
		}
		return errors.Join(failures...)
	}
	return errors.New("not ready: starting")
}

// findGauge returns 0 if no series has the name and the label values.
func findGauge(families []*metricspb.MetricFamily, name string, labels []*metricspb.LabelPair) float64 {
	for _, family := range families {
		for _, series := range family.Metric {
			if family.GetName() == name && slices.EqualFunc(series.Label, labels, func(a, b *metricspb.LabelPair) bool { return a.GetValue() == b.GetValue() }) {
				return series.GetGauge().GetValue()
			}
		}
	}
	return 0
}
