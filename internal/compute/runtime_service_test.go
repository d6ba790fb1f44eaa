package compute

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// requestStream delivers each of its requests in a message of its own.
type requestStream struct {
	pb.RuntimeService_SessionServer
	ctx      context.Context
	requests []*pb.Request
}

func (s *requestStream) Context() context.Context { return s.ctx }

func (s *requestStream) Recv() (*pb.Requests, error) {
	if len(s.requests) == 0 {
		return nil, io.EOF
	}
	message := &pb.Requests{Requests: s.requests[:1]}
	s.requests = s.requests[1:]
	return message, nil
}

func TestBlockedReadsDoNotDelayTheTransactionsOfTheirSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, transactionRequestID = 1000, 7
		n := &node{name: "compute-0", chain: &protocol.Chain{}, credentials: newCache[string, *pb.Credential](1)}
		n.replicas.Store(&map[string]*replica{"kv": {
			node: n, runtime: "kv", admissionSlots: make(chan struct{}, 1),
			metrics:   &replicaMetrics{refusals: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "refusals"}, []string{"code"})},
			snapshots: snapshotSet{refusal: protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_SYNCING, "node has no state")},
		}})
		key := protocol.GeneratePrivateKey()
		credential := n.chain.SignMessage(key, protocol.DomainCredential, &pb.Credential{
			Account: key.PublicBytes(), Runtime: "kv", Node: n.name, ExpiryUnixMs: time.Now().Add(time.Minute).UnixMilli(),
		})
		stream := &requestStream{ctx: t.Context()}
		for range readCount {
			stream.requests = append(stream.requests, &pb.Request{Runtime: "kv", Kind: &pb.Request_Read{Read: &pb.ReadRequest{Credential: credential, Limit: 1}}})
		}
		stream.requests = append(stream.requests, &pb.Request{Id: transactionRequestID, Runtime: "kv", Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{}}})

		var chargedBytes atomic.Int64
		responses, diskReady := newOutbox(func(sizeBytes int) { chargedBytes.Add(int64(sizeBytes)) }), make(chan struct{})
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
