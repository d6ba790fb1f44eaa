package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchedBatchesStayWithinTheFreeBytesAndReleaseThem(t *testing.T) {
	f := newFixture(t, Options{})
	const depositCount = 20
	for round := range 8 {
		f.emitDeposits(1+round*depositCount, depositCount)
	}
	// This exceeds an empty batch, and is less than one with several events.
	const freeBytes = batchOverheadBytes + eventOverheadBytes
	require.True(t, f.client.prefetchedBytes.TryAcquire(maxPrefetchedBytes-freeBytes))
	events := f.collectEvents(Cursor{Round: 1}, ignoreBatch)
	requireAmounts(t, events, 1, 8*depositCount)
	start := f.addStream(Cursor{Round: events[0].Round})

	require.NoError(t, f.client.prefetchedBytes.Acquire(f.ctx, batchOverheadBytes))
	require.Nil(t, <-f.client.prefetchEvents(f.ctx, f.AdminKey, "claims", start, batchOverheadBytes),
		"a round that is larger than expected is kept")

	f.client.prefetchedBytes.Release(maxPrefetchedBytes - freeBytes)
	require.ErrorIs(t, f.client.FollowEvents(f.ctx, f.AdminKey, "claims", start, func(batch *EventBatch) error {
		require.False(t, f.client.prefetchedBytes.TryAcquire(maxPrefetchedBytes-batch.EstimateMemoryBytes()), "the later rounds are not charged")
		return errCaughtUp
	}), errCaughtUp)
	require.NoError(t, f.client.prefetchedBytes.Acquire(f.ctx, maxPrefetchedBytes))
}
