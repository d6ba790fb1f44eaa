package idempotency

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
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

func TestTimedKeyNeedsNoFsyncAndExecutesOnceAfterACrash(t *testing.T) {
	for _, losesRecords := range []bool{false, true} {
		f := newFixture(t)
		f.executor.syncs.syncLog = func() error { return errors.New("unexpected fsync") }
		call := incrementCall
		call.KeyTime = time.Now()
		timed := f.buildRequest("key", call)
		ctx, interrupt := context.WithCancel(t.Context())
		f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
			answer()
			interrupt()
			return nil
		}, f.ComputeNodes...)
		_, err := f.executor.ExecuteOnce(ctx, timed)
		var unknown *client.UnknownOutcomeError
		require.ErrorAs(t, err, &unknown)
		require.NoError(t, f.executor.Close())

		f.SetFault(nil, f.ComputeNodes...)
		if losesRecords {
			f.directory = t.TempDir()
		}
		f.openExecutor()
		roundCount := len(f.ListRounds("kv"))
		repeated, err := f.executor.ExecuteOnce(t.Context(), timed)
		require.NoError(t, err)
		require.True(t, repeated.Replayed)
		require.Equal(t, unknown.TransactionID.String(), repeated.TransactionID)
		require.Equal(t, losesRecords, len(f.ListRounds("kv")) > roundCount, "only a lost record needs a second transaction")
		f.requireValue("another key", `{"value":2}`)
	}
}
