package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
)

// The seats replace nobody against its will: the one takeover follows the withdrawal, and no seat complains.
func TestSlowProposerWithdraws(t *testing.T) {
	for faultType, withdrawalTime := range map[FaultType]time.Duration{SlowJobs: time.Second, SlowCPU: time.Second, SlowLink: 2 * time.Second} {
		for _, duration := range []time.Duration{withdrawalTime, 10 * time.Second} {
			t.Run(string(faultType)+"/"+duration.String(), func(t *testing.T) {
				t.Parallel()
				result := runWithFault(t, duration+2*time.Second, Fault{Type: faultType, Target: TargetProposer, Duration: duration})
				for _, mark := range []round.Mark{round.MarkWithdrawn, round.MarkTakeoverAttempted, round.MarkTakeoverCompleted} {
					require.Equal(t, 1, result.Marks[string(mark)], mark)
				}
				require.Zero(t, result.Marks[string(round.MarkComplained)])
				require.Less(t, result.MaxStall, 600*time.Millisecond)
			})
		}
	}
}

func TestProposerDoesNotWithdrawFromACommitteeThatIsAsSlow(t *testing.T) {
	for _, faultType := range []FaultType{SlowJobs, SlowCPU, SlowLink} {
		t.Run(string(faultType), func(t *testing.T) {
			t.Parallel()
			result := runWithFault(t, 12*time.Second, Fault{Type: faultType, Target: TargetAll, Duration: 10 * time.Second})
			require.Zero(t, result.Marks[string(round.MarkWithdrawn)])
			require.Zero(t, result.Marks[string(round.MarkTakeoverAttempted)])
		})
	}
}
