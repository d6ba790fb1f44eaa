package statesync

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func newTestScheduler(streamCount int) *scheduler {
	var missing []protocol.KeyRange
	for index := range byte(streamCount) {
		missing = append(missing, protocol.KeyRange{Start: []byte{index}, End: []byte{index + 1}})
	}
	return newScheduler(missing, testChunkBytes)
}

func deliverAfter(s *scheduler, answered request, duration time.Duration) {
	s.handleDelivery(answered.startTime.Add(duration), answered, delivery{end: protocol.NewPointRange(answered.keys.Start).End, duration: duration})
}

func TestWindowGrowsOnlyWhileAPeerIsFast(t *testing.T) {
	s, now := newTestScheduler(2*maxStreams), time.Unix(0, 0)
	requireWindows := func(duration time.Duration, expected ...int) {
		for _, window := range expected {
			requests := s.planRequests(now, []string{"peer"})
			require.Len(t, requests, window)
			for _, answered := range requests {
				deliverAfter(s, answered, duration)
			}
		}
	}
	requireWindows(targetDuration/2, 1, 2, 4, 8, protocol.MaxChunkRequests, protocol.MaxChunkRequests)
	requireWindows(3*targetDuration, protocol.MaxChunkRequests, 1, 1)
}

func TestFailingPeerIsRetriedWithGrowingDelays(t *testing.T) {
	s, peers, now := newTestScheduler(1), []string{"peer"}, time.Unix(0, 0)
	for delay := minRetryDelay; delay < maxRetryDelay; delay *= 2 {
		s.handleFailure(now, s.planRequests(now, peers)[0], failureUnavailable)
		now = now.Add(delay)
		require.Empty(t, s.planRequests(now.Add(-time.Millisecond), peers))
	}
	s.handleFailure(now, s.planRequests(now, peers)[0], failureInvalid)
	require.Empty(t, s.planRequests(now.Add(banDuration-time.Second), peers))
	require.Len(t, s.planRequests(now.Add(banDuration), peers), 1)
}

func TestTimeoutGrowsForASlowLinkButNotForASlowPeer(t *testing.T) {
	s, peers, now := newTestScheduler(2), []string{"trickling", "honest"}, time.Unix(0, 0)
	requests := s.planRequests(now, peers)
	deliverAfter(s, requests[1], time.Millisecond)
	now = now.Add(minTimeout)
	s.handleFailure(now, requests[0], failureTimeout)

	now = now.Add(maxRetryDelay)
	requests = s.planRequests(now, peers)
	require.Len(t, requests, 2)
	for _, retried := range requests {
		require.Equal(t, "honest", retried.peer)
		require.Equal(t, minTimeout, retried.timeout)
		s.handleFailure(now.Add(minTimeout), retried, failureTimeout)
	}
	require.Equal(t, 2*minTimeout, s.planRequests(now.Add(time.Minute), peers)[0].timeout)
}

func TestSilentNodesOfOneOperatorCostOneTimeout(t *testing.T) {
	s := newTestScheduler(1)
	s.getOperator = func(peer string) string { return strings.TrimRight(peer, "0123456789") }
	var peers []string
	for index := range protocol.MaxNodesPerOperator {
		peers = append(peers, fmt.Sprint("silent", index))
	}
	peers = append(peers, "honest")
	now := time.Unix(0, 0)
	s.handleFailure(now.Add(minTimeout), s.planRequests(now, peers)[0], failureTimeout)
	require.Equal(t, "honest", s.planRequests(now.Add(time.Minute), peers)[0].peer)
}
