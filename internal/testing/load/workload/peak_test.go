package workload_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/load/model"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/testing/load/workload"
)

// countTimed returns the timed transactions of each runtime that are scheduled in [start, end).
func countTimed(header *trace.Header, transactions []*trace.Request, start, end time.Duration) (counts []int, total int) {
	counts = make([]int, len(header.Runtimes))
	for _, r := range transactions {
		if r.Phase == trace.PhaseTimed && r.AtUs >= start.Microseconds() && r.AtUs < end.Microseconds() {
			counts[r.RuntimeIndex]++
			total++
		}
	}
	return counts, total
}

// Figures of different releases are comparable only on equal traces.
func TestTraceWithoutPeakOptionsKeepsItsBytes(t *testing.T) {
	content := generateBytes(t, func(o *workload.Options) { o.Rate = 100 })
	require.Equal(t, "76c5f2539f0c68adb488e7cad0e5c0eb2452dbd7a0eab26ceacdd436c554f09a", fmt.Sprintf("%x", sha256.Sum256(content)))
}

func TestEachStepHasItsRate(t *testing.T) {
	header, transactions := generateTransactions(t, func(o *workload.Options) {
		o.Rate, o.Duration = 1000, 4*time.Second
		require.NoError(t, o.AddRateSteps("1s=5000,2s=-0,3s=1000"))
	})
	require.Len(t, header.Steps, 4)
	for index, expected := range []float64{1000, 5000, 0, 1000} {
		start := time.Duration(index) * time.Second
		require.Equal(t, trace.Step{StartUs: start.Microseconds(), EndUs: start.Microseconds() + 1e6, Rate: expected}, header.Steps[index])
		_, total := countTimed(header, transactions, start, start+time.Second)
		require.InDelta(t, expected, total, expected/10)
	}
}

func TestHotShareMovesToAnotherRuntimeAfterEachInterval(t *testing.T) {
	header, transactions := generateTransactions(t, func(o *workload.Options) {
		o.Duration, o.HotShare, o.HotInterval = 4*time.Second, 0.2, time.Second
	})
	var hotIndexes []int
	for start := time.Duration(0); start < 4*time.Second; start += time.Second {
		counts, total := countTimed(header, transactions, start, start+time.Second)
		require.InEpsilon(t, 2000, total, 0.1)
		for index, zipfShare := range []float64{0.48, 0.24, 0.16, 0.12} {
			if extraShare := float64(counts[index])/float64(total) - 0.8*zipfShare; extraShare > 0.05 {
				require.InDelta(t, 0.2, extraShare, 0.05)
				hotIndexes = append(hotIndexes, index)
			}
		}
	}
	require.ElementsMatch(t, []int{0, 1, 2, 3}, hotIndexes)
}

func TestDominantRuntimeHasItsShare(t *testing.T) {
	header, transactions := generateTransactions(t, func(o *workload.Options) { o.Rate, o.DominantShare = 400, 0.8 })
	counts, total := countTimed(header, transactions, 0, time.Hour)
	require.InEpsilon(t, 4000, total, 0.05)
	require.InDelta(t, 0.8, float64(counts[0])/float64(total), 0.03)
}

func TestLargeTransactionsHaveTheirShareAndSize(t *testing.T) {
	for _, application := range []string{"claims", "kv"} {
		_, transactions := generateTransactions(t, func(o *workload.Options) {
			o.Rate, o.Application, o.LargeShare, o.LargeTextBytes = 300, application, 0.2, 2000
		})
		large := slices.DeleteFunc(transactions, func(r *trace.Request) bool {
			args, err := trace.ExpandArgs(r.Args)
			require.NoError(t, err)
			return len(args) < 2000 || len(args) > 2200
		})
		require.InEpsilon(t, 600, len(large), 0.15, application)
	}
}

func TestTimedLoadUsesThePreloadedRecords(t *testing.T) {
	const recordCount = 100
	header, requests := generateRequests(t, func(o *workload.Options) { o.Rate, o.PreloadCount = 1500, recordCount })
	for _, runtime := range header.Runtimes {
		state, err := model.NewRuntime(runtime, header.Accounts)
		require.NoError(t, err)
		countsByPhase, readCount := map[trace.Phase]int{}, 0
		for _, request := range requests {
			switch {
			case request.Runtime != runtime.Name:
			case request.Read == nil:
				outcome := state.ApplyTransaction(request)
				if strings.Contains(string(request.Args), "old") {
					require.Empty(t, outcome.Error, "line=%d", request.Line.Number)
					require.Equal(t, len(countsByPhase) == 0, request.IsBarrier)
					countsByPhase[request.Phase]++
				}
			case request.Phase == trace.PhaseTimed && !request.Read.IsPrefix && strings.Contains(request.Read.Key, "/old"):
				value, err := state.ReadValue(request.Read)
				require.NoError(t, err)
				require.NotEqual(t, "null", string(value), "line=%d", request.Line.Number)
				readCount++
			}
		}
		require.Equal(t, recordCount, countsByPhase[trace.PhaseSetup], runtime.Name)
		require.GreaterOrEqual(t, countsByPhase[trace.PhaseTimed], recordCount, runtime.Name)
		require.Positive(t, readCount, runtime.Name)
	}
}

func TestInvalidPeakOptionIsNamed(t *testing.T) {
	for expected, edit := range map[string]func(*workload.Options){
		"start=0s":             func(o *workload.Options) { o.RateSteps = []workload.RateStep{{}} },
		"start=1m0s":           func(o *workload.Options) { o.RateSteps = []workload.RateStep{{Start: time.Minute}} },
		"start=1s":             func(o *workload.Options) { o.RateSteps = []workload.RateStep{{Start: 2e9}, {Start: 1e9}} },
		"rate=-1":              func(o *workload.Options) { o.RateSteps = []workload.RateStep{{Start: 1e9, Rate: -1}} },
		"hot_share=20":         func(o *workload.Options) { o.HotShare = 20 },
		"hot_interval=0s":      func(o *workload.Options) { o.HotInterval = 0 },
		"dominant_share=NaN":   func(o *workload.Options) { o.DominantShare = math.NaN() },
		"at least 2 runtimes":  func(o *workload.Options) { o.RuntimeCount, o.DominantShare = 1, 0.5 },
		"large_bytes=65537":    func(o *workload.Options) { o.LargeTextBytes = 65537 },
		"claims or kv runtime": func(o *workload.Options) { o.Application, o.LargeShare = "cohorts", 0.1 },
		"preload_records=-1":   func(o *workload.Options) { o.PreloadCount = -1 },
	} {
		options := workload.DefaultOptions()
		edit(&options)
		require.ErrorContains(t, workload.GenerateTrace(io.Discard, options), expected)
	}
	require.ErrorContains(t, new(workload.Options).AddRateSteps("30=5000"), "expected START=RATE")
}
