package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/testing/fault"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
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

// The proposer has never called the backups, so it cannot know that the quorum needs its own vote.
func TestWithdrawalFromACommitteeWithoutASpareSeatCostsOnlyItsDuration(t *testing.T) {
	t.Parallel()
	buildScenario := func(seed int) Scenario {
		return buildShortScenario(func(s *Scenario) {
			s.Seed = uint64(seed)
			s.NodeCount = 3
			s.PrimarySize = 2
			s.BackupSize = 1
			s.EpochDuration = time.Hour
			s.ExecutionTime = 60 * time.Millisecond
			s.ResendTimeout = 0
			s.Byzantine = []ByzantineSeat{{Seat: 2, Kind: fault.Silent}}
			s.Faults = []Fault{{Type: SlowLink, Target: TargetProposer, Start: 4 * time.Second, Duration: 3 * time.Second}}
		})
	}
	withdrawalCount := 0
	RunAll(24, buildScenario, func(seed int, result Result) {
		assert.Nil(t, result.Violation, "seed=%d", seed)
		assert.Less(t, result.MaxStall, 2*time.Second, "seed=%d", seed)
		withdrawalCount += result.Marks[string(round.MarkWithdrawn)]
	})
	require.Positive(t, withdrawalCount)
}

// Hosts without a member's seat get the proposer's departure, but none of its ordinary votes.
func TestHostsForwardToAWithdrawnProposerOnceItLeadsAgain(t *testing.T) {
	t.Parallel()
	result := runReference(t, func(s *Scenario) {
		s.Seed = 3
		s.NodeCount = 8
		s.PrimarySize = 3
		s.BackupSize = 2
		s.EpochDuration = 6 * time.Second
		s.Duration = 12 * time.Second
		s.ResendTimeout = 0
		s.FollowsHints = false
		s.Faults = []Fault{{Type: SlowJobs, Target: TargetProposer, Start: 4 * time.Second, Duration: time.Second}}
	})
	require.Equal(t, 1, result.Marks[string(round.MarkWithdrawn)])
	require.Equal(t, result.epochs[0].firstProposer, result.epochs[1].firstProposer)
	require.Less(t, slices.Max(result.Latencies[len(result.Latencies)-100:]), 550*time.Millisecond)
}

// Each withdrawal brings the role nearer to the faulty seats, which then hold it for seconds.
func TestFalsePacesCauseFewWithdrawalsInTheWholeCommittee(t *testing.T) {
	t.Parallel()
	result := runReference(t, func(s *Scenario) {
		s.NodeCount = s.PrimarySize + s.BackupSize
		s.EpochDuration = time.Hour
		s.Duration = 40 * time.Second
		s.ResendTimeout = 0
		s.Byzantine = listFirstSeats(1+s.BackupSize, Arbitrary)[1:]
		s.fixedStrategy = newEmptyRoundStrategy()
		s.fixedStrategy.paces = options[*pb.Pace]{fastestPace}
	})
	require.Positive(t, result.Marks[string(round.MarkWithdrawn)])
	require.LessOrEqual(t, result.Marks[string(round.MarkWithdrawn)], 5)
}

// The validators are much faster than the trip between the sites, which makes up a third of the proposer's wait.
func TestProposerDoesNotWithdrawBecauseItsVotersAreDistant(t *testing.T) {
	t.Parallel()
	result := runReference(t, func(s *Scenario) {
		s.NodeCount = s.PrimarySize + s.BackupSize
		s.RoundTrip = 200 * time.Millisecond
		s.BlockInterval = 30 * time.Millisecond
		s.ContinuousBlocks = false
	})
	require.Zero(t, result.Marks[string(round.MarkWithdrawn)])
}

// In this seed, a late block reaches all members while the votes are on their way.
func TestProposerDoesNotWithdrawBecauseOfABlockThatIsLateForAll(t *testing.T) {
	require.Zero(t, runWithoutViolation(t, GenerateScenario(401227)).Marks[string(round.MarkWithdrawn)])
}
