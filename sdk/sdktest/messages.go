package sdktest

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/maren-ledger/maren/sdk"
)

// Channel carries the calls of one runtime to another, and their replies. Nothing moves until the test says so, so it can
// run transactions at any point between a send and its reply.
type Channel struct {
	// Account and Roles describe the source as a caller in the destination.
	Account [32]byte
	Roles   []string
	// SendError, if it is set, fails each send, for example with sdk.ErrChannelFull.
	SendError sdk.Error

	source, destination         *Runtime
	sourceName, destinationName string
	// pending holds the calls without an applied reply, in order. The first executedCount have their result.
	pending       []*message
	executedCount int
}

type message struct {
	sdk.Message
	id, account [32]byte
	roles       []string
	result      Outcome
}

// Connect makes two runtimes peers under the given names. It returns the channel of the calls of first, and that of the
// calls of second.
func Connect(firstName string, first *Runtime, secondName string, second *Runtime) (fromFirst, fromSecond *Channel) {
	return openChannel(firstName, first, secondName, second), openChannel(secondName, second, firstName, first)
}

func openChannel(sourceName string, source *Runtime, destinationName string, destination *Runtime) *Channel {
	channel := &Channel{
		Account: sha256.Sum256([]byte(sourceName)), source: source, destination: destination, sourceName: sourceName, destinationName: destinationName,
	}
	source.channels[destinationName] = channel
	return channel
}

// DeliverCalls executes the waiting calls in the destination, at its TimeUnixMs, and returns their outcomes.
func (c *Channel) DeliverCalls() (outcomes []Outcome) {
	for _, call := range c.pending[c.executedCount:] {
		if call.DeadlineUnixMs != 0 && call.DeadlineUnixMs < c.destination.TimeUnixMs {
			call.result = Outcome{Error: sdk.ErrDeadlineExpired}
		} else {
			call.result = c.destination.execute(&host{
				id: call.id, account: c.Account, roles: c.Roles, originKind: sdk.OriginCall, peer: c.sourceName,
			}, call.Method, call.Args)
			if call.result.Error.IsEngineReply() {
				call.result.Error = sdk.ErrTrap
			}
		}
		outcomes = append(outcomes, call.result)
	}
	c.executedCount = len(c.pending)
	return outcomes
}

// FailCalls gives the waiting calls an error without executing them, for example sdk.ErrNotExecuted.
func (c *Channel) FailCalls(code sdk.Error) {
	for _, call := range c.pending[c.executedCount:] {
		call.result = Outcome{Error: code}
	}
	c.executedCount = len(c.pending)
}

// DeliverReplies runs the reply handlers of the ended calls in the source, and returns their outcomes. A handler has the
// account and the roles that the send had.
func (c *Channel) DeliverReplies() (outcomes []Outcome) {
	ended := c.pending[:c.executedCount]
	c.pending, c.executedCount = c.pending[c.executedCount:], 0
	for _, call := range ended {
		outcome := Outcome{Result: "{}"}
		if call.ReplyHandler != "" {
			outcome = c.source.execute(&host{
				id: call.id, account: call.account, roles: call.roles, originKind: sdk.OriginReply, peer: c.destinationName,
			}, call.ReplyHandler, sdk.EncodeReplyArgs(call.Args, []byte(call.result.Result), call.result.Error))
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

func (h *host) Send(sent sdk.Message) (messageID [32]byte, code sdk.Error) {
	channel := h.channels[sent.Runtime]
	if channel == nil {
		return messageID, sdk.ErrUnknownPeer
	}
	if channel.SendError != "" {
		return messageID, channel.SendError
	}
	messageID = sha256.Sum256(binary.BigEndian.AppendUint32(append([]byte(channel.sourceName), h.id[:]...), uint32(len(h.sends))))
	sent.Args = slices.Clone(sent.Args)
	h.sends = append(h.sends, &message{Message: sent, id: messageID, account: h.account, roles: slices.Clone(h.roles)})
	return messageID, ""
}

func (h *host) GetOrigin() (kind sdk.OriginKind, runtime string) { return h.originKind, h.peer }
