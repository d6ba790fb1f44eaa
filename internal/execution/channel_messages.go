package execution

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/execution/wasm"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

// message is a peer's call, or the reply to one of the runtime's own.
type message struct {
	channel     *channel
	transaction protocol.Transaction
	settings    *pb.ExecutionMessage
	// request is the runtime's own row if the message is a reply.
	request      *pb.ChannelRequest
	requestBytes int
}

// messageQueue returns the message at an offset from its channel's cursor, or nil at a gap.
type messageQueue func(offset uint64) (*message, error)

// selectMessages takes one message from each queue in turn, so that any prefix of the result is fair and holds a prefix
// of each queue.
func (c *channelRound) selectMessages(maxCount int) error {
	var queues []messageQueue
	for _, opened := range c.channels {
		queues = append(queues,
			func(offset uint64) (*message, error) { return c.buildReply(opened, opened.row.AnsweredCount+offset) },
			func(offset uint64) (*message, error) {
				return c.buildCall(opened, opened.row.ExecutedCount+offset), nil
			})
	}
	var sizeBytes int64
	for offset := uint64(0); len(queues) > 0; offset++ {
		for index, queue := range queues {
			if len(c.messages) == maxCount || sizeBytes >= messageShare.dataBytes {
				return nil
			}
			next, err := queue(offset)
			if err != nil {
				return err
			}
			// Only a captured source repeats an ID, and no round holds one twice.
			if next == nil || c.byID[next.transaction.ID] != nil {
				queues[index] = nil
				continue
			}
			c.messages, c.byID[next.transaction.ID] = append(c.messages, next), next
			sizeBytes += int64(len(next.transaction.Body.Args) + next.requestBytes)
		}
		queues = slices.DeleteFunc(queues, func(queue messageQueue) bool { return queue == nil })
	}
	return nil
}

func newMessage(opened *channel, id protocol.Hash, body *pb.TransactionBody, deliveredRow []byte) *message {
	return &message{
		channel: opened, settings: &pb.ExecutionMessage{Peer: opened.peer},
		transaction: protocol.Transaction{ID: id, Account: protocol.PublicKey(body.Account), Body: body, Signed: &pb.Signed{Body: deliveredRow}},
	}
}

func (c *channel) findDeliveredRow(sequence uint64, selectRange func(*protocol.Delivery) protocol.MessageRange) (value []byte, found bool) {
	for _, delivery := range c.deliveries {
		if rows := selectRange(delivery); rows.Contains(sequence) {
			return rows.Rows[sequence-rows.Start].Value, true
		}
	}
	return nil, false
}

func (c *channelRound) buildCall(opened *channel, sequence uint64) *message {
	value, found := opened.findDeliveredRow(sequence, func(delivery *protocol.Delivery) protocol.MessageRange { return delivery.Requests })
	if !found || sequence-opened.row.AcknowledgedCount >= protocol.MaxUnacknowledgedReplies {
		return nil
	}
	request := &pb.ChannelRequest{}
	var code sdk.Error
	if proto.Unmarshal(value, request) != nil || len(request.Method) > protocol.MaxMethodBytes {
		request, code = &pb.ChannelRequest{}, sdk.ErrInvalidArgs
	} else if request.DeadlineUnixMs != 0 && request.DeadlineUnixMs < c.input.TimeUnixMs {
		code = sdk.ErrDeadlineExpired
	}
	account := c.chain.DeriveRuntimeAccount(opened.peer)
	body := &pb.TransactionBody{Account: account[:], Method: request.Method, Args: request.Args}
	call := newMessage(opened, c.chain.DeriveMessageID(opened.peer, request.OriginId, request.SendIndex), body, value)
	call.settings.Error = string(code)
	return call
}

func (c *channelRound) buildReply(opened *channel, sequence uint64) (*message, error) {
	row := opened.row
	value, isDelivered := opened.findDeliveredRow(sequence, func(delivery *protocol.Delivery) protocol.MessageRange { return delivery.Replies })
	var result *pb.CallResult
	switch {
	case sequence >= row.SentCount:
		return nil, nil
	case isDelivered:
		result = decodeCallResult(value)
	case row.FinalExecutedCount != nil && sequence >= *row.FinalExecutedCount:
		result = &pb.CallResult{Error: string(sdk.ErrNotExecuted)}
	case opened.isRemoved:
		result = &pb.CallResult{Error: string(sdk.ErrOutcomeUnknown)}
	default:
		return nil, nil
	}
	request, encoded, err := ReadRequest(c.parent, opened.peer, sequence)
	if err != nil {
		return nil, err
	}
	body := &pb.TransactionBody{Account: request.Account, Method: request.ReplyHandler}
	if request.ReplyHandler != "" {
		body.Args = sdk.EncodeReplyArgs(request.Args, result.Result, sdk.Error(result.Error))
	}
	reply := newMessage(opened, c.chain.DeriveMessageID(c.settings.Runtime, request.OriginId, request.SendIndex), body, value)
	reply.settings.Reply, reply.request, reply.requestBytes = result, request, len(encoded)
	return reply, nil
}

// decodeCallResult replaces a reply that no honest peer writes, so that handlers and clients can rely on its form.
func decodeCallResult(value []byte) *pb.CallResult {
	reply := &pb.ChannelReply{}
	if protocol.Unmarshal(value, reply) == nil {
		result, code := reply.Result.GetResult(), sdk.Error(reply.Result.GetError())
		if code.IsValid() && len(result) == 0 || code == "" && len(result) <= protocol.MaxCallBytes && wasm.IsJSONObject(result) {
			return reply.Result
		}
	}
	return &pb.CallResult{Error: string(sdk.ErrOutcomeUnknown)}
}
