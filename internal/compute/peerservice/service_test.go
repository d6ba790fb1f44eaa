package peerservice

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/peers"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// stubRuntime accepts every message but a vote.
type stubRuntime struct {
	*peers.Set
	alertCount int
}

func (*stubRuntime) SubmitForwarded([]*pb.SubmitRequest) time.Duration { return 0 }

func (r *stubRuntime) SubmitAlert(string, *pb.ForwardedTransactions) time.Duration {
	r.alertCount++
	return 0
}

func (*stubRuntime) HandlePeerMessage(_ string, message *pb.PeerMessage) bool {
	return message.GetVote() == nil
}

func (*stubRuntime) EstimateUnfinalizedBytes(*pb.RoundsRequest) int { return 0 }

func startService(t *testing.T) (*Service, *stubRuntime) {
	ledger, err := ledgerclient.New(mocknet.Start(t).Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	t.Cleanup(ledger.Close)
	connections := transport.NewConnections(protocol.GeneratePrivateKey(), ledger.GetRegistry)
	t.Cleanup(connections.Close)
	hosted := &stubRuntime{Set: peers.NewSet(peers.Config{Node: "compute-1", Runtime: "kv", Ledger: ledger, Links: peers.NewLinks(ledger, connections, nil)})}
	t.Cleanup(hosted.Close)
	hosted.UpdateHosts(nil)
	findRuntime := func(name string) (Runtime, bool) { return hosted, name == "kv" }
	return New(Config{GetRegistry: ledger.GetRegistry, FindRuntime: findRuntime}), hosted
}

// exhaustAllowance puts an allowance into a debt that outlasts the test.
func exhaustAllowance(t *testing.T, allowance *ratelimit.Allowance) {
	require.NoError(t, allowance.BeginTask(t.Context()))
	allowance.EndTask(10 * time.Minute)
}

func TestEveryPeerMessageWaitsForTheBudgetOfItsOperator(t *testing.T) {
	service, hosted := startService(t)
	budget := hosted.FindPeer("compute-2").Budget
	exhaustAllowance(t, budget.HostMessages)
	require.NoError(t, budget.Forwarding.AcquireBytes(t.Context(), peers.MaxForwardedBytes))
	exhaustAllowance(t, service.strayMessages.Get(hosted.GetOperators()["compute-2"]))
	queue := newForwardingQueue(t.Context(), Runtime.SubmitForwarded)
	defer queue.close()

	for _, message := range mocknet.ListKinds(&pb.PeerMessage{}) {
		_, isDeclared := estimateMessageCost(hosted, message)
		require.True(t, isDeclared, "add %T to estimateMessageCost", message.Kind)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		for _, runtime := range []string{"kv", "unknown"} {
			envelope := &pb.PeerEnvelope{Runtime: runtime, Message: message}
			require.ErrorIs(t, service.handleEnvelope(ctx, "compute-2", envelope, queue), context.DeadlineExceeded, "%T", message.Kind)
			require.NoError(t, service.handleEnvelope(t.Context(), "compute-3", envelope, queue), "%T", message.Kind)
		}
		cancel()
	}
}

func TestInvalidMessageCostsItsOperator(t *testing.T) {
	service, hosted := startService(t)
	// This allowance covers 200 valid messages, and hardly refills.
	allowance := ratelimit.NewAllowance(time.Millisecond, 20, 1)
	hosted.FindPeer("compute-2").Budget.HostMessages = allowance
	envelope := &pb.PeerEnvelope{Runtime: "kv", Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: &pb.Vote{}}}}
	require.NoError(t, service.handleEnvelope(t.Context(), "compute-2", envelope, nil))
	require.False(t, allowance.TryBeginTask())
}

func TestAlertOvertakesABacklogOfForwardedTransactions(t *testing.T) {
	service, hosted := startService(t)
	require.NoError(t, hosted.FindPeer("compute-2").Budget.Forwarding.AcquireBytes(t.Context(), peers.MaxForwardedBytes))
	alert := &pb.ForwardedTransactions{Overdue: true, Transactions: []*pb.Signed{{}}}
	envelope := &pb.PeerEnvelope{Runtime: "kv", Message: &pb.PeerMessage{Kind: &pb.PeerMessage_Transactions{Transactions: alert}}}
	require.NoError(t, service.handleEnvelope(t.Context(), "compute-2", envelope, nil))
	require.Equal(t, 1, hosted.alertCount)
}
