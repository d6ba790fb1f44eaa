package sdk

import (
	"reflect"
	"unsafe"
)

// The errors of [Call.Send].
const (
	// ErrUnknownPeer means that the members have not connected the two runtimes.
	ErrUnknownPeer Error = "unknown_peer"
	// ErrPeerRetired means that the peer executes no further call.
	ErrPeerRetired Error = "peer_retired"
	// ErrChannelFull means that the account has used up its share of the unanswered calls to the peer.
	ErrChannelFull Error = "channel_full"
	// ErrMessageTooLarge means that the arguments exceed 16 KiB, or a method's name 1 KiB.
	ErrMessageTooLarge Error = "message_too_large"
)

// The values of [Reply.Error] that engines give. After all but ErrOutcomeUnknown, the call has had no effect.
const (
	// ErrDeadlineExpired means that the call reached the peer after its deadline.
	ErrDeadlineExpired Error = "deadline_expired"
	// ErrReplyTooLarge means that the result exceeded 16 KiB.
	ErrReplyTooLarge Error = "reply_too_large"
	// ErrNotExecuted means that the peer was retired before the call reached it.
	ErrNotExecuted Error = "not_executed"
	// ErrOutcomeUnknown means that the members removed the peer before its reply arrived, or that the reply was malformed.
	ErrOutcomeUnknown Error = "outcome_unknown"
)

// IsEngineReply reports whether the code states what became of a message. A called method that returns it fails with ErrTrap.
func (e Error) IsEngineReply() bool {
	return e == ErrDeadlineExpired || e == ErrReplyTooLarge || e == ErrNotExecuted || e == ErrOutcomeUnknown
}

// OriginKind says what has caused an execution.
type OriginKind uint8

// The numeric values are part of the ABI.
const (
	OriginTransaction OriginKind = iota
	OriginCall
	OriginReply
)

// Message is a call to another runtime, as a [MessageHost] receives it.
type Message struct {
	Runtime, Method string
	// Args is a JSON object.
	Args []byte
	SendOptions
}

// MessageHost is a [Host] that exchanges messages with other runtimes.
type MessageHost interface {
	Host
	// Send returns the message's ID, or one of the errors of Call.Send.
	Send(message Message) (messageID [32]byte, code Error)
	// GetOrigin also names the peer from which a call or a reply comes.
	GetOrigin() (kind OriginKind, runtime string)
}

// SendOptions are the optional parts of a call.
type SendOptions struct {
	// ReplyHandler names a method from [NewReplyHandler] in the sending application.
	ReplyHandler string
	// DeadlineUnixMs, unless it is 0, is the latest time of the peer's round in which the call may execute.
	DeadlineUnixMs int64
}

// Call is a method of another runtime whose arguments have type Args.
type Call[Args any] struct {
	method string
	schema *schema
}

// NewCall returns the call of the method with the given name. Args is a struct.
func NewCall[Args any](method string) *Call[Args] {
	return &Call[Args]{method: method, schema: compileObject(reflect.TypeFor[Args]())}
}

// Send queues the call if the transaction succeeds. The peer executes it once, after all earlier calls from this
// runtime, and as this runtime's account. The transaction's writes stay whatever the call's result is.
func (c *Call[Args]) Send(tx *Transaction, runtime string, args Args, options SendOptions) (messageID [32]byte, _ error) {
	message := Message{Runtime: runtime, Method: c.method, Args: tx.encodeValue(c.schema, unsafe.Pointer(&args)), SendOptions: options}
	messageID, code := sendMessage(tx, message)
	if code != "" {
		return messageID, code
	}
	return messageID, nil
}

// GetCallingRuntime returns the name of the peer whose call is executing, or "" for a signed transaction and for a reply.
func (tx *Transaction) GetCallingRuntime() string {
	if kind, runtime := readOrigin(tx); kind == OriginCall {
		return runtime
	}
	return ""
}

// Reply is the end of a call. The handler's tx.ID is the message's ID, and tx.Account the account that sent it.
type Reply[Args, Result any] struct {
	Runtime string
	// Args are those of the call.
	Args Args
	// Result is zero if Error is set.
	Result Result
	Error  Error
}

// replyArgs is the form in which a reply handler gets a reply.
type replyArgs[Args, Result any] struct {
	Args   Args    `sdk:"args"`
	Result *Result `sdk:"result"`
	Error  string  `sdk:"error"`
}

// NewReplyHandler returns a method that runs once for each call that names it in [SendOptions]. No transaction and no
// peer can call it. It reads Args and Result like stored values, so either application can add fields. If it
// fails, its writes are discarded and the reply is not repeated.
func NewReplyHandler[Args, Result any](handle func(*Transaction, Reply[Args, Result]) error) Method {
	argsSchema := compileObject(reflect.TypeFor[replyArgs[Args, Result]]())
	return Method{execute: func(tx *Transaction, encodedArgs []byte) ([]byte, error) {
		kind, runtime := readOrigin(tx)
		if kind != OriginReply {
			return nil, ErrUnknownMethod
		}
		var decoded replyArgs[Args, Result]
		if !argsSchema.decodeStored(encodedArgs, unsafe.Pointer(&decoded)).fits {
			return nil, ErrInvalidArgs
		}
		reply := Reply[Args, Result]{Runtime: runtime, Args: decoded.Args, Error: Error(decoded.Error)}
		if decoded.Result != nil {
			reply.Result = *decoded.Result
		}
		return []byte("{}"), handle(tx, reply)
	}}
}

// EncodeReplyArgs returns the arguments of a reply handler, for an engine. result is empty if code is set.
func EncodeReplyArgs(callArgs, result []byte, code Error) []byte {
	if code != "" {
		result = []byte("null")
	}
	buffer := make([]byte, 0, len(callArgs)+len(result)+len(code)+32)
	buffer = append(append(buffer, `{"args":`...), callArgs...)
	buffer = append(append(buffer, `,"result":`...), result...)
	return append(appendString(append(buffer, `,"error":`...), string(code)), '}')
}
