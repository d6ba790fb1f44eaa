package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/testing/fault"
)

const marginSeedCount = 6

// runMarginSeeds runs 9+6 of 25 hosts, with a handover in the fifth second.
func runMarginSeeds(t *testing.T, edit func(*Scenario), check func(seed int, result Result)) {
	buildScenario := func(seed int) Scenario {
		return buildShortScenario(func(s *Scenario) {
			s.Seed, s.PrimarySize, s.BackupSize = uint64(seed), 9, 6
			edit(s)
		})
	}
	RunAll(marginSeedCount, buildScenario, func(seed int, result Result) {
		assert.Nil(t, result.Violation, "seed=%d", seed)
		check(seed, result)
	})
}

// countSlowQuorums counts the rounds from LoadStart on that have waited for longer than minDelay.
func countSlowQuorums(result Result, minDelay time.Duration) (count int) {
	for _, timed := range result.QuorumDelays {
		if timed.ProposedAt > 3*time.Second && timed.Delay > minDelay {
			count++
		}
	}
	return count
}

// A runtime of engine 3 keeps the earlier quorum, under either protocol.
func TestSeedsKeepThePromisesUnderEngineVersion3(t *testing.T) {
	buildScenario := func(seed int) Scenario { return GenerateVersionedScenario(uint64(seed), uint32(3+seed%2), 3) }
	RunAll(quickSeedCount, buildScenario, func(seed int, result Result) {
		assert.Nil(t, result.Violation,
			"go run ./internal/testing/simulator/cmd/simulate replay --seed %d --protocol-version %d --engine-version 3", seed, 3+seed%2)
		assert.EqualValues(t, 3, result.FirstEngineVersion)
	})
}

func TestEightColludersInTheFirstSeatsAreConvicted(t *testing.T) {
	runMarginSeeds(t, func(s *Scenario) {
		s.EpochDuration = time.Hour
		s.Byzantine = listFirstSeats(8, fault.WrongRoot)
	}, func(seed int, result Result) { assert.Equal(t, 8, result.Marks[markConvicted], "seed=%d", seed) })
}

func TestNineColludersFailTheCheckOnlyInTheFirstSeats(t *testing.T) {
	scenario := buildShortScenario(func(s *Scenario) {
		s.PrimarySize, s.BackupSize, s.EpochDuration = 9, 6, time.Hour
		s.Byzantine = listFirstSeats(9, fault.WrongRoot)
	})
	violation := Run(scenario, nil).Violation
	require.NotNil(t, violation)
	require.Equal(t, checkRightResult, violation.Check)

	scenario.Byzantine[8].Seat = 9
	runWithoutViolation(t, scenario)
	scenario.EngineVersion = 3
	require.NotNil(t, Run(scenario, nil).Violation)
}

func TestFirstTenSeatsOfAMarginQuorumMayBeDead(t *testing.T) {
	runMarginSeeds(t, func(s *Scenario) {
		s.EpochDuration = time.Hour
		s.Byzantine = listFirstSeats(10, fault.Silent)
	}, func(seed int, result Result) { assert.Less(t, result.MaxStall, time.Second, "seed=%d", seed) })
}

func TestRoundsWithoutAFaultExecuteOnlyOnThePrimaries(t *testing.T) {
	runMarginSeeds(t, func(*Scenario) {}, func(seed int, result Result) {
		assert.Less(t, float64(result.ExecutionCount), 9.5*float64(result.RoundCount), "seed=%d", seed)
	})
}

func TestSlowMemberCostsTwoBackups(t *testing.T) {
	runMarginSeeds(t, func(s *Scenario) {
		s.EpochDuration = time.Hour
		s.Byzantine = []ByzantineSeat{{Seat: 3, Kind: fault.Slow}}
	}, func(seed int, result Result) {
		assert.Less(t, float64(result.ExecutionCount), 11.5*float64(result.RoundCount), "seed=%d", seed)
		assert.Zero(t, countSlowQuorums(result, 60*time.Millisecond), "seed=%d", seed)
	})
}

// Neither the reserve seats of the same site nor the next proposer need a timeout of their own.
func TestLostSiteCostsOneVoteTimeout(t *testing.T) {
	reserveCallCount := 0
	runMarginSeeds(t, func(s *Scenario) {
		s.Faults = []Fault{{Type: Kill, Target: TargetOtherSite, Start: 3500 * time.Millisecond, Duration: time.Hour}}
	}, func(seed int, result Result) {
		reserveCallCount += result.Marks[string(round.MarkReserveCalled)]
		assert.Zero(t, countSlowQuorums(result, 180*time.Millisecond), "seed=%d", seed)
		result.QuorumDelays = slices.DeleteFunc(result.QuorumDelays, func(timed QuorumDelay) bool { return timed.Epoch != 2 })
		assert.NotEmpty(t, result.QuorumDelays, "seed=%d", seed)
		assert.Zero(t, countSlowQuorums(result, 100*time.Millisecond), "seed=%d", seed)
	})
	require.Positive(t, reserveCallCount)
}

func TestReserveSeatsDoNotDelayATakeover(t *testing.T) {
	runMarginSeeds(t, func(s *Scenario) {
		s.EpochDuration = time.Hour
		s.TransactionsPerSecond = 100
		s.Faults = []Fault{{Type: Kill, Target: TargetProposerSite, Start: 4 * time.Second, Duration: time.Hour}}
	}, func(seed int, result Result) { assert.Less(t, result.MaxStall, 700*time.Millisecond, "seed=%d", seed) })
}
