package timeline

import (
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestRecorderKeepsTheLatestRounds(t *testing.T) {
	records := NewRuntimeRecorder(nil)
	records.RecordAnswers(time.UnixMicro(1), 1)
	for number := range uint64(maxRounds + 3) {
		records.RecordRound(Round{Number: number})
	}
	for _, number := range []uint64{2, maxRounds - 1, maxRounds + 3} {
		records.RecordAnswers(time.UnixMicro(5), number)
	}
	rounds := records.TakeSnapshot().Rounds
	require.Len(t, rounds, maxRounds)
	for index, round := range rounds {
		require.EqualValues(t, index+3, round.Number)
		require.Equal(t, round.Number == maxRounds-1, round.AnsweredAt != 0)
	}
}

func TestBurstOfOneEventDoesNotEvictOthers(t *testing.T) {
	records := NewRuntimeRecorder(nil)
	records.RecordEvent(time.UnixMicro(1), "rare")
	for index := range int64(2 * maxEvents) {
		records.RecordEvent(time.UnixMicro(20+20*index), "frequent")
	}
	require.Equal(t, []Event{{"rare", 1}, {"frequent", 20}, {"frequent", 100020}}, records.TakeSnapshot().Events)
}

func TestHistogramsCoverOwnRoundsWithTransactions(t *testing.T) {
	metrics := prometheus.NewRegistry()
	records := NewRuntimeRecorder(metrics)
	rounds := buildRounds(3)
	rounds[1].IsProposer = false
	rounds[2].TransactionCount = 0
	for _, round := range rounds {
		answeredAt := time.UnixMicro(int64(round.AnsweredAt))
		round.AnsweredAt = 0
		records.RecordRound(round)
		records.RecordAnswers(answeredAt, round.Number)
	}
	families, err := metrics.Gather()
	require.NoError(t, err)
	sums := map[string]float64{}
	for _, series := range families[0].Metric {
		sums[series.Label[0].GetValue()] = series.Histogram.GetSampleSum()
	}
	require.Equal(t, map[string]float64{
		"admission_to_batch": 0.01, "batch_to_quorum": 0.03, "commitment_to_block": 0.1, "block_to_answer": 0.002,
	}, sums)
}

func TestSnapshotLoadsFromADebugAddress(t *testing.T) {
	recorder := NewRecorder("chain", "a")
	records := NewRuntimeRecorder(nil)
	records.RecordRound(buildRounds(1)[0])
	removeOutdated := recorder.AddRuntime("kv", NewRuntimeRecorder(nil))
	removeOutdated()
	recorder.AddRuntime("kv", records)
	removeOutdated()
	server := httptest.NewServer(NewHandler(recorder))
	defer server.Close()
	for _, source := range []string{server.Listener.Addr().String(), server.URL, server.URL + URLPath} {
		snapshot, err := LoadSnapshot(t.Context(), source)
		require.NoError(t, err)
		require.Equal(t, buildRounds(1), snapshot.Runtimes["kv"].Rounds)
	}
}

func TestInvalidSnapshotFilesAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "timeline.json")
	_, err := LoadSnapshot(t.Context(), path)
	require.ErrorIs(t, err, os.ErrNotExist)
	for content, expectedError := range map[string]string{
		`{"format_version":1,"no`:           "decode",
		`{"format_version":2}`:              "format_version=2",
		`{"format_version":1}`:              "node is missing",
		`{"format_version":1,"node":"a"}{}`: "its own file",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := LoadSnapshot(t.Context(), path)
		require.ErrorContains(t, err, expectedError)
	}
}
