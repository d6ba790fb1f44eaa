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
	const executionTime = 4 * time.Second
	result := runWithoutViolation(t, buildSlowCommitteeScenario(func(s *Scenario) { s.ExecutionTime = executionTime }))
	require.Less(t, result.MaxStall, 2*executionTime)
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
		for _, mark := range []round.Mark{round.MarkWithdrawn, round.MarkComplained, round.MarkTakeoverAttempted} {
			if markedAt, found := result.markedAt[mark]; found {
				assert.Greater(t, markedAt, buildScenario(seed).Duration, "seed=%d mark=%s", seed, mark)
			}
		}
		assert.Less(t, slices.Max(result.Latencies), 6*time.Second, "seed=%d", seed)
	})
}
