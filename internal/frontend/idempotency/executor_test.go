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
	"github.com/maren-ledger/maren/protocol"
)

var incrementCall = client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{"key":"counter","delta":1}`)}

type fixture struct {
	*mocknet.Network
	t         *testing.T
	directory string
	executor  *Executor
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Network: mocknet.Start(t), t: t, directory: t.TempDir()}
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

func (f *fixture) requireValue(key, expectedResult string) *Outcome {
	outcome, err := f.executor.ExecuteOnce(f.t.Context(), key, incrementCall)
	require.NoError(f.t, err)
	require.JSONEq(f.t, expectedResult, string(outcome.Result))
	return outcome
}

func TestConcurrentUsesOfOneKeyExecuteOnce(t *testing.T) {
	f := newFixture(t)
	var calls sync.WaitGroup
	for range 50 {
		calls.Go(func() {
			if outcome, err := f.executor.ExecuteOnce(t.Context(), "key", incrementCall); assert.NoError(t, err) {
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
		_, err := f.executor.ExecuteOnce(t.Context(), "key", different)
		require.ErrorIs(t, err, ErrKeyReused)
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
	for name, c := range map[string]struct {
		delivered bool
		downtime  time.Duration
	}{
		"answer lost": {true, 0}, "answer lost, expired": {true, 2 * time.Minute}, "answer lost, ID pruned": {true, 8 * time.Minute},
		"request lost": {false, 0}, "request lost, expired": {false, 2 * time.Minute}, "request lost, ID pruned": {false, 8 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
				if c.delivered {
					answer()
				}
				interrupt()
				return nil
			}, f.ComputeNodes...)
			_, err := f.executor.ExecuteOnce(ctx, "key", incrementCall)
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

func TestOnlyOldKeysAreForgotten(t *testing.T) {
	f := newFixture(t)
	f.requireValue("key", `{"value":1}`)
	require.NoError(t, f.executor.ForgetKeys(t.Context(), time.Now().Add(-time.Hour)))
	f.requireValue("key", `{"value":1}`)
	require.NoError(t, f.executor.ForgetKeys(t.Context(), time.Now().Add(time.Hour)))
	f.requireValue("key", `{"value":2}`)
}

func TestDirectoryOfAnotherAccountIsRefused(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.executor.Close())
	_, err := Open(f.directory, f.executor.client, protocol.GeneratePrivateKey())
	require.ErrorContains(t, err, "account="+f.AdminKey.Public().String()+", expected")
	f.openExecutor()
}
