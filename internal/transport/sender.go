package transport

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/wait"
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
	// idleTimeout is 0 if the stream stays open.
	idleTimeout time.Duration
	// ctx ends at Close, which waits for worker.
	ctx    context.Context
	cancel context.CancelFunc
	wakeup chan struct{}
	worker sync.WaitGroup
	// stream belongs to the goroutine of drainQueue.
	stream grpc.ClientStreamingClient[T, pb.StreamClosed]

	mutex sync.Mutex
	queue []queueEntry[T]
	// queueBytes excludes the one message that is being written.
	queueBytes int
	closed     bool
	// isRunning is set while the goroutine of drainQueue exists.
	isRunning bool
	// cancelStream ends the latest stream, or is nil.
	cancelStream context.CancelFunc
}

// queueEntry has either message or shared.
type queueEntry[T any] struct {
	message   *T
	shared    *SharedMessage
	sizeBytes int
}

// NewSender returns a Sender, which the caller must close. openStream must open the stream with the
// context that it receives. maxQueueBytes must exceed the size of the largest message.
func NewSender[T any, Pointer interface {
	*T
	proto.Message
}](maxQueueBytes int, openStream func(context.Context) (grpc.ClientStreamingClient[T, pb.StreamClosed], error)) *Sender[T] {
	ctx, cancel := context.WithCancel(context.Background())
	return &Sender[T]{
		openStream:    openStream,
		computeSize:   func(message *T) int { return proto.Size(Pointer(message)) },
		maxQueueBytes: maxQueueBytes,
		ctx:           ctx,
		cancel:        cancel,
		wakeup:        make(chan struct{}, 1),
	}
}

// SetIdleTimeout makes the Sender end its stream and its goroutine after one to two timeouts without a message.
// It must precede the first Send.
func (s *Sender[T]) SetIdleTimeout(timeout time.Duration) { s.idleTimeout = timeout }

// Send queues a message, which the caller must not modify afterwards. It never blocks: it drops
// the message and reports false if the queue is full or the Sender is closed.
func (s *Sender[T]) Send(message *T) (queued bool) {
	return s.addEntry(queueEntry[T]{message: message, sizeBytes: s.computeSize(message) + queueEntryBytes})
}

// SendShared is Send for a message of type T that goes to several Senders. Their streams get it through SendMsg.
func (s *Sender[T]) SendShared(shared *SharedMessage) (queued bool) {
	return s.addEntry(queueEntry[T]{shared: shared, sizeBytes: shared.sizeBytes + queueEntryBytes})
}

func (s *Sender[T]) addEntry(entry queueEntry[T]) (queued bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed || s.queueBytes+entry.sizeBytes > s.maxQueueBytes {
		return false
	}
	s.queue = append(s.queue, entry)
	s.queueBytes += entry.sizeBytes
	if !s.isRunning {
		s.isRunning = true
		s.worker.Go(s.drainQueue)
	}
	wait.SendSignal(s.wakeup)
	return true
}

// Close drops the queued messages, aborts the stream and waits for the Sender's goroutine.
func (s *Sender[T]) Close() {
	s.mutex.Lock()
	s.closed = true
	s.mutex.Unlock()
	s.clearQueue()
	s.cancel()
	s.worker.Wait()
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

func (s *Sender[T]) drainQueue() {
	idleCheck := s.startIdleTimer()
	for isIdle := false; ; {
		select {
		case <-s.wakeup:
			isIdle = false
			s.writeQueue()
		case <-idleCheck:
			if isIdle && s.stopIfEmpty() {
				return
			}
			isIdle, idleCheck = true, s.startIdleTimer()
		case <-s.ctx.Done():
			return
		}
	}
}

// startIdleTimer returns nil if there is no idle timeout.
func (s *Sender[T]) startIdleTimer() <-chan time.Time {
	if s.idleTimeout == 0 {
		return nil
	}
	return time.After(s.idleTimeout)
}

func (s *Sender[T]) writeQueue() {
	for entry, found := s.popEntry(); found; entry, found = s.popEntry() {
		if !s.writeEntry(entry) {
			// These messages would be obsolete by the time the receiver is reachable.
			s.clearQueue()
		}
	}
}

// stopIfEmpty ends the stream, and lets the next message start another goroutine.
func (s *Sender[T]) stopIfEmpty() (hasStopped bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) > 0 {
		return false
	}
	if s.cancelStream != nil {
		s.cancelStream()
	}
	s.isRunning, s.stream, s.cancelStream = false, nil, nil
	return true
}

// writeEntry tries a new stream if the open one fails, because a stream that broke while idle
// reports that only on the next write.
func (s *Sender[T]) writeEntry(entry queueEntry[T]) (written bool) {
	if s.stream != nil && s.writeToStream(entry) {
		return true
	}
	ctx, cancel := context.WithCancel(s.ctx)
	s.replaceStream(cancel)
	stream, err := s.openStream(ctx)
	if err != nil {
		return false
	}
	s.stream = stream
	return s.writeToStream(entry)
}

func (s *Sender[T]) writeToStream(entry queueEntry[T]) (written bool) {
	var err error
	if entry.shared != nil {
		err = s.stream.SendMsg(entry.shared)
	} else {
		err = s.stream.Send(entry.message)
	}
	if err == nil {
		return true
	}
	// gRPC releases a failed stream only once its status has been received.
	_, _ = s.stream.CloseAndRecv()
	s.stream = nil
	return false
}

func (s *Sender[T]) popEntry() (entry queueEntry[T], found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		return entry, false
	}
	entry = s.queue[0]
	clear(s.queue[:1])
	s.queue = s.queue[1:]
	s.queueBytes -= entry.sizeBytes
	return entry, true
}

func (s *Sender[T]) clearQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue, s.queueBytes = nil, 0
}
