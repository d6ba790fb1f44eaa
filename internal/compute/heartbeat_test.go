package compute

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestHeartbeatsRepeatUntilTheNextSchedule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentCount atomic.Int64
		sender := newHeartbeatSender()
		go sender.sendUntilDone(t.Context(), func(recipients []string) { sentCount.Add(int64(len(recipients))) })
		sender.setSchedule([]string{"compute-0"})
		time.Sleep(10*liveness.HeartbeatInterval + 1)
		sender.setSchedule(nil)
		time.Sleep(time.Minute)
		require.EqualValues(t, 10, sentCount.Load())
	})
}

func TestAlertOvertakesABacklogOfForwardedTransactions(t *testing.T) {
	network := mocknet.Start(t)
	r := startServingReplica(t, network)
	require.True(t, r.peers.findPeer("compute-2").budget.forwarding.freeBytes.TryAcquire(maxForwardedBytes))
	for range cap(r.admissionSlots) {
		r.admissionSlots <- struct{}{}
	}
	alerted := network.SignCall("kv", "put", `{"key":"key","value":1}`)
	alert := &pb.ForwardedTransactions{Overdue: true, Transactions: []*pb.Signed{alerted.Signed}}
	envelope := &pb.PeerEnvelope{Runtime: "kv", Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Transactions{Transactions: alert}}}
	require.NoError(t, newPeerService(r.node).handleEnvelope(t.Context(), "compute-2", envelope, nil))
	require.Equal(t, 1, r.getStatus().PoolTransactions)
}
