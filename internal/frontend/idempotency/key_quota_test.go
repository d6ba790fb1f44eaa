package idempotency

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

func TestRefusalForTheKeyQuotaIsNoOutcome(t *testing.T) {
	f := newFixture(t)
	f.requireValue("first", `{"value":1}`)
	f.SetStateQuota("kv", 100)
	_, err := f.executor.ExecuteOnce(t.Context(), f.buildRequest("refused", incrementCall))
	require.ErrorIs(t, err, client.ErrKeyQuotaExceeded)
	require.ErrorAs(t, err, new(*client.UnknownOutcomeError))

	// The executor does not learn of this transaction's refusal.
	attempt, err := f.executor.BeginAttempt(t.Context(), f.buildRequest("interrupted", incrementCall))
	require.NoError(t, err)
	require.NoError(t, attempt.prepareTransaction(t.Context()))
	attempt.Abort()
	_, err = f.executor.client.SubmitTransaction(t.Context(), attempt.transaction)
	require.ErrorIs(t, err, client.ErrKeyQuotaExceeded)
	_, err = f.executor.client.FetchReceipt(t.Context(), f.AdminKey, "kv", attempt.transaction.ID)
	require.ErrorIs(t, err, client.ErrKeyQuotaExceeded)

	f.SetStateQuota("kv", 0)
	require.False(t, f.requireValue("refused", `{"value":2}`).Replayed)
	require.False(t, f.requireValue("interrupted", `{"value":3}`).Replayed)
}

func TestRefusalThatIsStoredAsAnOutcomeIsSignedAgain(t *testing.T) {
	f := newFixture(t)
	attempt, err := f.executor.BeginAttempt(t.Context(), f.buildRequest("refused", incrementCall))
	require.NoError(t, err)
	require.NoError(t, attempt.prepareTransaction(t.Context()))
	// Release 50018ec stores this record.
	f.executor.outcomes.enqueueOutcome(attempt.request.id, attempt.record, &verify.Report{Error: protocol.ErrorKeyQuotaExceeded}, attempt.Abort)

	require.False(t, f.requireValue("refused", `{"value":1}`).Replayed)
	require.True(t, f.requireValue("refused", `{"value":1}`).Replayed)
}

func TestStoredRefusalKeepsTheFirstAttemptOfACallThatMayHaveExecuted(t *testing.T) {
	readFirstAttempt := func(prefix byte, hasUnresolvedAttempt bool) int64 {
		record, err := decodeRecord(prefix, protocol.Marshal(&pb.IdempotencyRecord{
			Report: []byte(`{"error":"key_quota_exceeded"}`), KeyWindowMs: 1, FirstAttemptUnixMs: 7, HasUnresolvedAttempt: hasUnresolvedAttempt,
		}))
		require.NoError(t, err)
		return record.FirstAttemptUnixMs
	}
	require.EqualValues(t, 7, readFirstAttempt(chosenKeyPrefix, false))
	require.EqualValues(t, 7, readFirstAttempt(derivedKeyPrefix, true))
	require.Zero(t, readFirstAttempt(derivedKeyPrefix, false))
}
