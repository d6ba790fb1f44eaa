package execution

import (
	"bytes"
	"slices"
	"sync/atomic"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// This file is the backend's part of messages: the sends of one execution, and the messages' share of a round.

const (
	// sendOverheadBytes covers the rest of a request's row and the ID in the outcome. It also keeps the sends of one
	// round below those of a window.
	sendOverheadBytes = 512
	// messageOverheadBytes covers the rest of a reply's row, or the deletion of a request.
	messageOverheadBytes = 256
)

// messageShare is the usage from which a round executes no further message.
var messageShare = usage{dataBytes: protocol.MaxRoundDataBytes / 2, fuel: protocol.MaxRoundFuel / 2}

func (u usage) hasReachedMessageShare() bool {
	return u.dataBytes >= messageShare.dataBytes || u.fuel >= messageShare.fuel
}

// outbox holds the sends of one transaction, which the round adopts only on success.
type outbox struct {
	// channels is nil if the runtime has never had a peer.
	channels    *pb.ExecutionChannels
	transaction *pb.ExecutionTransaction
	sends       []*pb.SentRequest
	messageIDs  [][]byte
	sizeBytes   int
}

var _ sdk.MessageHost = (*host)(nil)

// Send implements sdk.MessageHost.
func (h *host) Send(message sdk.Message) (messageID [32]byte, code sdk.Error) {
	o := &h.outbox
	switch {
	case slices.Contains(o.channels.GetClosedPeers(), message.Runtime):
		return messageID, sdk.ErrPeerRetired
	case !slices.Contains(o.channels.GetOpenPeers(), message.Runtime):
		return messageID, sdk.ErrUnknownPeer
	case len(message.Args) > protocol.MaxCallBytes || max(len(message.Method), len(message.ReplyHandler)) > protocol.MaxMethodBytes:
		return messageID, sdk.ErrMessageTooLarge
	case slices.Contains(o.transaction.FullPeers, message.Runtime):
		return messageID, sdk.ErrChannelFull
	}
	sizeBytes := len(message.Args) + len(message.Method) + len(message.ReplyHandler) + sendOverheadBytes
	h.chargeEffect(sizeBytes)
	request := &pb.ChannelRequest{
		OriginId: bytes.Clone(o.transaction.Id), SendIndex: uint32(len(o.sends)), Account: bytes.Clone(h.body.Account),
		Method: message.Method, Args: bytes.Clone(message.Args), ReplyHandler: message.ReplyHandler, DeadlineUnixMs: message.DeadlineUnixMs,
	}
	messageID = getChain(o.channels.ChainId).DeriveMessageID(o.channels.Runtime, request.OriginId, request.SendIndex)
	o.sends = append(o.sends, &pb.SentRequest{Peer: message.Runtime, Request: request})
	o.messageIDs = append(o.messageIDs, bytes.Clone(messageID[:]))
	o.sizeBytes += sizeBytes
	return messageID, ""
}

// GetOrigin implements sdk.MessageHost.
func (h *host) GetOrigin() (kind sdk.OriginKind, runtime string) {
	switch message := h.outbox.transaction.GetMessage(); {
	case message == nil:
		return sdk.OriginTransaction, ""
	case message.Reply == nil:
		return sdk.OriginCall, message.Peer
	default:
		return sdk.OriginReply, message.Peer
	}
}

// latestChain saves a backend the tags of a new Chain for each send. A node and its guests serve one chain.
var latestChain atomic.Pointer[protocol.Chain]

func getChain(chainID string) *protocol.Chain {
	chain := latestChain.Load()
	if chain == nil || chain.ID() != chainID {
		chain = protocol.NewChain(chainID)
		latestChain.Store(chain)
	}
	return chain
}

func isCall(transaction *pb.ExecutionTransaction) bool {
	return transaction.Message != nil && transaction.Message.Reply == nil
}

// checkCallResult fails a call whose result does not fit into a reply, or would pass for a statement of an engine.
func (e *execution) checkCallResult() {
	if e.result.Code.IsEngineReply() {
		e.result.Code = sdk.ErrTrap
	} else if e.result.Code == "" && len(e.result.JSON) > protocol.MaxCallBytes {
		e.result.Code = sdk.ErrReplyTooLarge
	}
}

// answerMessage returns the outcome of a message that does not reach the application, or nil.
func (r *round) answerMessage(transaction *pb.ExecutionTransaction) *outcome {
	switch message := transaction.Message; {
	case r.messageUsage.hasReachedMessageShare():
		return &outcome{isPostponed: true}
	case message.Error != "":
		return &outcome{code: message.Error}
	case message.Reply != nil && transaction.Body.Method == "":
		return &outcome{result: []byte("{}")}
	}
	return nil
}

// commitSends adopts the sends of the round's next transaction.
func (r *round) commitSends(sent *outbox) {
	for _, send := range sent.sends {
		send.TransactionIndex = uint32(len(r.outcomes))
	}
	r.sends = append(r.sends, sent.sends...)
	r.dataBytes += int64(sent.sizeBytes)
}

// chargeMessage counts a message, before which the round's usage was previous. Fuel beyond the share does not count
// toward the round's limit, or two messages could leave the transactions none.
func (r *round) chargeMessage(produced *outcome, previous usage) {
	r.dataBytes += int64(len(produced.result) + messageOverheadBytes)
	r.messageUsage.dataBytes += r.dataBytes - previous.dataBytes
	r.messageUsage.fuel += r.fuel - previous.fuel
	r.fuel -= max(0, r.messageUsage.fuel-messageShare.fuel)
}

// buildMessageResult returns nil for a batch without channels.
func (r *round) buildMessageResult(batch *pb.ExecutionBatch) *pb.MessageResult {
	if batch.Channels == nil {
		return nil
	}
	return &pb.MessageResult{Sends: r.sends, DataBytes: r.messageUsage.dataBytes, Fuel: r.messageUsage.fuel}
}

// haveReachedMessageShare reports whether the execution of the partitions in order could have postponed a message.
func haveReachedMessageShare(partitions []*partition) bool {
	var sum usage
	for _, p := range partitions {
		sum.dataBytes += p.result.Messages.GetDataBytes()
		sum.fuel += p.result.Messages.GetFuel()
	}
	return sum.hasReachedMessageShare()
}
