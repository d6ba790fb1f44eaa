package round

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxInboxBytes bounds the deliveries that the node holds from one peer.
	maxInboxBytes = 8 * protocol.MaxDeliveryBytes
	// maxHeldDeliveryAge leaves the seats time to vote for a batch with the delivery.
	maxHeldDeliveryAge = protocol.MaxDeliveryAge / 2
	// deliveryPause follows a failed round with deliveries, so that no message stops the transactions.
	deliveryPause = time.Second
)

var (
	// ErrInboxFull asks the caller to pass the same delivery again later.
	ErrInboxFull = errors.New("the inbox of the channel is full")
	// ErrDeliveryGap asks the caller to continue from GetChannelCursor.
	ErrDeliveryGap = errors.New("the delivery does not continue the held ones")
)

// ProvedDelivery is a delivery that has passed verify.LightClient.CheckDelivery. A range without rows starts where the
// next delivery of its stream will.
type ProvedDelivery struct {
	*protocol.Delivery
	// Encoded is the result of protocol.EncodeBatchDelivery.
	Encoded []byte
	// BlockTime is that of the block which proves it.
	BlockTime time.Time
}

// ChannelCursor holds the sequences of a peer's next request and next reply.
type ChannelCursor struct{ NextRequest, NextReply uint64 }

// inbox holds the deliveries that peers have for the runtime, and selects those of a leader's batch.
//
// A peer's deliveries leave no gap above the applied round's cursor. They stay until a finalized round has executed
// their messages, so an abandoned proposal needs no action.
type inbox struct {
	*sharedState

	byPeer      map[string]*peerInbox
	pauseEndsAt time.Time
}

type peerInbox struct {
	// queue holds the deliveries that brought new rows, in order of arrival.
	queue     []*ProvedDelivery
	sizeBytes int
	end       ChannelCursor
	// newest has the latest block. It can acknowledge replies, or show a retirement.
	newest *ProvedDelivery
}

// deliveryPlan is the part of a batch that concerns channels.
type deliveryPlan struct {
	encoded      [][]byte
	sizeBytes    int
	messageCount int
	// needsRound is also set if a channel advances without a delivery.
	needsRound bool
}

func (i *inbox) getCursor(peer string) ChannelCursor {
	applied := i.window.applied.channels[peer]
	cursor := ChannelCursor{NextRequest: applied.GetExecutedCount(), NextReply: applied.GetAnsweredCount()}
	if held := i.byPeer[peer]; held != nil {
		cursor = ChannelCursor{NextRequest: max(cursor.NextRequest, held.end.NextRequest), NextReply: max(cursor.NextReply, held.end.NextReply)}
	}
	return cursor
}

func (i *inbox) addDelivery(delivery *ProvedDelivery) error {
	peer := delivery.Message.Source
	cursor := i.getCursor(peer)
	if delivery.Requests.Start > cursor.NextRequest || delivery.Replies.Start > cursor.NextReply {
		return ErrDeliveryGap
	}
	if i.byPeer[peer] == nil {
		i.byPeer[peer] = &peerInbox{}
	}
	held := i.byPeer[peer]
	end := ChannelCursor{NextRequest: max(cursor.NextRequest, delivery.Requests.GetEnd()), NextReply: max(cursor.NextReply, delivery.Replies.GetEnd())}
	if end != cursor {
		if held.sizeBytes >= maxInboxBytes {
			return ErrInboxFull
		}
		held.queue, held.end = append(held.queue, delivery), end
		held.sizeBytes += len(delivery.Encoded)
	}
	if held.newest == nil || !delivery.BlockTime.Before(held.newest.BlockTime) {
		held.newest = delivery
	}
	return nil
}

// pruneDeliveries drops those that the applied round has executed. With one that is too old, it drops all of its peer.
func (i *inbox) pruneDeliveries() {
	for peer, held := range i.byPeer {
		applied := i.window.applied.channels[peer]
		held.queue = slices.DeleteFunc(held.queue, func(delivery *ProvedDelivery) bool {
			isExecuted := delivery.Requests.GetEnd() <= applied.GetExecutedCount() && delivery.Replies.GetEnd() <= applied.GetAnsweredCount()
			if isExecuted {
				held.sizeBytes -= len(delivery.Encoded)
			}
			return isExecuted
		})
		if i.isOutdated(held.newest) || slices.ContainsFunc(held.queue, i.isOutdated) {
			delete(i.byPeer, peer)
		}
	}
}

func (i *inbox) isOutdated(delivery *ProvedDelivery) bool {
	return i.membership.estimateLedgerTime().Sub(delivery.BlockTime) > maxHeldDeliveryAge
}

func (i *inbox) pauseDeliveries() { i.pauseEndsAt = i.now.Add(deliveryPause) }

// planDeliveries selects the deliveries of a round on parent, from each peer in turn and at most maxCount.
func (i *inbox) planDeliveries(parent *result, maxCount int) (plan deliveryPlan) {
	descriptor := i.membership.view.Descriptor
	if len(descriptor.GetPeers())+len(descriptor.GetRemovedPeers()) == 0 || !parent.hasState {
		return plan
	}
	if !i.hasPassed(i.pauseEndsAt) {
		i.scheduleWakeup(i.pauseEndsAt)
		return plan
	}
	plan.needsRound = hasLocalChannelWork(descriptor, parent.channels)
	var queues []*plannedQueue
	for offset := range descriptor.Peers {
		peer := descriptor.Peers[(parent.getRound()+uint64(offset))%uint64(len(descriptor.Peers))]
		if held := i.byPeer[peer]; held != nil && parent.channels[peer] != nil {
			queues = append(queues, &plannedQueue{own: proto.CloneOf(parent.channels[peer]), remaining: append(slices.Clip(held.queue), held.newest)})
		}
	}
	for len(queues) > 0 && len(plan.encoded) < maxCount && 2*plan.messageCount < int(descriptor.MaxBatchTransactions) {
		queue := queues[0]
		queues = queues[1:]
		if delivery, messageCount := queue.takeDelivery(); delivery != nil && plan.sizeBytes+len(delivery.Encoded) <= protocol.MaxDeliveryBytes {
			plan.encoded, plan.needsRound = append(plan.encoded, delivery.Encoded), true
			plan.sizeBytes += len(delivery.Encoded)
			plan.messageCount += messageCount
			queues = append(queues, queue)
		}
	}
	return plan
}

func hasLocalChannelWork(descriptor *pb.RuntimeDescriptor, channels protocol.Channels) bool {
	hasWork := func(peer string) bool { return protocol.HasLocalChannelWork(descriptor, peer, channels[peer]) }
	return slices.ContainsFunc(descriptor.GetPeers(), hasWork) || slices.ContainsFunc(descriptor.GetRemovedPeers(), hasWork)
}

// plannedQueue holds the deliveries of one peer that a plan has not passed yet.
type plannedQueue struct {
	// own is the runtime's row after the planned deliveries.
	own       *pb.Channel
	remaining []*ProvedDelivery
}

// takeDelivery returns the next one that advances the channel, or nil.
func (q *plannedQueue) takeDelivery() (_ *ProvedDelivery, messageCount int) {
	own := q.own
	index := slices.IndexFunc(q.remaining, func(delivery *ProvedDelivery) bool { return delivery.Advances(own) })
	if index < 0 {
		return nil, 0
	}
	taken := q.remaining[index]
	q.remaining = q.remaining[index+1:]
	previousCount := own.ExecutedCount + own.AnsweredCount
	own.AcknowledgedCount = max(own.AcknowledgedCount, min(taken.Channel.AnsweredCount, own.ExecutedCount))
	if taken.Requests.Contains(own.ExecutedCount) {
		own.ExecutedCount = taken.Requests.GetEnd()
	}
	if taken.Replies.Contains(own.AnsweredCount) {
		own.AnsweredCount = taken.Replies.GetEnd()
	}
	if taken.Message.IsLast {
		own.FinalExecutedCount = &taken.Channel.ExecutedCount
	}
	return taken, int(own.ExecutedCount + own.AnsweredCount - previousCount)
}
