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

// A network runs protocol 1 until its members upgrade it, and then engine 1 until they upgrade the runtime.
func TestSeedsKeepThePromisesUnderEngineVersion1(t *testing.T) {
	const seedCount = 40
	for _, protocolVersion := range []uint32{1, 2} {
		firstSeed := int(protocolVersion-1) * seedCount
		buildScenario := func(index int) Scenario {
			return GenerateVersionedScenario(uint64(firstSeed+index), protocolVersion, 1)
		}
		RunAll(seedCount, buildScenario, func(index int, result Result) {
			assert.Nil(t, result.Violation,
				"go run ./internal/testing/simulator/cmd/simulate replay --seed %d --protocol-version %d --engine-version 1",
				firstSeed+index, protocolVersion)
			assert.Equal(t, protocolVersion, result.FirstProtocolVersion)
			assert.EqualValues(t, 1, result.FirstEngineVersion)
		})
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
