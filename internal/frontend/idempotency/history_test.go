package idempotency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

func TestUnavailableArchiveHostLeavesACallResumable(t *testing.T) {
	for name, test := range map[string]struct {
		options       mocknet.Options
		firstAttempt  time.Time
		isKeyDecisive bool
	}{
		"no key":                {options: mocknet.Options{IsEngineVersion1: true}},
		"after the key window":  {firstAttempt: time.Now().Add(-2 * protocol.DefaultKeyWindow)},
		"within the key window": {isKeyDecisive: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureOn(t, mocknet.StartWithOptions(t, test.options))
			request := f.buildRequest("", incrementCall).WithDerivedKey("derived")
			request.Call.FirstAttempt = test.firstAttempt
			f.storeUnsentTransaction(request)
			request.Call.FirstAttempt = time.Time{}
			require.NoError(t, f.executor.Close())
			f.FinalizeRound("kv")
			f.ClockOffset.Store(int64(8 * time.Minute))
			f.FirstRound.Store(f.FinalizeRound("kv").Number)
			f.SetFault(mocknet.DropRequests, f.ComputeNodes[0])
			f.openExecutor()

			if _, err := f.executor.ExecuteOnce(t.Context(), request); test.isKeyDecisive {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, client.ErrHostUnavailable)
				require.NotErrorIs(t, err, ErrOutcomePruned)
			}
			f.SetFault(nil, f.ComputeNodes[0])
			f.FirstRound.Store(0)
			outcome, err := f.executor.ExecuteOnce(t.Context(), request)
			require.NoError(t, err)
			require.JSONEq(t, `{"value":1}`, string(outcome.Result))
		})
	}
}

func TestRepetitionIsPermanentOnlyIfItsFirstExecutionWas(t *testing.T) {
	for _, isUpgraded := range []bool{true, false} {
		first := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion2: isUpgraded}))
		require.Equal(t, !isUpgraded, first.requireValue("key", `{"value":1}`).IsKeyPermanent)
		if isUpgraded {
			committees := first.ElectCommittee("kv", 2, 2, 1)
			committees.Current.EngineVersion = 3
			committees.Current.DescriptorHash = make([]byte, protocol.HashSize)
			first.PutRow(protocol.TableCommittees.Key("kv"), committees)
		}
		second := newFixtureOn(t, first.Network)
		// The second outcome is the stored one.
		for range 2 {
			require.Equal(t, !isUpgraded, second.requireValue("key", `{"value":1}`).IsKeyPermanent)
		}
	}
}

func TestOutcomeThatOnlyAnUnavailableHostHoldsIsNotReportedAsErased(t *testing.T) {
	t.Parallel()
	f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{Retention: time.Hour}))
	f.requireValue("key", `{"value":1}`)
	require.NoError(t, f.executor.EraseAllCalls(t.Context()))
	f.FirstRound.Store(f.FinalizeRound("kv").Number)
	f.SetFault(mocknet.DropRequests, f.ComputeNodes[0])
	_, err := f.executor.ExecuteOnce(t.Context(), f.buildRequest("key", incrementCall))
	require.ErrorIs(t, err, client.ErrHostUnavailable)

	f.SetFault(nil, f.ComputeNodes[0])
	f.FirstRound.Store(0)
	f.requireValue("key", `{"value":1}`)
}
