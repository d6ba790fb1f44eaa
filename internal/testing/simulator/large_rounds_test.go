package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
)

// Generated scenarios have too few transactions for a large round.
func TestBatchesSelectedDuringTheirParentsJobViolateNothing(t *testing.T) {
	buildScenario := func(seed int) Scenario {
		s := GenerateScenario(uint64(seed))
		s.reportsAllOutcomesEarly = true
		return s
	}
	RunAll(150, buildScenario, func(seed int, result Result) { assert.Nil(t, result.Violation, "seed=%d", seed) })
}

// Its rounds are large enough for early outcomes, and for hosts to forward transactions at intervals.
func TestLargeRoundsSurviveAPausedProposerAndAHandover(t *testing.T) {
	const rate = 4000
	result := runReference(t, func(s *Scenario) {
		s.NodeCount, s.PrimarySize, s.BackupSize = 6, 3, 2
		s.TransactionsPerSecond, s.TransactionTime, s.OrderedRate, s.FollowsHints = rate, 200*time.Microsecond, 0.1, false
		s.LoadStart, s.EpochDuration, s.Duration = time.Second, 3*time.Second, 4*time.Second
		s.Faults = []Fault{{Type: Pause, Target: TargetProposer, Start: 1500 * time.Millisecond, Duration: time.Second}}
	})
	require.Positive(t, result.Marks[string(round.MarkTakeoverCompleted)])
	require.Greater(t, len(result.Latencies), 2*rate)
}
