package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateVoteForALargeRoundCallsSparesBeyondTheQuorum(t *testing.T) {
	const neededSeats = "p2,p3,p4,p5,b1,b2"
	for transactionCount, expected := range map[int]string{minLargeRoundOutcomes - 1: neededSeats, minLargeRoundOutcomes: neededSeats + ",r1,r2"} {
		s := startLargeScenario(t, "start node=p1 primary=(p1,p2,p3,p4,p5) backup=(b1,b2) reserve=(r1,r2,r3,r4,r5,r6,r7) margin")
		s.addBacklog("a", transactionCount)
		s.advanceBy(100 * time.Millisecond)
		s.runLine("result header=2/p1:aa", 0)
		s.runLine("vote from=(p2,p3,p4) header=2/p1:aa", 200*time.Millisecond)
		s.runLine("vote from=(b1,b2) header=2/p1:aa", 0)
		require.Contains(t, s.runLine("transactions names=(b1)", 200*time.Millisecond), "send proposal 3/p1 to=("+expected+")")

		s.runLine("result header=3/p1:aa", 0)
		s.runLine("vote from=(p2,p3,p4,b1,b2) header=3/p1:aa", 0)
		s.runLine("finalized header=(2/p1:aa,3/p1:aa)", marginSpareRetention)
		require.Contains(t, s.runLine("transactions names=(b2)", 200*time.Millisecond), "send proposal 4/p1 to=("+neededSeats+")")
	}
}
