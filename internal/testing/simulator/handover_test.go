package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/round/liveness"
)

// getMaxExcess bounds how much longer than in the run without a fault the slowest transaction may take.
func getMaxExcess(selected HandoverCase, offset time.Duration, hasOneProposer bool) time.Duration {
	switch isDuringHandover := offset >= 0 && offset <= 150*time.Millisecond; {
	case selected.IsIncoming && !hasOneProposer && offset <= 0:
		// The old committee works until the first challenger takes over.
		return 100 * time.Millisecond
	case isDuringHandover:
		return 350 * time.Millisecond
	default:
		// The proposer may fail in its own term, which costs liveness.SilenceTimeout.
		return 600 * time.Millisecond
	}
}

func TestProposerThatFailsAtAHandoverCostsLittle(t *testing.T) {
	// With seed 2, one node is the first proposer of both epochs.
	for _, seed := range []uint64{2, 4} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			handover := NewHandover(seed, 100)
			require.Nil(t, handover.Baseline.Violation)
			require.Zero(t, handover.Baseline.Marks[string(round.MarkTakeoverAttempted)])
			epochs := handover.Baseline.epochs
			hasOneProposer := epochs[0].firstProposer == epochs[1].firstProposer
			require.Equal(t, seed == 2, hasOneProposer)
			for _, selected := range ListHandoverCases() {
				for _, offset := range HandoverOffsets {
					result := runWithoutViolation(t, handover.BuildScenario(selected, offset))
					excess := slices.Max(result.Latencies) - slices.Max(handover.Baseline.Latencies)
					assert.Less(t, excess, getMaxExcess(selected, offset, hasOneProposer), "case=%s offset=%v", selected, offset)
				}
			}
		})
	}
}

// An idle successor sends no heartbeat, so the first transaction has to reveal its failure.
func TestProposerThatFailsAtAHandoverOfAnIdleRuntimeCostsLittle(t *testing.T) {
	t.Parallel()
	handover := NewHandover(4, 100)
	for _, selected := range ListHandoverCases() {
		s := handover.BuildScenario(selected, 0)
		s.LoadStart = s.Faults[0].Start + liveness.SuspicionLifetime + 200*time.Millisecond
		s.Duration = s.LoadStart + 700*time.Millisecond
		s.TransactionsPerSecond = 3
		result := runWithoutViolation(t, s)
		assert.Equal(t, selected.IsIncoming, result.Marks[string(round.MarkTakeoverCompleted)] > 0, "case=%s", selected)
		assert.Less(t, slices.Max(result.Latencies), 700*time.Millisecond, "case=%s", selected)
	}
}

// Hosts disagree on whether such a runtime is busy, and some await a successor that has nothing to do.
func TestHandoversOfAQuietRuntimeStartNoTakeover(t *testing.T) {
	t.Parallel()
	buildScenario := func(index int) Scenario {
		return buildShortScenario(func(s *Scenario) {
			s.Seed = uint64(index)
			s.EpochDuration = 2 * time.Second
			s.Duration = 30 * time.Second
			s.TransactionsPerSecond = float64(1 + index%4)
			s.FollowsHints = index%2 == 0
		})
	}
	RunAll(8, buildScenario, func(index int, result Result) {
		assert.Nil(t, result.Violation, "seed=%d", index)
		assert.Zero(t, result.Marks[string(round.MarkTakeoverAttempted)], "seed=%d", index)
	})
}
