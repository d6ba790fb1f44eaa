package transport

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// queueEntryBytes is charged for each message besides its encoding, which bounds their number.
const queueEntryBytes = 64

// Sender delivers one-way messages in order over a client stream, which it opens on demand and
// reopens after a failure. Any message may be lost. It is safe for concurrent use.
type Sender[T any] struct {
	openStream    func(context.Context) (grpc.ClientStreamingClient[T, pb.StreamClosed], error)
	computeSize   func(*T) int
	maxQueueBytes int
	cancel        context.CancelFunc
	wakeup        chan struct{}
	stopped       chan struct{}
	// stream belongs to the goroutine of drainQueue.
	stream grpc.ClientStreamingClient[T, pb.StreamClosed]

	mutex sync.Mutex
	queue []queueEntry[T]
	// queueBytes excludes the one message that is being written.
	queueBytes int
	closed     bool
	// cancelStream ends the latest stream, or is nil.
	cancelStream context.CancelFunc
}

type queueEntry[T any] struct {
	message   *T
	sizeBytes int
}

// NewSender starts a Sender, which the caller must close. openStream must open the stream with the
// context that it receives. maxQueueBytes must exceed the size of the largest message.
func NewSender[T any, Pointer interface {
	*T
	proto.Message
}](maxQueueBytes int, openStream func(context.Context) (grpc.ClientStreamingClient[T, pb.StreamClosed], error)) *Sender[T] {
	ctx, cancel := context.WithCancel(context.Background())
	sender := &Sender[T]{
		openStream:    openStream,
		computeSize:   func(message *T) int { return proto.Size(Pointer(message)) },
		maxQueueBytes: maxQueueBytes,
		cancel:        cancel,
		wakeup:        make(chan struct{}, 1),
		stopped:       make(chan struct{}),
	}
	go sender.drainQueue(ctx)
	return sender
}

// Send queues a message, which the caller must not modify afterwards. It never blocks: it drops
// the message and reports false if the queue is full or the Sender is closed.
func (s *Sender[T]) Send(message *T) (queued bool) {
	sizeBytes := s.computeSize(message) + queueEntryBytes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed || s.queueBytes+sizeBytes > s.maxQueueBytes {
		return false
	}
	s.queue = append(s.queue, queueEntry[T]{message: message, sizeBytes: sizeBytes})
	s.queueBytes += sizeBytes
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
	return true
}

// Close drops the queued messages, aborts the stream and waits for the Sender's goroutine.
func (s *Sender[T]) Close() {
	s.mutex.Lock()
	s.closed = true
	s.mutex.Unlock()
	s.clearQueue()
	s.cancel()
	<-s.stopped
}

// Reset drops the queued messages, and those that the stream has not delivered. It does not block.
func (s *Sender[T]) Reset() {
	s.clearQueue()
	s.replaceStream(nil)
}

func (s *Sender[T]) replaceStream(cancelNext context.CancelFunc) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cancelStream != nil {
		s.cancelStream()
	}
	s.cancelStream = cancelNext
}

func (s *Sender[T]) drainQueue(ctx context.Context) {
	defer close(s.stopped)
	for {
		select {
		case <-s.wakeup:
		case <-ctx.Done():
			return
		}
		for message := s.popMessage(); message != nil; message = s.popMessage() {
			if !s.writeMessage(ctx, message) {
				// These messages would be obsolete by the time the receiver is reachable.
				s.clearQueue()
			}
		}
	}
}

// writeMessage tries a new stream if the open one fails, because a stream that broke while idle
// reports that only on the next write.
func (s *Sender[T]) writeMessage(ctx context.Context, message *T) (written bool) {
	if s.stream != nil && s.writeToStream(message) {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	s.replaceStream(cancel)
	stream, err := s.openStream(ctx)
	if err != nil {
		return false
	}
	s.stream = stream
	return s.writeToStream(message)
}

func (s *Sender[T]) writeToStream(message *T) (written bool) {
	if s.stream.Send(message) == nil {
		return true
	}
	// gRPC releases a failed stream only once its status has been received.
	_, _ = s.stream.CloseAndRecv()
	s.stream = nil
	return false
}

func (s *Sender[T]) popMessage() *T {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		return nil
	}
	entry := s.queue[0]
	clear(s.queue[:1])
	s.queue = s.queue[1:]
	s.queueBytes -= entry.sizeBytes
	return entry.message
}

func (s *Sender[T]) clearQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue, s.queueBytes = nil, 0
}
