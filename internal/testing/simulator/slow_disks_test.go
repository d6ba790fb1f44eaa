package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
)

func buildSlowCommitteeScenario(edit func(*Scenario)) Scenario {
	return buildShortScenario(func(s *Scenario) {
		s.NodeCount, s.PrimarySize, s.BackupSize = 5, 3, 2
		s.EpochDuration = time.Hour
		s.TransactionsPerSecond = 50
		s.Duration = 40 * time.Second
		edit(s)
	})
}

// ExecutionTime includes a round's fsyncs, and exceeds liveness.ProgressTimeout. The check no-takeover applies.
func TestSlowDisksOfAllHostsCauseNoTakeoverAndNoStall(t *testing.T) {
	t.Parallel()
	result := runWithoutViolation(t, buildSlowCommitteeScenario(func(s *Scenario) { s.ExecutionTime = 4 * time.Second }))
	require.Less(t, result.MaxStall, 15*time.Second)
}

// Each save takes about 2 s, and outlasts its execution.
func TestSlowSavesOfAllHostsCauseNoWithdrawalAndNoTakeover(t *testing.T) {
	t.Parallel()
	buildScenario := func(seed int) Scenario {
		return buildSlowCommitteeScenario(func(s *Scenario) {
			s.Seed = uint64(seed)
			s.Faults = []Fault{{Type: SlowDisk, Target: TargetAll, Start: 4 * time.Second, Duration: time.Hour}}
		})
	}
	RunAll(4, buildScenario, func(seed int, result Result) {
		assert.Nil(t, result.Violation, "seed=%d", seed)
		// When the fault ends, the proposer's last slow save can outlast the others' fast ones.
		if attemptedAt, found := result.markedAt[round.MarkTakeoverAttempted]; found {
			assert.Greater(t, attemptedAt, buildScenario(seed).Duration, "seed=%d", seed)
		}
		assert.Less(t, slices.Max(result.Latencies), 6*time.Second, "seed=%d", seed)
	})
}
