package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A node verifies each message's signatures in one batch on one core, so a burst is split.
const (
	maxMessageRequests = 256
	// requestMessageBytes is the size of transactions at which a message ends.
	requestMessageBytes = 256 << 10
)

// maxRoundProofBytes bounds the memory of the proof window. A proof has 100 KiB at protocol.MaxValidators.
const maxRoundProofBytes = 128 << 10

// A session with busyRequestCount unanswered requests writes once per writeInterval, so that its
// requests share packets and signature batches.
const (
	busyRequestCount = 8
	writeInterval    = 8 * time.Millisecond
)

// attempt is one request to one node. The session fills in the result, and then sends the attempt
// to done, which must have room.
type attempt struct {
	host    *host
	session *session
	request *pb.Request
	done    chan<- *attempt
	// writeTime excludes the time to connect, which says nothing about later requests.
	writeTime time.Time

	latency  time.Duration
	response *pb.Response
	proof    *roundProof
	err      error
}

// session multiplexes requests on one stream to one node. Once it fails, a new session replaces it.
type session struct {
	connection *grpc.ClientConn
	wakeup     chan struct{}

	mutex   sync.Mutex
	lastID  uint64
	pending map[uint64]*attempt
	// queue holds the IDs of unwritten requests.
	queue []uint64
	err   error
}

func (c *Client) getSession(node string) *session {
	existing, found := c.sessions.Load(node)
	if found {
		return existing.(*session)
	}
	connection, err := c.connections.Get(node)
	created := &session{connection: connection, wakeup: make(chan struct{}, 1), pending: map[uint64]*attempt{}}
	if err != nil {
		created.failAttempts(err)
		return created
	}
	if existing, found = c.sessions.LoadOrStore(node, created); !found {
		go func() { c.endSession(node, created, c.runSession(created)) }()
	}
	return existing.(*session)
}

func (c *Client) endSession(node string, s *session, cause error) {
	c.sessions.CompareAndDelete(node, s)
	s.failAttempts(cause)
}

var errEndpointChanged = errors.New("the registry has changed the node's key or address")

// endOutdatedSessions ends every session whose connection disagrees with the newest registry. A stream
// would otherwise keep carrying requests to a revoked key.
func (c *Client) endOutdatedSessions() {
	for node, s := range c.sessions.Range {
		node, s := node.(string), s.(*session)
		// Get also closes the outdated connection, but only in the background.
		if connection, _ := c.connections.Get(node); connection != s.connection {
			c.endSession(node, s, errEndpointChanged)
		}
	}
}

func (c *Client) runSession(s *session) error {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	stream, err := pb.NewRuntimeServiceClient(s.connection).Session(ctx)
	if err != nil {
		return err
	}
	go s.writeRequests(ctx, stream, !c.options.DisablePacing)
	return s.readResponses(stream)
}

// sendAttempt never blocks. A failure arrives as the attempt's result.
func (s *session) sendAttempt(a *attempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a.session, a.err = s, s.err
	if max(len(s.pending), len(s.queue)) >= protocol.MaxSessionRequests {
		a.err = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_OVERLOADED, "session has max_session_requests=%d unanswered", protocol.MaxSessionRequests)
	}
	if a.err != nil {
		a.done <- a
		return
	}
	s.lastID++
	a.request.Id, s.pending[s.lastID] = s.lastID, a
	s.queue = append(s.queue, s.lastID)
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// cancelAttempt reports false if the attempt has already finished.
func (s *session) cancelAttempt(a *attempt) (cancelled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, cancelled = s.pending[a.request.Id]
	delete(s.pending, a.request.Id)
	return cancelled
}

func (s *session) failAttempts(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = fmt.Errorf("session: %w", err)
	for _, a := range s.pending {
		a.err = s.err
		a.done <- a
	}
	s.pending, s.queue = nil, nil
}

// writeRequests leaves reporting a failure to the reader, which receives the stream's status.
func (s *session) writeRequests(ctx context.Context, stream pb.RuntimeService_SessionClient, isPaced bool) {
	for {
		select {
		case <-s.wakeup:
		case <-ctx.Done():
			return
		}
		for requests := s.takeRequests(); len(requests) > 0; requests = s.takeRequests() {
			if stream.Send(&pb.Requests{Requests: requests}) != nil {
				return
			}
		}
		if isPaced && s.isBusy() {
			time.Sleep(writeInterval)
		}
	}
}

func (s *session) isBusy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pending) >= busyRequestCount
}

func (s *session) takeRequests() (requests []*pb.Request) {
	now, sizeBytes := time.Now(), 0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.queue) > 0 && len(requests) < maxMessageRequests && sizeBytes < requestMessageBytes; s.queue = s.queue[1:] {
		if a := s.pending[s.queue[0]]; a != nil {
			a.writeTime = now
			requests = append(requests, a.request)
			sizeBytes += len(a.request.GetSubmit().GetTransaction().GetBody())
		}
	}
	return requests
}

// readResponses verifies nothing: callers do, each on its own goroutine.
func (s *session) readResponses(stream pb.RuntimeService_SessionClient) error {
	var proofs protocol.ProofWindow[*roundProof]
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(message.Responses, hasOversizedProof) {
			return fmt.Errorf("round_proof exceeds max_bytes=%d", maxRoundProofBytes)
		}
		now := time.Now()
		s.mutex.Lock()
		for _, response := range message.Responses {
			// The window also takes the proofs of cancelled requests, to stay equal to the node's.
			if response.RoundProof != nil {
				proofs.Add(response.Runtime, response.Round, &roundProof{encoded: response.RoundProof})
			}
			if a := s.pending[response.Id]; a != nil {
				delete(s.pending, response.Id)
				a.response, a.latency = response, now.Sub(a.writeTime)
				a.proof, _ = proofs.Get(a.request.Runtime, response.Round)
				a.done <- a
			}
		}
		s.mutex.Unlock()
	}
}

func hasOversizedProof(response *pb.Response) bool {
	return response.RoundProof != nil && proto.Size(response.RoundProof) > maxRoundProofBytes
}
