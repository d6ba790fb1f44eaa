package protocol

import "time"

// The CPU time with which a node charges each kind of work to a budget. These are estimates, because a
// measured time would include waiting for a core, and so throttle honest callers on a busy machine.
const (
	HandshakeCost = 500 * time.Microsecond
	// FrameCost covers one HTTP/2 frame, and the decoding of one small message.
	FrameCost = 2 * time.Microsecond
	// StreamCost covers the start and the end of a call.
	StreamCost = 10 * time.Microsecond
	// ByteCost covers decrypting and copying a byte, or hashing and copying it.
	ByteCost = 2 * time.Nanosecond
	// ElementCost covers decoding one nested message or list entry.
	ElementCost = 150 * time.Nanosecond
	// SignatureCost covers the verification of one signature by itself.
	SignatureCost = 50 * time.Microsecond
	// MessageCost covers one event of the round protocol.
	MessageCost = 50 * time.Microsecond
	// RequestCost covers the lookups and the response of a client's request.
	RequestCost = 20 * time.Microsecond
	// RowCost covers loading and hashing one row or outcome, without its bytes.
	RowCost = 2 * time.Microsecond
	// SeekCost covers one seek in the round log.
	SeekCost = 5 * time.Microsecond
	// InvalidMessageCost is the penalty for a message that no honest node sends.
	InvalidMessageCost = 250 * time.Millisecond
)

// The CPU time per second that one operator, account or address may cause at one node.
const (
	// MaxOperatorLinkWork and MaxAddressLinkWork bound receiving and decoding, at about 2 and 1 Gbit/s.
	MaxOperatorLinkWork = 500 * time.Millisecond
	MaxAddressLinkWork  = 250 * time.Millisecond

	// The remaining limits apply to each runtime.

	// MaxSeatWork bounds the round messages of an operator with a seat, and MaxHostWork those of any other.
	MaxSeatWork = 250 * time.Millisecond
	MaxHostWork = 25 * time.Millisecond
	// MaxForwardingWork bounds the transactions that an operator forwards and that do not enter the pool.
	MaxForwardingWork = 250 * time.Millisecond
	// MaxServingWork bounds an operator's requests for recent rounds, and separately those for older ones.
	MaxServingWork = 50 * time.Millisecond
	// MaxQueryWork bounds the queries of an account. All accounts without a role share MaxHostWork.
	MaxQueryWork = 250 * time.Millisecond
	// MaxRepetitionWork bounds the transactions of an account, from one address, that do not enter the pool.
	MaxRepetitionWork = 125 * time.Millisecond
)

// What one operator may hold at one node.
const (
	// MaxPeerLinks bounds the pairs of streams over which a node sends all runtimes' round messages to one peer.
	MaxPeerLinks = 16
	// MaxConnectionStreams bounds the calls on one connection. A host of an earlier release keeps two streams
	// open for each runtime that it shares with the receiver, and as many again remain for calls that end.
	MaxConnectionStreams = 4 * MaxRuntimesPerNode
	// MaxOperatorStreams admits three such hosts, or 64 nodes with MaxPeerLinks. At
	// 32 KiB each, these streams take half of MaxOperatorBufferBytes.
	MaxOperatorStreams     = 2 * MaxConnectionStreams
	MaxOperatorBufferBytes = MaxPeerBufferBytes / 4
)
