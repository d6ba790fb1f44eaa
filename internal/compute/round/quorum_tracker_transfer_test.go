package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
)

// startTransferScenario has executed a round, for which only the seats of the proposer's region have voted.
func startTransferScenario(t *testing.T, transactionCount int, busyCores float64) *scenario {
	s := startLargeScenario(t, "start node=p1 primary=(p1,p2,p3,p4,p5) backup=(b1,b2) reserve=(r1,r2,r3,r4,r5,r6,r7) margin")
	s.view.Regions = map[string]string{}
	for _, host := range s.view.Hosts {
		s.view.Regions[host] = host
	}
	s.view.Regions["p2"], s.view.Regions["p3"] = "p1", "p1"
	s.view.Height++
	s.machine.HandleLedger(s.now, s.view)
	s.advanceBy(2 * time.Second)
	s.machine.SetCPUUsage(liveness.CPUUsage{CoreCount: 8, BusyCores: busyCores})
	s.addBacklog("a", transactionCount)
	s.advanceBy(100 * time.Millisecond)
	s.runLine("result header=2/p1:aa", 0)
	s.runLine("vote from=(p2,p3) header=2/p1:aa", 0)
	return s
}

func TestVotesOfTheOwnRegionMakeNoOtherSeatUnresponsiveInALargeRound(t *testing.T) {
	require.Contains(t, startTransferScenario(t, minLargeRoundOutcomes-1, 1).advanceBy(300*time.Millisecond), "r1")
	output := startTransferScenario(t, minLargeRoundOutcomes, 1).advanceBy(300 * time.Millisecond)
	require.Contains(t, output, "b1")
	require.NotContains(t, output, "r1")
}

func TestBusyLeaderTreatsASmallRoundLikeALargeOne(t *testing.T) {
	s := startTransferScenario(t, minLargeRoundOutcomes-1, 4)
	require.NotContains(t, s.advanceBy(300*time.Millisecond), "r1")
}

func TestLargeBatchGetsTimeForItsTransfer(t *testing.T) {
	const transactionCount = 8000
	s := startTransferScenario(t, transactionCount, 1)
	candidate := s.machine.window.rounds[2].candidates[0]
	transferTime := time.Duration(4*len(candidate.proposal.Batch)) * time.Second / minUplinkBytesPerSecond
	require.Greater(t, transferTime, 50*time.Millisecond)
	smallDelay := startTransferScenario(t, minLargeRoundOutcomes-1, 1).measureBackupDelay()
	require.InDelta(t, smallDelay+transferTime, s.measureBackupDelay(), float64(2*time.Millisecond))
}

func TestOnlyABusyLeaderWaitsLongerOnceHalfAQuorumHasVoted(t *testing.T) {
	measureDelay := func(busyCores float64) time.Duration {
		s := startTransferScenario(t, 8000, busyCores)
		s.runLine("vote from=(p4) header=2/p1:aa", 0)
		return s.measureBackupDelay()
	}
	// The round was proposed 100 ms before the votes.
	require.InDelta(t, measureDelay(1)+50*time.Millisecond, measureDelay(4), float64(2*time.Millisecond))
}

func (s *scenario) measureBackupDelay() (delay time.Duration) {
	const firstBackupSeat = 5
	for ; delay < time.Second && !s.machine.window.rounds[2].candidates[0].requestedSeats.Has(firstBackupSeat); delay += time.Millisecond {
		s.advanceBy(time.Millisecond)
	}
	return delay
}
