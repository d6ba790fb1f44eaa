package idempotency

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var incrementCall = client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{"key":"counter","delta":1}`)}

type fixture struct {
	*mocknet.Network
	t         *testing.T
	directory string
	executor  *Executor
}

func newFixture(t *testing.T) *fixture { return newFixtureOn(t, mocknet.Start(t)) }

func newFixtureOn(t *testing.T, network *mocknet.Network) *fixture {
	f := &fixture{Network: network, t: t, directory: t.TempDir()}
	f.openExecutor()
	t.Cleanup(func() { assert.NoError(t, f.executor.Close()) })
	return f
}

func (f *fixture) openExecutor() {
	// These options let a client work while the network's clock is eight minutes ahead.
	options := client.Options{MaxStaleness: time.Hour, TransactionLifetime: time.Duration(f.ClockOffset.Load()) + time.Minute}
	networkClient, err := client.New(f.Genesis, options)
	require.NoError(f.t, err)
	f.t.Cleanup(networkClient.Close)
	f.executor, err = Open(f.directory, networkClient, f.AdminKey)
	require.NoError(f.t, err)
}

func (f *fixture) buildRequest(key string, call client.Call) Request {
	call.IdempotencyKey = key
	request, err := NewRequest(f.Chain.Chain.DeriveAccountSecret(f.AdminKey), call)
	assert.NoError(f.t, err)
	return request
}

func (f *fixture) requireValue(key, expectedResult string) *Outcome {
	outcome, err := f.executor.ExecuteOnce(f.t.Context(), f.buildRequest(key, incrementCall))
	require.NoError(f.t, err)
	require.JSONEq(f.t, expectedResult, string(outcome.Result))
	return outcome
}

func TestConcurrentUsesOfOneKeyExecuteOnce(t *testing.T) {
	f := newFixture(t)
	var calls sync.WaitGroup
	for range 50 {
		calls.Go(func() {
			if outcome, err := f.executor.ExecuteOnce(t.Context(), f.buildRequest("key", incrementCall)); assert.NoError(t, err) {
				assert.JSONEq(t, `{"value":1}`, string(outcome.Result))
			}
		})
	}
	calls.Wait()
	require.False(t, f.requireValue("another key", `{"value":2}`).Replayed)
	for _, different := range []client.Call{
		{Runtime: "claims", Method: "increment", Args: incrementCall.Args},
		{Runtime: "kv", Method: "put", Args: incrementCall.Args},
		{Runtime: "kv", Method: "increment", Args: []byte(`{}`)},
		{Runtime: "kv", Method: "increment", Args: incrementCall.Args, Target: f.AdminKey.PublicBytes()},
	} {
		_, err := f.executor.ExecuteOnce(t.Context(), f.buildRequest("key", different))
		require.ErrorIs(t, err, client.ErrKeyConflict)
	}
}

func TestCallReturnsBeforeItsOutcomeIsStored(t *testing.T) {
	f := newFixture(t)
	paused, resumeWriter := context.WithCancel(t.Context())
	defer resumeWriter()
	f.executor.outcomes.queue <- func() { <-paused.Done() }
	first := f.requireValue("key", `{"value":1}`)

	// Close stores the outcome, so the repetition needs no network.
	resumeWriter()
	require.NoError(t, f.executor.Close())
	f.openExecutor()
	f.executor.client.Close()
	require.Equal(t, first.TransactionID, f.requireValue("key", `{"value":1}`).TransactionID)
}

func TestInterruptedCallExecutesOnceAfterRestart(t *testing.T) {
	t.Run("engine 1", func(t *testing.T) { testInterruptedCall(t, mocknet.Options{IsEngineVersion1: true}) })
	t.Run("engine 2", func(t *testing.T) { testInterruptedCall(t, mocknet.Options{}) })
}

func testInterruptedCall(t *testing.T, options mocknet.Options) {
	for name, c := range map[string]struct {
		delivered bool
		downtime  time.Duration
	}{
		"answer lost": {true, 0}, "answer lost, expired": {true, 2 * time.Minute}, "answer lost, ID pruned": {true, 8 * time.Minute},
		"request lost": {false, 0}, "request lost, expired": {false, 2 * time.Minute}, "request lost, ID pruned": {false, 8 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureOn(t, mocknet.StartWithOptions(t, options))
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
				if c.delivered {
					answer()
				}
				interrupt()
				return nil
			}, f.ComputeNodes...)
			_, err := f.executor.ExecuteOnce(ctx, f.buildRequest("key", incrementCall))
			require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
			require.NoError(t, f.executor.Close())

			f.ClockOffset.Store(int64(c.downtime))
			f.SetFault(nil, f.ComputeNodes...)
			f.openExecutor()
			require.Equal(t, c.delivered || c.downtime == 0, f.requireValue("key", `{"value":1}`).Replayed)
			f.requireValue("another key", `{"value":2}`)
		})
	}
}

func TestKeyIsForgottenOnlyWhenBothClocksAgree(t *testing.T) {
	f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion1: true}))
	f.requireValue("key", `{"value":1}`)
	now := time.Now()
	later := now.Add(2 * time.Hour)
	require.NoError(t, f.executor.ForgetKeys(t.Context(), later, now, time.Hour))
	require.NoError(t, f.executor.ForgetKeys(t.Context(), now, later, time.Hour))
	f.requireValue("key", `{"value":1}`)
	require.NoError(t, f.executor.ForgetKeys(t.Context(), later, later, time.Hour))
	f.requireValue("key", `{"value":2}`)
}

func TestKeyFirstUsedWithASlowClockIsKeptFromItsExecution(t *testing.T) {
	const retention = 7 * 24 * time.Hour
	f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion1: true}))
	request := f.buildRequest("key", incrementCall)
	skewedTime := time.Now().Add(-retention - 24*time.Hour)
	expired, err := f.executor.client.SignWithNonce(f.AdminKey, incrementCall, [protocol.NonceSize]byte{}, skewedTime)
	require.NoError(t, err)
	callHash := request.HashCallVersion1()
	require.NoError(t, f.executor.records.writeRecord(request.id, &pb.IdempotencyRecord{
		CreationUnixMs: skewedTime.UnixMilli(), CallHash: callHash[:], Transaction: expired.Signed,
	}))

	f.requireValue("key", `{"value":1}`)
	require.NoError(t, f.executor.ForgetKeys(t.Context(), time.Now(), time.Now(), retention))
	f.requireValue("key", `{"value":1}`)
}

func TestSlowClockStoresNothing(t *testing.T) {
	f := newFixture(t)
	f.ClockOffset.Store(int64(8 * 24 * time.Hour))
	f.CommitBlock()
	request := f.buildRequest("key", incrementCall)
	_, err := f.executor.ExecuteOnce(t.Context(), request)
	require.ErrorIs(t, err, ErrClockSkew)
	stored, err := f.executor.InspectRecord(request)
	require.NoError(t, err)
	require.Zero(t, stored)
}

func TestTwoExecutorsShareTheirKeys(t *testing.T) {
	first := newFixture(t)
	second := newFixtureOn(t, first.Network)
	executed := first.requireValue("key", `{"value":1}`)

	different := client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{"key":"counter","delta":2}`)}
	_, err := second.executor.ExecuteOnce(t.Context(), second.buildRequest("key", different))
	require.ErrorIs(t, err, client.ErrKeyConflict)
	repeated := second.requireValue("key", `{"value":1}`)
	require.True(t, repeated.Replayed)
	require.Equal(t, executed.Report, repeated.Report)
}

func TestKeyDecidesAnInterruptedCallWhoseRoundsArePruned(t *testing.T) {
	f := newFixture(t)
	request := f.buildRequest("", incrementCall).WithDerivedKey("key")
	attempt, err := f.executor.BeginAttempt(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, attempt.prepareTransaction(t.Context()))
	attempt.Abort()
	require.NoError(t, f.executor.Close())

	f.FinalizeRound("kv")
	f.ClockOffset.Store(int64(8 * time.Minute))
	f.FirstRound.Store(f.FinalizeRound("kv").Number)
	f.openExecutor()
	outcome, err := f.executor.ExecuteOnce(t.Context(), request)
	require.NoError(t, err)
	require.JSONEq(t, `{"value":1}`, string(outcome.Result))
	// Nothing proved that the first transaction did not execute, so the second must carry its time.
	record, err := f.executor.records.readRecord(attempt.request.id)
	require.NoError(t, err)
	require.Equal(t, attempt.transaction.Body.IdempotencyKey.FirstAttemptUnixMs, record.FirstAttemptUnixMs)
}

func TestDirectoryOfAnotherAccountIsRefused(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.executor.Close())
	_, err := Open(f.directory, f.executor.client, protocol.GeneratePrivateKey())
	require.ErrorContains(t, err, "account="+f.AdminKey.Public().String()+", expected")
	f.openExecutor()
}

func TestExpiredAttemptResetsTheFirstAttemptTimeOnlyOfADerivedKey(t *testing.T) {
	f := newFixture(t)
	chosen := f.buildRequest("key", incrementCall)
	derived := f.buildRequest("", incrementCall).WithDerivedKey("derived")
	expiringClient, err := client.New(f.Genesis, client.Options{TransactionLifetime: time.Second})
	require.NoError(t, err)
	t.Cleanup(expiringClient.Close)
	f.executor.client = expiringClient
	firstAttempt := time.Now().Add(-2 * protocol.DefaultKeyWindow)
	for _, request := range []Request{chosen, derived} {
		request.Call.FirstAttempt = firstAttempt
		attempt, err := f.executor.BeginAttempt(t.Context(), request)
		require.NoError(t, err)
		require.NoError(t, attempt.prepareTransaction(t.Context()))
		attempt.Abort()
	}
	require.NoError(t, f.executor.Close())
	time.Sleep(time.Second)

	f.openExecutor()
	retryCall := func(request Request) (firstAttemptUnixMs int64) {
		_, err := f.executor.ExecuteOnce(t.Context(), request)
		require.NoError(t, err)
		record, release, err := f.executor.acquireRecord(t.Context(), &request)
		require.NoError(t, err)
		release()
		return record.FirstAttemptUnixMs
	}
	// Only with the original time does a runtime refuse a key that it has executed for another client and pruned.
	require.Equal(t, firstAttempt.UnixMilli(), retryCall(chosen))
	require.Greater(t, retryCall(derived), firstAttempt.UnixMilli())
}
