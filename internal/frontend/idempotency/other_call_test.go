package idempotency

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var otherCall = client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{"key":"counter","delta":100}`)}

// storeUnsentTransaction leaves the record of a call that an outage has interrupted.
func (f *fixture) storeUnsentTransaction(request Request) {
	attempt, err := f.executor.BeginAttempt(f.t.Context(), request)
	require.NoError(f.t, err)
	require.NoError(f.t, attempt.prepareTransaction(f.t.Context()))
	attempt.Abort()
}

func TestInterruptedReuseOfAKeyDoesNotRefuseTheCallThatExecuted(t *testing.T) {
	for name, downtime := range map[string]time.Duration{"pending": 0, "expired": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			first := newFixture(t)
			second := newFixtureOn(t, first.Network)
			executed := first.requireValue("key", `{"value":1}`)
			second.storeUnsentTransaction(second.buildRequest("key", otherCall))
			require.NoError(t, second.executor.Close())
			second.ClockOffset.Store(int64(downtime))
			second.openExecutor()

			require.Equal(t, executed.Report, second.requireValue("key", `{"value":1}`).Report)
			_, err := second.executor.ExecuteOnce(t.Context(), second.buildRequest("key", otherCall))
			require.ErrorIs(t, err, client.ErrKeyConflict)
		})
	}
}

func TestPendingCallKeepsItsKeyIfItCanExecute(t *testing.T) {
	for _, options := range []mocknet.Options{{IsEngineVersion1: true}, {}} {
		f := newFixtureOn(t, mocknet.StartWithOptions(t, options))
		f.storeUnsentTransaction(f.buildRequest("key", incrementCall))
		other := f.buildRequest("key", otherCall)

		f.SetFault(mocknet.DropRequests, f.ComputeNodes...)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err := f.executor.ExecuteOnce(ctx, other)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorAs(t, err, new(*client.UnknownOutcomeError), "the error must not name the other call's transaction")

		f.SetFault(nil, f.ComputeNodes...)
		_, err = f.executor.ExecuteOnce(t.Context(), other)
		require.ErrorIs(t, err, client.ErrKeyConflict)
		require.True(t, f.requireValue("key", `{"value":1}`).Replayed)
	}
}

func TestKeyThatIsPendingInARetiredRuntimeConflictsInALiveOne(t *testing.T) {
	for _, options := range []mocknet.Options{{IsEngineVersion1: true}, {}} {
		f := newFixtureOn(t, mocknet.StartWithOptions(t, options))
		f.storeUnsentTransaction(f.buildRequest("key", incrementCall))
		retired := proto.CloneOf(f.Genesis.Runtimes[0])
		retired.Retired = true
		f.PutRow(protocol.TableRuntimes.Key("kv"), retired)
		f.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
			if request.(*pb.Request).GetSubmit() == nil {
				return answer()
			}
			return mocknet.RefuseRequests(pb.RefusalCode_REFUSAL_CODE_RETIRED)(request, answer)
		}, f.ComputeNodes...)
		require.NoError(t, f.executor.Close())
		f.openExecutor()

		_, err := f.executor.ExecuteOnce(t.Context(), f.buildRequest("key", client.Call{Runtime: "claims", Method: "deposit", Args: []byte(`{}`)}))
		require.ErrorIs(t, err, client.ErrKeyConflict)
		_, err = f.executor.ExecuteOnce(t.Context(), f.buildRequest("key", incrementCall))
		require.True(t, client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_RETIRED), "%v", err)
	}
}
