package simulator

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A network of release 50018ec runs protocol 2 and engine 2 until its members upgrade it.
func TestSeedsKeepThePromisesUnderEngineVersion2(t *testing.T) {
	buildScenario := func(seed int) Scenario { return GenerateVersionedScenario(uint64(seed), 2, 2) }
	RunAll(quickSeedCount, buildScenario, func(seed int, result Result) {
		assert.Nil(t, result.Violation,
			"go run ./internal/testing/simulator/cmd/simulate replay --seed %d --protocol-version 2 --engine-version 2", seed)
		assert.EqualValues(t, 2, result.FirstProtocolVersion)
		assert.EqualValues(t, 2, result.FirstEngineVersion)
	})
}
