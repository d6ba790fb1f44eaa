package idempotency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecordOfATimedKeyEndsWithItsWindowAndTheCallExecutesOnce(t *testing.T) {
	const retention = 7 * 24 * time.Hour
	f := newFixture(t)
	call := incrementCall
	call.KeyTime = time.Now()
	timed := f.buildRequest("key", call)
	first, err := f.executor.ExecuteOnce(t.Context(), timed)
	require.NoError(t, err)
	f.requireValue("key", `{"value":2}`)

	countRows := func(age time.Duration) (count int) {
		now := call.KeyTime.Add(age)
		require.NoError(t, f.executor.ForgetKeys(t.Context(), now, now, retention))
		require.NoError(t, f.executor.records.visitRange([]byte{0}, []byte{0xff}, func(_, _ []byte) error { count++; return nil }))
		return count
	}
	const identityRows, permanentKeyRows = 1, 2
	require.Equal(t, identityRows+permanentKeyRows+1, countRows(first.KeyWindow-time.Second))
	require.Equal(t, identityRows+permanentKeyRows, countRows(first.KeyWindow+time.Second))

	// The runtime's clock has not moved, so it still knows the key.
	repeated, err := f.executor.ExecuteOnce(t.Context(), timed)
	require.NoError(t, err)
	require.True(t, repeated.Replayed)
	require.Equal(t, first.Report, repeated.Report)
}
