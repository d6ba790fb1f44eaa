package idempotency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (f *fixture) buildTransaction(call client.Call) *protocol.Transaction {
	attempt, err := f.executor.BeginAttempt(f.t.Context(), f.buildRequest("key", call))
	require.NoError(f.t, err)
	defer attempt.Abort()
	transaction, err := attempt.BuildTransaction(f.t.Context(), nil)
	require.NoError(f.t, err)
	return transaction
}

func TestFirstCallAfterAnUpgradeFromEngineVersion1HasItsKey(t *testing.T) {
	for name, isAnnounced := range map[string]bool{"announced": true, "idle client": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion1: true}))
			committees := f.ElectCommittee("kv", 1, 2, 1)
			upgraded := &pb.Committee{Epoch: 2, Members: committees.Current.Members, Quorum: 2, EngineVersion: 3}
			if isAnnounced {
				committees.Next = upgraded
				f.PutRow(protocol.TableCommittees.Key("kv"), committees)
			}
			require.Nil(t, f.buildTransaction(incrementCall).Body.IdempotencyKey)
			f.PutRow(protocol.TableCommittees.Key("kv"), &pb.RuntimeCommittees{Current: upgraded})
			if !isAnnounced {
				// This is the lifetime of a routing table.
				time.Sleep(5 * time.Second)
			}
			require.NotNil(t, f.buildTransaction(incrementCall).Body.IdempotencyKey)
		})
	}
}

// Engine version 3 refuses only the first attempts up to the last round of version 1.
func TestCallWithoutItsKeyIsNotSignedBeforeItsFirstAttempt(t *testing.T) {
	f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{IsEngineVersion1: true}))
	call := incrementCall
	call.FirstAttempt = time.Now().Add(time.Second)
	f.buildTransaction(call)
	require.False(t, time.Now().Before(call.FirstAttempt))
}
