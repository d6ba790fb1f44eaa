package compute

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	maxForwardedMessages = 256
	// maxForwardedBytes includes the messages that are being submitted.
	maxForwardedBytes = protocol.MaxPeerMessageBytes
	// decodedTransactionBytes is the memory of a queued transaction beyond its encoding.
	decodedTransactionBytes = 256
)

// forwardingBudget bounds the queues of all the streams on which one operator forwards a runtime's transactions.
type forwardingBudget struct {
	freeBytes *semaphore.Weighted
	// waiting admits one stream, because each holds a decoded message.
	waiting sync.Mutex
	// work counts the transactions that do not enter the pool.
	work *ratelimit.Allowance
}

func newForwardingBudget() *forwardingBudget {
	return &forwardingBudget{
		freeBytes: semaphore.NewWeighted(maxForwardedBytes),
		work:      ratelimit.NewAllowance(protocol.MaxForwardingWork, peerBurstSeconds, maxOperatorTasks),
	}
}

func (b *forwardingBudget) acquireBytes(ctx context.Context, sizeBytes int64) error {
	if b.freeBytes.TryAcquire(sizeBytes) {
		return nil
	}
	if !b.waiting.TryLock() {
		return status.Error(codes.ResourceExhausted, "another stream of the operator is forwarding transactions")
	}
	defer b.waiting.Unlock()
	return b.freeBytes.Acquire(ctx, sizeBytes)
}

// forwardingQueue holds the transactions from one peer's stream until they are submitted. The stream
// also carries votes, which must not wait for admission slots and signature checks.
type forwardingQueue struct {
	messages chan forwardedMessage
	// ctx is that of the stream. Once it has ended, nothing waits for the budget.
	ctx     context.Context
	workers sync.WaitGroup
	submit  func(*replica, []*submission)
}

type forwardedMessage struct {
	*pb.ForwardedTransactions
	hosted    *replica
	budget    *forwardingBudget
	sizeBytes int64
}

func newForwardingQueue(ctx context.Context, submit func(*replica, []*submission)) *forwardingQueue {
	q := &forwardingQueue{ctx: ctx, messages: make(chan forwardedMessage, maxForwardedMessages), submit: submit}
	for range sessionWorkerCount {
		q.workers.Go(func() {
			for first := range q.messages {
				q.submitMessages(q.takeMessages(first))
			}
		})
	}
	return q
}

// addMessage blocks only while the queue or budget is full.
func (q *forwardingQueue) addMessage(ctx context.Context, hosted *replica, budget *forwardingBudget, forwarded *pb.ForwardedTransactions) error {
	sizeBytes := int64(min(proto.Size(forwarded)+(1+len(forwarded.Transactions))*decodedTransactionBytes, maxForwardedBytes))
	if err := budget.acquireBytes(ctx, sizeBytes); err != nil {
		return err
	}
	q.messages <- forwardedMessage{forwarded, hosted, budget, sizeBytes}
	return nil
}

// close returns once every queued transaction has been submitted.
func (q *forwardingQueue) close() {
	close(q.messages)
	q.workers.Wait()
}

// takeMessages adds the waiting messages to first, so that small ones share one admission slot.
func (q *forwardingQueue) takeMessages(first forwardedMessage) []forwardedMessage {
	taken := []forwardedMessage{first}
	for transactionCount := len(first.Transactions); transactionCount < maxChunkSubmissions && len(taken) < maxForwardedMessages; {
		select {
		case next, isOpen := <-q.messages:
			if !isOpen {
				return taken
			}
			taken, transactionCount = append(taken, next), transactionCount+len(next.Transactions)
		default:
			return taken
		}
	}
	return taken
}

func (q *forwardingQueue) submitMessages(messages []forwardedMessage) {
	submissions := map[*replica][]*submission{}
	budgets := map[*replica]*forwardingBudget{}
	for _, message := range messages {
		budgets[message.hosted] = message.budget
		submissions[message.hosted] = append(submissions[message.hosted], buildPeerSubmissions(message.ForwardedTransactions)...)
	}
	for hosted, batch := range submissions {
		q.submitBatch(hosted, budgets[hosted].work, batch)
	}
	for _, message := range messages {
		message.budget.freeBytes.Release(message.sizeBytes)
	}
}

func (q *forwardingQueue) submitBatch(hosted *replica, allowance *ratelimit.Allowance, batch []*submission) {
	for chunk := range slices.Chunk(batch, maxChunkSubmissions) {
		if err := allowance.BeginTask(q.ctx); err != nil {
			return
		}
		q.submit(hosted, chunk)
		allowance.EndTask(sumSubmissionCosts(chunk))
	}
}

func buildPeerSubmissions(forwarded *pb.ForwardedTransactions) (submissions []*submission) {
	for _, signed := range forwarded.Transactions {
		request := &pb.SubmitRequest{Transaction: signed, Overdue: forwarded.Overdue, ProveExpiry: true}
		submissions = append(submissions, &submission{request: request})
	}
	return submissions
}

func sumSubmissionCosts(submissions []*submission) time.Duration {
	cost := protocol.RequestCost
	for _, submitted := range submissions {
		cost += submitted.work.cost
	}
	return cost
}
