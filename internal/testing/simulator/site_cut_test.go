package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
)

func runSiteCut(t *testing.T, cut SiteCut) CutResult {
	cut.TransactionsPerSecond = 100
	plan, err := cut.Plan()
	require.NoError(t, err)
	result := plan.Run()
	require.Nil(t, result.Violation)
	return result
}

// Without a fault, the longest time between two answers is about 200 ms.
func TestSiteThatIsCutOffAcrossAHandoverCausesOneShortStall(t *testing.T) {
	for _, site := range CutSites {
		for _, seed := range []uint64{18, 22} {
			t.Run(fmt.Sprint(site, "/seed=", seed), func(t *testing.T) {
				t.Parallel()
				result := runSiteCut(t, SiteCut{Seed: seed, Site: site, Lead: 2 * time.Second, Duration: 4 * time.Second})
				assert.Less(t, result.Cut.Stall, 550*time.Millisecond)
				assert.Less(t, result.Handover.Stall, 300*time.Millisecond)
				assert.Less(t, result.Return.Stall, 300*time.Millisecond)
			})
		}
	}
}

// The returning members find their old proposer silent, and the returning successor lacks every round of the cut.
func TestSiteThatReturnsDuringAHandoverCausesNoLongStall(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			result := runSiteCut(t, SiteCut{Seed: seed, Site: CutSuccessor, Lead: 2900 * time.Millisecond, Duration: 3 * time.Second})
			assert.Less(t, result.Return.Stall, 400*time.Millisecond)
		})
	}
}

// A takeover in the old epoch and the activation coincide, so the members can enter the new epoch at different times.
func TestProposerThatIsCutOffJustBeforeAHandoverDoesNotSplitTheSeats(t *testing.T) {
	t.Parallel()
	plan, err := SiteCut{Seed: 6, Site: CutProposer, TransactionsPerSecond: 200, Lead: 200 * time.Millisecond, Duration: 3 * time.Second}.Plan()
	require.NoError(t, err)
	result := plan.Run()
	require.Nil(t, result.Violation)
	require.Less(t, result.Cut.MaxLatency, 1100*time.Millisecond)
}

// Two members get the new epoch just after the commitment of a takeover, and before the next message of its proposer.
func TestNewProposerInheritsNoSilenceAtAHandover(t *testing.T) {
	t.Parallel()
	plan, err := SiteCut{Seed: 228, Site: CutProposer, TransactionsPerSecond: 200, Lead: 200 * time.Millisecond, Duration: 3 * time.Second}.Plan()
	require.NoError(t, err)
	result := plan.Run()
	require.Nil(t, result.Violation)
	require.Less(t, result.Cut.MaxLatency, 1100*time.Millisecond)
}

// The other seats of its region answer the probes.
func TestPausedProposerDoesNotCountAsALostRegion(t *testing.T) {
	runMarginSeeds(t, func(s *Scenario) {
		s.EpochDuration = time.Hour
		s.Duration = 5 * time.Second
		s.Faults = []Fault{{Type: Pause, Target: TargetProposer, Start: 4 * time.Second, Duration: 280 * time.Millisecond}}
	}, func(seed int, result Result) {
		assert.Zero(t, result.Marks[string(round.MarkTakeoverAttempted)], "seed=%d", seed)
	})
}

// Seats 1 and 2 receive nothing, and claim their turns like seats that return from an outage.
func TestChallengersDoNotWaitForSeatsThatQuorumsHaveLongSkipped(t *testing.T) {
	const shutdownTime = 7 * time.Second
	runMarginSeeds(t, func(s *Scenario) {
		s.EpochDuration, s.TransactionsPerSecond = time.Hour, 100
		s.Faults = []Fault{{Type: Shutdown, Target: TargetProposer, Start: shutdownTime, Duration: time.Hour}}
		s.startExtraLoad = func(s *simulation) {
			for _, member := range s.consensus.latest.committees.Current.Members[1:3] {
				behind := s.hostsByName[member.Node][0]
				s.holdFault(&behind.endpoint, BlockInput, s.Duration-s.LoadStart)
				s.schedule(shutdownTime-s.LoadStart, func() {
					behind.process.performAction(round.Send{To: behind.process.peers, Message: round.NewHeartbeat()})
				})
			}
		}
	}, func(seed int, result Result) {
		assert.Greater(t, result.markedAt[round.MarkTakeoverCompleted], shutdownTime, "seed=%d", seed)
		assert.Less(t, result.markedAt[round.MarkTakeoverCompleted], shutdownTime+200*time.Millisecond, "seed=%d", seed)
	})
}

// In these seeds, a round without a quorum stays in the window, so every epoch of the idle runtime ends with a handover.
func TestIdleRuntimeProbesNoRegion(t *testing.T) {
	t.Parallel()
	runWithoutViolation(t, GenerateScenario(2551))
	runWithoutViolation(t, GenerateScenario(21948))
	runWithoutViolation(t, GenerateVersionedScenario(9222, 2, 2))
}
