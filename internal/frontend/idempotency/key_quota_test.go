package idempotency

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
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

func TestRefusalThatWasReportedAsFinalIsNotSignedAgain(t *testing.T) {
	f := newFixture(t)
	attempt, err := f.executor.BeginAttempt(t.Context(), f.buildRequest("refused", incrementCall))
	require.NoError(t, err)
	require.NoError(t, attempt.prepareTransaction(t.Context()))
	// Release 50018ec stores this record.
	f.executor.outcomes.enqueueOutcome(attempt.request.id, attempt.record, &verify.Report{Error: protocol.ErrorKeyQuotaExceeded}, attempt.Abort)

	f.requireValue("replacement", `{"value":1}`)
	_, err = f.executor.ExecuteOnce(t.Context(), f.buildRequest("refused", incrementCall))
	require.NoError(t, err)
	f.requireValue("next", `{"value":2}`)
}
