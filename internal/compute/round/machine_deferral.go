package round

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// maxDeferredPerOperator covers a proposal, a vote, a commitment and round data for every round of a pipeline.
	maxDeferredPerOperator = 64
	// deferralLifetime exceeds the usual lag of a node's ledger view. Leaders repeat what is dropped.
	deferralLifetime = 5 * time.Second
)

// errFutureEpoch reports a message from a committee that the node's ledger view does not show yet.
var errFutureEpoch = errors.New("message belongs to a future epoch")

// deferredMessage waits for the next epoch. Its committee may be unknown until then, and any host can
// send one, so the bounds apply to the operator and not to each of its nodes.
type deferredMessage struct {
	message          *pb.PeerMessage
	sender, operator string
	sizeBytes        int
	expiresAt        time.Time
	// verification keeps the replay from checking hashes and signatures again.
	verification Verification
}

func (m *Machine) deferMessage(sender string, message *pb.PeerMessage) error {
	deferred := deferredMessage{
		message: message, sender: sender, operator: m.membership.findOperator(sender),
		sizeBytes: proto.Size(message), expiresAt: m.now.Add(deferralLifetime),
		verification: m.verification,
	}
	messageCount := 1
	totalBytes := deferred.sizeBytes
	for _, other := range m.deferred {
		if other.operator == deferred.operator {
			messageCount++
			totalBytes += other.sizeBytes
		}
	}
	if messageCount > maxDeferredPerOperator || totalBytes > maxBytesPerSource {
		return fmt.Errorf("%w: operator=%s has message_count=%d size_bytes=%d, expected at most %d and %d",
			errFutureEpoch, deferred.operator, messageCount, totalBytes, maxDeferredPerOperator, maxBytesPerSource)
	}
	m.recordMark(MarkMessageDeferred)
	m.handover.recordNextEpochSender(sender)
	m.deferred = append(m.deferred, deferred)
	return nil
}

func (m *Machine) dropExpiredMessages() {
	m.deferred = slices.DeleteFunc(m.deferred, func(held deferredMessage) bool { return m.hasPassed(held.expiresAt) })
	if len(m.deferred) > 0 {
		m.scheduleWakeup(m.deferred[0].expiresAt)
	}
}

func (m *Machine) replayDeferredMessages() {
	messages := m.deferred
	m.deferred = nil
	for _, deferred := range messages {
		m.verification = deferred.verification
		// An invalid message is dropped, as it would have been on arrival.
		if err := m.dispatchMessage(deferred.sender, deferred.message); errors.Is(err, errFutureEpoch) {
			m.deferred = append(m.deferred, deferred)
		}
	}
	m.verification = Verification{}
}
