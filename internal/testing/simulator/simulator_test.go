package simulator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const quickSeedCount = 250

func TestSeedsKeepThePromisesAndReachEveryMark(t *testing.T) {
	reached := map[string]bool{}
	RunAll(quickSeedCount, func(seed int) Scenario { return GenerateScenario(uint64(seed)) }, func(seed int, result Result) {
		assert.Nil(t, result.Violation, "go run ./internal/testing/simulator/cmd/simulate replay --seed %d", seed)
		for mark := range result.Marks {
			reached[mark] = true
		}
	})
	for _, mark := range ListMarks() {
		assert.True(t, reached[mark], "no seed reaches mark=%s", mark)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	const seedCount = 16
	RunAll(seedCount, func(seed int) Scenario { return GenerateScenario(uint64(seed)) }, func(seed int, untraced Result) {
		var trace strings.Builder
		assert.Equal(t, untraced, Run(GenerateScenario(uint64(seed)), &trace))
		assert.Contains(t, trace.String(), "finalize r1/")
	})
}
