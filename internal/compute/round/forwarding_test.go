package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransactionsShareForwardedMessagesOnlyAfterALargeRound(t *testing.T) {
	intervals := map[uint32]time.Duration{127: 0, 250: 6 * time.Millisecond, 8192: maxForwardInterval}
	for outcomeCount, expectedInterval := range intervals {
		s, _ := startScenario(t, "p2")
		s.advanceBy(time.Second / 10)
		s.machine.window.applied.header.Output.OutcomeCount = outcomeCount
		submit := func(name string) string {
			require.NoError(t, s.runCommand(parseCommand(t, "transactions names=("+name+")")))
			return s.advanceBy(0)
		}
		require.Contains(t, submit("b1"), "send transactions (b1)")
		if expectedInterval == 0 {
			require.Contains(t, submit("b2"), "send transactions (b2)")
			continue
		}
		require.NotContains(t, submit("b2")+submit("b3")+s.advanceBy(expectedInterval-time.Microsecond), "send transactions")
		require.Contains(t, s.advanceBy(time.Microsecond), "send transactions (b2,b3)")
	}
}
