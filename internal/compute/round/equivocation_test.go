package round

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSiblingsCountOnlyAfterTheStartOfATermAndOnceForEachProposer(t *testing.T) {
	s, _ := startScenario(t, "b1")
	proofCount := 0
	s.machine.Observe = func(mark Mark) {
		if mark == MarkEquivocationProved {
			proofCount++
		}
	}
	proposeSiblings := func(parent string) {
		s.runLines("unseen-proposal from=p2 batch=(a1) parent="+parent, "unseen-proposal from=p2 batch=(a2) parent="+parent)
	}
	disputeSiblings := func(input string) {
		s.runLines("disputed-proposal from=p1 input="+input, "disputed-proposal from=p1 input="+input+"'")
	}
	proposeSiblings("1/p1:aa")
	s.runLines("commitment from=p2 header=2/p2:aa signers=(p2,b1)")
	disputeSiblings("2/p2")
	require.Equal(t, "p2", s.machine.leadership.proposer)
	require.False(t, s.machine.leadership.isStalled())

	proposeSiblings("2/p2:aa")
	disputeSiblings("3/p2")
	require.True(t, s.machine.leadership.isStalled())
	proposeSiblings("3/p2:aa")
	disputeSiblings("4/p2")
	require.Equal(t, 1, proofCount)
}
