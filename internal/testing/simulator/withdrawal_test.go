package simulator

import (
	"fmt"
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

// buildBacklogScenario keeps every round of 9+6 full from the fourth second on. A round takes a voter about 130 ms.
func buildBacklogScenario(seed int, faults ...Fault) Scenario {
	return buildShortScenario(func(s *Scenario) {
		s.Seed, s.NodeCount, s.PrimarySize, s.BackupSize = uint64(seed), 16, 9, 6
		s.EpochDuration, s.Duration = time.Hour, 7*time.Second
		s.MaxBatchTransactions, s.TransactionTime, s.TransactionsPerSecond = 16, 8*time.Millisecond, 150
		s.CoreCount, s.FollowsHints, s.ResendTimeout = 2, false, 0
		s.Faults = faults
	})
}

// The proposer's first slow round alone takes over a second.
func TestSlowProposerWithdrawsWithinASecondUnderABacklog(t *testing.T) {
	t.Parallel()
	slowdown := Fault{Type: SlowCPU, Target: TargetProposer, Start: 5 * time.Second, Duration: time.Hour}
	RunAll(4, func(seed int) Scenario { return buildBacklogScenario(seed, slowdown) }, func(seed int, result Result) {
		assert.Nil(t, result.Violation, "seed=%d", seed)
		assert.Equal(t, 1, result.Marks[string(round.MarkTakeoverCompleted)], "seed=%d", seed)
		assert.InDelta(t, slowdown.Start+500*time.Millisecond, result.markedAt[round.MarkWithdrawn], float64(500*time.Millisecond), "seed=%d", seed)
	})
}

// On one core, the proposer's admissions make it slower than its voters, whoever it is.
func TestOverloadOfAWholeCommitteeCausesFewTakeovers(t *testing.T) {
	t.Parallel()
	buildScenario := func(seed int) Scenario {
		s := buildBacklogScenario(seed, Fault{Type: SlowCPU, Target: TargetAll, Start: 4 * time.Second, Duration: time.Hour})
		s.CoreCount, s.Duration, s.TransactionsPerSecond = 1+seed%2, 24*time.Second, 40
		return s
	}
	RunAll(4, buildScenario, func(seed int, result Result) {
		assert.Nil(t, result.Violation, "seed=%d", seed)
		assert.LessOrEqual(t, result.Marks[string(round.MarkTakeoverCompleted)], 1, "seed=%d", seed)
		assert.LessOrEqual(t, result.Marks[string(round.MarkWithdrawn)], 1, "seed=%d", seed)
	})
}

func TestStarvedSuccessorDeclinesItsTerm(t *testing.T) {
	for _, seed := range []uint64{3, 4, 5} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			handover := NewHandover(seed, 100)
			s := handover.BuildScenario(HandoverCase{IsIncoming: true, Type: SlowJobs}, -time.Second)
			result := runWithoutViolation(t, s)
			require.Equal(t, 1, result.Marks[string(round.MarkWithdrawn)])
			require.Less(t, slices.Max(result.Latencies), slices.Max(handover.Baseline.Latencies)+100*time.Millisecond)
		})
	}
}

// In this seed, two backups in the proposer's site complete the first quorums, and the only other primary is 150 ms away.
func TestProposerDoesNotWithdrawBecauseItsOnlyVoterIsDistant(t *testing.T) {
	require.Zero(t, runWithoutViolation(t, GenerateVersionedScenario(9285, 2, 2)).Marks[string(round.MarkWithdrawn)])
}

// Every vote is late at a round trip of 150 ms, so the proposer calls the reserve seats after a timeout. They measure
// shorter finalization times than the primaries.
func TestProposerDoesNotWithdrawBecauseOfSeatsThatItCallsLate(t *testing.T) {
	t.Parallel()
	seeds := []uint64{2007, 2013, 2059, 2116, 2154, 2231}
	buildScenario := func(index int) Scenario {
		s := GenerateScenario(1968)
		s.Seed = seeds[index]
		return s
	}
	RunAll(len(seeds), buildScenario, func(index int, result Result) { assert.Nil(t, result.Violation, "seed=%d", seeds[index]) })
}
