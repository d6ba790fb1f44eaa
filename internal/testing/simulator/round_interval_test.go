package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/maren-ledger/maren/protocol"
)

func TestSeedsKeepThePromisesWithARoundInterval(t *testing.T) {
	const seedCount = 30
	intervals := []time.Duration{time.Millisecond, protocol.MaxRoundInterval / 2, protocol.MaxRoundInterval}
	RunAll(seedCount, func(seed int) Scenario {
		s := GenerateScenario(uint64(seed))
		s.RoundInterval = intervals[seed%len(intervals)]
		return s
	}, func(seed int, result Result) {
		assert.Nil(t, result.Violation, "seed=%d", seed)
	})
}
