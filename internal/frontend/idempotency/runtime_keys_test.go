package idempotency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// After the key window, only first_attempt_unix_ms prevents a second execution.
func TestRecordWithoutARuntimeKeepsItsFirstAttempt(t *testing.T) {
	f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion2: true}))
	buildRequest := func(call client.Call) Request {
		request := f.buildRequest("key", call)
		request.IsKeyPerRuntime = true
		return request
	}
	original := buildRequest(incrementCall)
	firstAttemptUnixMs := time.Now().Add(-time.Minute).UnixMilli()
	// 50018ec leaves this record when it drops an expired transaction whose rounds are pruned.
	require.NoError(t, f.executor.records.writeRecord(original.id, &pb.IdempotencyRecord{
		CreationUnixMs: firstAttemptUnixMs, CallHash: original.CallHash[:], FirstAttemptUnixMs: firstAttemptUnixMs,
		HasUnresolvedAttempt: true, KeyWindowMs: time.Hour.Milliseconds(),
	}))
	deposit := buildRequest(client.Call{Runtime: "claims", Method: "deposit", Args: []byte(`{"deposit":"d1","party":"p","amount":1}`)})
	for _, isReplayed := range []bool{false, true} {
		outcome, err := f.executor.ExecuteOnce(t.Context(), deposit)
		require.NoError(t, err)
		require.Equal(t, isReplayed, outcome.Replayed)
	}
	edited := buildRequest(client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{"key":"counter","delta":2}`)})
	for _, request := range []Request{original, edited} {
		attempt, err := f.executor.BeginAttempt(t.Context(), request)
		require.NoError(t, err)
		transaction, err := attempt.BuildTransaction(t.Context(), nil)
		attempt.Abort()
		require.NoError(t, err)
		require.Equal(t, firstAttemptUnixMs, transaction.Body.IdempotencyKey.FirstAttemptUnixMs)
	}
}

func TestImportKeepsTheFirstAttemptOfARecordWithoutARuntime(t *testing.T) {
	source := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion2: true}))
	request := source.buildRequest("key", incrementCall)
	request.IsKeyPerRuntime = true
	firstAttemptUnixMs := time.Now().Add(-time.Minute).UnixMilli()
	// 50018ec leaves this record after a key conflict.
	require.NoError(t, source.executor.records.writeRecord(request.id, &pb.IdempotencyRecord{
		CreationUnixMs: firstAttemptUnixMs, FirstAttemptUnixMs: firstAttemptUnixMs, HasUnresolvedAttempt: true,
	}))
	f := newFixtureOn(t, source.Network)
	require.NoError(t, f.executor.ImportRecord(source.executor, request))
	require.Equal(t, firstAttemptUnixMs, f.buildTransaction(incrementCall).Body.IdempotencyKey.FirstAttemptUnixMs)
}
