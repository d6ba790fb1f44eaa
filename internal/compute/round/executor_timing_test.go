package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVoteStatesTheTimeOfASpeculationToo(t *testing.T) {
	s, _ := startScenario(t, "p2")
	s.runLine("proposal from=p1 input=2/p1", 10*time.Millisecond)
	s.machine.HandleResult(s.now, Result{State: s.jobs["2/p1"], Data: s.buildData("2/p1:aa"), SpeculationTime: 30 * time.Millisecond})
	actions, _ := s.machine.Advance(s.now)
	var statedTimesUs []uint32
	for _, action := range actions {
		if send, _ := action.(Send); send.Message.GetVote() != nil {
			statedTimesUs = append(statedTimesUs, send.Message.Pace.GetExecutionTimeUs())
		}
	}
	require.Equal(t, []uint32{40_000}, statedTimesUs)
}
