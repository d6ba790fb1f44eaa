package node

import (
	"bytes"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/timeline"
)

func requireResponse(t *testing.T, handler http.Handler, path string, expectedStatus int, expectedText string) {
	t.Helper()
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	require.Equal(t, expectedStatus, response.Code)
	require.Contains(t, response.Body.String(), expectedText)
}

func TestReadinessRequiresEveryRuntime(t *testing.T) {
	metrics := prometheus.NewRegistry()
	handler := newDebugHandler(metrics, nil, net.IPv6loopback)
	requireResponse(t, handler, "/healthz", http.StatusOK, "ok")
	requireResponse(t, handler, "/readyz", http.StatusServiceUnavailable, "starting")

	ready := promauto.With(metrics).NewGaugeVec(prometheus.GaugeOpts{Name: readyMetricName}, []string{"runtime"})
	ready.WithLabelValues("claims").Set(1)
	ready.WithLabelValues("kv").Set(0)
	requireResponse(t, handler, "/readyz", http.StatusServiceUnavailable, "not ready: runtime=kv")

	ready.WithLabelValues("kv").Set(1)
	requireResponse(t, handler, "/readyz", http.StatusOK, "ready")
	requireResponse(t, handler, "/metrics", http.StatusOK, `maren_ready{runtime="kv"} 1`)
}

func TestDebugListenerServesTheTimeline(t *testing.T) {
	recorder := timeline.NewRecorder("chain", "validator-0")
	recorder.RecordBlock(timeline.Block{Height: 7})
	handler := newDebugHandler(prometheus.NewRegistry(), recorder, net.IPv4zero)
	requireResponse(t, handler, timeline.URLPath, http.StatusOK, `"height":7`)
}

func TestProfilesAreServedOnlyOnLoopback(t *testing.T) {
	requireResponse(t, newDebugHandler(prometheus.NewRegistry(), nil, net.IPv6loopback), "/debug/pprof/", http.StatusOK, "goroutine")
	requireResponse(t, newDebugHandler(prometheus.NewRegistry(), nil, net.IPv4zero), "/debug/pprof/", http.StatusNotFound, "not found")
}

func TestDebugListenerReadsNoRequestBody(t *testing.T) {
	const bodyBytes = 1 << 20
	body := bytes.NewReader(make([]byte, bodyBytes))
	request := httptest.NewRequest(http.MethodPost, "/debug/pprof/heap", body)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	newDebugHandler(prometheus.NewRegistry(), nil, net.IPv6loopback).ServeHTTP(httptest.NewRecorder(), request)
	// http.MaxBytesReader reads one byte past its limit.
	require.GreaterOrEqual(t, body.Len(), bodyBytes-1)
}
