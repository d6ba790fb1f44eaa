package compute

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestRoundIntervalNeedsABusyMachineAndManyActiveRuntimes(t *testing.T) {
	const runtimeCount = 100
	now := time.Unix(1000, 0)
	times := cpuload.Times{Total: 1}
	pacer := newRoundPacer(func() (cpuload.Times, error) { return times, nil })
	measureInterval := func(activeCount int, utilization float64) time.Duration {
		var rounds []ledgerclient.Round
		for index := range activeCount {
			rounds = append(rounds, ledgerclient.Round{Header: &pb.RoundHeader{Input: &pb.RoundInput{Runtime: strconv.Itoa(index)}}})
		}
		for range 120 {
			now = now.Add(time.Second)
			times = cpuload.Times{Busy: times.Busy + utilization, Total: times.Total + 1}
			pacer.observeRounds(now, rounds, runtimeCount)
		}
		return pacer.getInterval().Round(time.Millisecond)
	}
	require.Less(t, measureInterval(runtimeCount, 0.25), protocol.MinBlockInterval)
	require.Equal(t, halfIdleRoundInterval, measureInterval(fullyPacedRuntimes, 0.5))
	require.Equal(t, protocol.MaxRoundInterval, measureInterval(runtimeCount, 1))
	require.Equal(t, protocol.MaxRoundInterval/2, measureInterval((maxUnpacedRuntimes+fullyPacedRuntimes)/2, 1))
	require.Equal(t, minRoundInterval, measureInterval(maxUnpacedRuntimes, 1))
	require.Equal(t, minRoundInterval, measureInterval(0, 1))
	pacer.observeRounds(now, nil, maxUnthrottledRuntimes)
	require.Zero(t, pacer.getInterval())
}
