package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/maren-ledger/maren/internal/compute/round"
)

// Sending and admitting make every proposer of equal one-core hosts several times slower than its voters.
func TestSaturatedProposerKeepsItsRole(t *testing.T) {
	t.Parallel()
	buildScenario := func(index int) Scenario {
		return Peak{
			Seed: uint64(index + 1), Event: PeakSteady, TransactionsPerSecond: 3000,
			TransactionTime: 80 * time.Microsecond, SendTime: 11 * time.Microsecond,
		}.BuildScenario()
	}
	RunAll(3, buildScenario, func(index int, result Result) {
		assert.Nil(t, result.Violation, "index=%d", index)
		assert.Zero(t, result.Marks[string(round.MarkWithdrawn)], "index=%d", index)
		assert.Zero(t, result.Marks[string(round.MarkTakeoverAttempted)], "index=%d", index)
	})
}

// The load of this seed saturates an idle one-core proposer within one block interval of 700 ms.
func TestProposerNoticesItsOwnLoadBetweenTwoBlocks(t *testing.T) {
	t.Parallel()
	runWithoutViolation(t, GenerateScenario(8484))
}
