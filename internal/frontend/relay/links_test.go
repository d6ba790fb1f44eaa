package relay

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func postCall(ctx context.Context, relay *Relay, address string, call *pb.Request) (status int) {
	path := PathPrefix + "compute-0" + pb.RuntimeService_Call_FullMethodName
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, path, bytes.NewReader(protocol.Marshal(call)))
	request.RemoteAddr = address
	request.Header.Set("Content-Type", protoType)
	recorder := httptest.NewRecorder()
	relay.ServeHTTP(recorder, request)
	return recorder.Code
}

// startRefusingNode returns a relay whose compute-0 refuses every request, but never answers one with a min_round.
// It admits as many streams on a connection as a node of release 6afa18a.
func startRefusingNode(t *testing.T) (*Relay, *mocknet.Node) {
	network := mocknet.StartWithOptions(t, mocknet.Options{ServerOptions: []grpc.ServerOption{grpc.MaxConcurrentStreams(256)}})
	network.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		if request.(*pb.Request).MinRound > 0 {
			return nil
		}
		return mocknet.RefuseRequests(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN)(request, answer)
	}, "compute-0")
	relay, err := New(network.Genesis)
	require.NoError(t, err)
	t.Cleanup(relay.Close)
	return relay, network.Nodes["compute-0"]
}

func TestWaitingCallsOfOneAddressBlockNoOther(t *testing.T) {
	relay, node := startRefusingNode(t)
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	statuses := make(chan int, maxNodeCalls)
	for range maxNodeCalls {
		callers.Go(func() { statuses <- postCall(t.Context(), relay, "192.0.2.1:1", &pb.Request{MinRound: 1}) })
	}
	require.Eventually(t, func() bool { return node.RequestCount.Load() == maxNodeCalls }, relayTimeout, 10*time.Millisecond)

	require.Equal(t, http.StatusOK, postCall(t.Context(), relay, "192.0.2.2:1", &pb.Request{}))
	require.Equal(t, http.StatusTooManyRequests, <-statuses)
}

func TestRefusalsOfOneAddressDoNotUseUpTheRateOfTheRelay(t *testing.T) {
	relay, _ := startRefusingNode(t)
	relay.sharedRates = ratelimit.NewRateLimiter(1)
	status := http.StatusOK
	for range 10 * protocol.RateBurstSeconds {
		if status == http.StatusOK {
			status = postCall(t.Context(), relay, "192.0.2.1:1", &pb.Request{})
		}
	}
	require.Equal(t, http.StatusTooManyRequests, status)
	require.Equal(t, http.StatusOK, postCall(t.Context(), relay, "192.0.2.2:1", &pb.Request{}))
}
