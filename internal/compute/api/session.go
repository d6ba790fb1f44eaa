package api

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// sessionWorkerCount lets one session use several cores for signatures, and as many for proofs.
	sessionWorkerCount = 4
	// goroutineBytes covers the stack on which a message is handled.
	goroutineBytes = 4 << 10
	// responseMessageBytes is the size at which a Responses message ends.
	responseMessageBytes = 256 << 10
	// proofWindowLifetime keeps a client with few requests from holding protocol.SessionProofCount blocks that no
	// later answer refers to.
	proofWindowLifetime = 3 * time.Second
)

// Call answers one request.
func (s *Service) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	responses := s.openOutbox(ctx)
	defer context.AfterFunc(ctx, responses.close)()
	s.admitRequests([]*pb.Request{request}, responses)
	if taken := responses.takeResponses(); len(taken) > 0 {
		return taken[0].response, nil
	}
	return nil, status.FromContextError(ctx.Err()).Err()
}

// Session answers the requests of a stream, in any order.
func (s *Service) Session(stream pb.RuntimeService_SessionServer) error {
	// The receiver ends with the input, or with the failure of the stream that also ends the sender.
	var receiver sync.WaitGroup
	defer receiver.Wait()
	ctx, endSession := context.WithCancelCause(stream.Context())
	defer endSession(nil)
	responses := s.openOutbox(ctx)
	context.AfterFunc(ctx, responses.close)
	receiver.Go(func() {
		if err := s.receiveRequests(stream, responses); errors.Is(err, io.EOF) {
			responses.endInput()
		} else {
			endSession(err)
		}
	})
	if err := s.sendResponses(stream, responses); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// receiveRequests never waits for queries, which a slow disk can block while transactions proceed.
func (s *Service) receiveRequests(stream pb.RuntimeService_SessionServer, responses *outbox) error {
	submitWorkers := make(chan struct{}, sessionWorkerCount)
	queryWorkers := semaphore.NewWeighted(sessionWorkerCount)
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if count := len(message.Requests); count > protocol.MaxMessageRequests {
			return status.Errorf(codes.InvalidArgument, "request_count=%d exceeds max_message_requests=%d", count, protocol.MaxMessageRequests)
		}
		// Flow control no longer bounds the message, which may wait for a worker or an admission slot.
		sizeBytes := goroutineBytes + proto.Size(message)
		responses.chargeBytes(sizeBytes)
		if !responses.reserveResponses(len(message.Requests)) {
			return nil
		}
		select {
		case submitWorkers <- struct{}{}:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
		s.tasks.Go(func() {
			defer responses.chargeBytes(-sizeBytes)
			s.findVerifiedHashes(message.Requests, responses)
			queries := removeQueries(message)
			s.admitRequests(message.Requests, responses)
			<-submitWorkers
			if len(queries) > 0 && queryWorkers.Acquire(stream.Context(), 1) == nil {
				defer queryWorkers.Release(1)
				s.admitRequests(queries, responses)
			}
		})
	}
}

func removeQueries(message *pb.Requests) (queries []*pb.Request) {
	message.Requests = slices.DeleteFunc(message.Requests, func(request *pb.Request) bool {
		if request.GetSubmit() == nil {
			queries = append(queries, request)
		}
		return request.GetSubmit() == nil
	})
	return queries
}

// sendResponses omits the round proofs that the client still remembers.
func (s *Service) sendResponses(stream pb.RuntimeService_SessionServer, responses *outbox) error {
	var sentProofs protocol.ProofWindow[struct{}]
	resetTime := time.Now()
	for taken := responses.takeResponses(); len(taken) > 0; taken = responses.takeResponses() {
		for len(taken) > 0 {
			encoder := responsesEncoder{proofs: s.proofEncodings, resetsProofs: time.Since(resetTime) >= proofWindowLifetime}
			if encoder.resetsProofs {
				sentProofs, resetTime = protocol.ProofWindow[struct{}]{}, time.Now()
			}
			for ; len(taken) > 0 && encoder.sizeBytes < responseMessageBytes; taken = taken[1:] {
				runtime, response := taken[0].runtime, taken[0].response
				if _, isSent := sentProofs.Get(runtime, response.Round); isSent {
					response.RoundProof = nil
				} else if response.RoundProof != nil {
					response.Runtime = runtime
					sentProofs.Add(runtime, response.Round, struct{}{})
				}
				encoder.addResponse(response)
			}
			message, err := encoder.encodeMessage()
			if err != nil {
				return err
			}
			if err := stream.SendMsg(message); err != nil {
				return err
			}
		}
	}
	return nil
}
