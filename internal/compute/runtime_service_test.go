package compute

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// requestStream delivers its requests in messages of messageSize.
type requestStream struct {
	pb.RuntimeService_SessionServer
	ctx         context.Context
	requests    []*pb.Request
	messageSize int
}

func (s *requestStream) Context() context.Context { return s.ctx }

func (s *requestStream) Recv() (*pb.Requests, error) {
	if len(s.requests) == 0 {
		return nil, io.EOF
	}
	message := &pb.Requests{Requests: s.requests[:s.messageSize]}
	s.requests = s.requests[s.messageSize:]
	return message, nil
}

func newSyncingNode() *node {
	n := &node{name: "compute-0", chain: &protocol.Chain{}, credentials: newCache[string, *pb.Credential](1)}
	n.replicas.Store(&map[string]*replica{"kv": {
		node: n, runtime: "kv", admissionSlots: make(chan struct{}, 1),
		metrics:   &replicaMetrics{refusals: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "refusals"}, []string{"code"})},
		snapshots: snapshotSet{refusal: protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_SYNCING, "node has no state")},
	}})
	return n
}

func TestBlockedReadsDoNotDelayTheTransactionsOfTheirSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, transactionRequestID = 1000, 7
		n := newSyncingNode()
		key := protocol.GeneratePrivateKey()
		credential := n.chain.SignMessage(key, protocol.DomainCredential, &pb.Credential{
			Account: key.PublicBytes(), Runtime: "kv", Node: n.name, ExpiryUnixMs: time.Now().Add(time.Minute).UnixMilli(),
		})
		stream := &requestStream{ctx: t.Context(), messageSize: 1}
		for range readCount {
			stream.requests = append(stream.requests, &pb.Request{Runtime: "kv", Kind: &pb.Request_Read{Read: &pb.ReadRequest{Credential: credential, Limit: 1}}})
		}
		stream.requests = append(stream.requests, &pb.Request{Id: transactionRequestID, Runtime: "kv", Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{}}})

		var chargedBytes atomic.Int64
		responses, diskReady := newTestOutbox(newRuntimeService(n), "", func(sizeBytes int) { chargedBytes.Add(int64(sizeBytes)) }), make(chan struct{})
		defer responses.close()
		responses.caller.recordRequest(true)
		for range sessionWorkerCount {
			go responses.runThrottled(func() { <-diskReady })
		}
		synctest.Wait()
		// synctest reports a deadlock if receiving waits for the reads.
		require.ErrorIs(t, (&runtimeService{node: n}).receiveRequests(stream, responses), io.EOF)
		synctest.Wait()
		require.Greater(t, int(chargedBytes.Load()), readCount*(requestOverheadBytes+len(credential.Body)))
		taken := responses.takeResponses()
		require.Len(t, taken, 1)
		require.EqualValues(t, transactionRequestID, taken[0].response.Id)

		close(diskReady)
		synctest.Wait()
		require.Len(t, responses.takeResponses(), readCount)
		responses.endInput()
		require.Empty(t, responses.takeResponses())
		require.Zero(t, chargedBytes.Load())
	})
}

func TestTransactionsAreChargedWhileTheyWaitForAnAdmissionSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var chargedBytes atomic.Int64
		n, responses := newSyncingNode(), newOutbox(func(sizeBytes int) { chargedBytes.Add(int64(sizeBytes)) })
		responses.caller.recordRequest(true)
		slots := n.listReplicas()["kv"].admissionSlots
		slots <- struct{}{}
		submit := &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: &pb.Signed{Body: make([]byte, protocol.MaxTransactionBytes)}}}
		stream := &requestStream{requests: slices.Repeat([]*pb.Request{{Runtime: "kv", Kind: submit}}, sessionWorkerCount), messageSize: 1}
		require.ErrorIs(t, (&runtimeService{node: n}).receiveRequests(stream, responses), io.EOF)
		synctest.Wait()
		waitingBytes := chargedBytes.Load()

		<-slots
		synctest.Wait()
		require.Greater(t, int(waitingBytes), sessionWorkerCount*protocol.MaxTransactionBytes)
		require.EqualValues(t, sessionWorkerCount*requestOverheadBytes, chargedBytes.Load())
	})
}

func TestMessageWithTooManyRequestsIsNotRetryable(t *testing.T) {
	stream := &requestStream{requests: make([]*pb.Request, protocol.MaxMessageRequests+1), messageSize: protocol.MaxMessageRequests + 1}
	require.Equal(t, codes.InvalidArgument, status.Code((&runtimeService{}).receiveRequests(stream, nil)))
}
