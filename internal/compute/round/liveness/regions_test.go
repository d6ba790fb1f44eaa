package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *RegionMonitor) isLostAt(now time.Time) bool {
	isLost, _ := m.IsLost(now, "probed")
	return isLost
}

func (m *RegionMonitor) receiveReply(now time.Time, region string) {
	m.HandleMessage(region)
	m.HandleReply(now, region)
}

func TestSilentRegionIsLostOnlyAfterTheReplyOfAnother(t *testing.T) {
	start := time.Unix(1000, 0)
	for roundTrip, timeout := range map[time.Duration]time.Duration{time.Millisecond: minProbeTimeout, 150 * time.Millisecond: 300 * time.Millisecond} {
		var monitor RegionMonitor
		require.True(t, monitor.StartProbe(start, "probed"))
		require.False(t, monitor.isLostAt(start.Add(timeout)))
		monitor.receiveReply(start.Add(roundTrip), "other")
		require.False(t, monitor.isLostAt(start.Add(timeout-1)))
		require.True(t, monitor.isLostAt(start.Add(timeout)))
		require.False(t, monitor.isLostAt(start.Add(timeout+SuspicionLifetime)))
		monitor.HandleMessage("probed")
		require.False(t, monitor.isLostAt(start.Add(timeout)))
	}
}

func TestDistantRegionGetsTwiceItsOwnRoundTrip(t *testing.T) {
	const roundTrip = 120 * time.Millisecond
	var monitor RegionMonitor
	start := time.Unix(1000, 0)
	require.True(t, monitor.StartProbe(start, "probed"))
	monitor.receiveReply(start.Add(roundTrip), "probed")
	require.False(t, monitor.StartProbe(start.Add(minProbeInterval-1), "probed"))

	start = start.Add(minProbeInterval)
	require.True(t, monitor.StartProbe(start, "probed"))
	monitor.receiveReply(start, "other")
	require.False(t, monitor.isLostAt(start.Add(2*roundTrip-1)))
	require.True(t, monitor.isLostAt(start.Add(2*roundTrip)))
}
