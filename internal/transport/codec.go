package transport

import (
	"cmp"
	"math"
	"time"

	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/protocol"
)

// boundedCodec decodes with protocol.Unmarshal, on servers and on clients.
type boundedCodec struct{ encoding.CodecV2 }

var codec = boundedCodec{encoding.GetCodecV2(protocodec.Name)}

// Marshal allocates exactly the size for which a connection is charged. gRPC's pool would hold a message
// of 33 KiB in a buffer of 1 MiB, for as long as its receiver does not read.
func (boundedCodec) Marshal(message any) (mem.BufferSlice, error) {
	encoded, err := proto.Marshal(message.(proto.Message))
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

// Decoding a message of largeMessageBytes can take long enough to be preempted. Without a limit, every
// stream could then hold a half-decoded one. Clients share theirs, and cannot delay an operator.
const (
	largeMessageBytes    = 8 << 10
	maxClientDecodings   = 8
	maxOperatorDecodings = 2
	// decodedElementBytes is the memory of a nested message or list entry.
	decodedElementBytes = 128
)

// meteredMessage is what a Server gives gRPC to decode into, since gRPC tells a codec nothing about the call.
type meteredMessage struct {
	message proto.Message
	meter   *StreamMeter
	// maxBytes is 0 if only the Server's limit applies.
	maxBytes int
}

func (boundedCodec) Unmarshal(data mem.BufferSlice, into any) error {
	if metered, isMetered := into.(*meteredMessage); isMetered {
		return metered.decode(data)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return protocol.Unmarshal(buffer.ReadOnlyData(), into.(proto.Message))
}

func (m *meteredMessage) decode(data mem.BufferSlice) error {
	if err := protocol.CheckSize("message", data.Len(), cmp.Or(m.maxBytes, math.MaxInt)); err != nil {
		return err
	}
	connection := m.meter.connection
	// Flow control lets many messages arrive before the first has been charged.
	if err := connection.budget.waitForWork(connection.ctx); err != nil {
		return err
	}
	if data.Len() >= largeMessageBytes {
		if err := connection.budget.acquireDecoding(connection.ctx); err != nil {
			return err
		}
		defer connection.budget.decodings.Release(1)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	elementCount := protocol.CountElements(buffer.ReadOnlyData(), m.message)
	connection.budget.chargeWork(protocol.FrameCost + time.Duration(elementCount)*protocol.ElementCost)
	// streamOverheadBytes covers the elements of an ordinary message.
	m.meter.setDecodedBytes(max(0, elementCount*decodedElementBytes-protocol.MaxHeaderBytes))
	return protocol.Unmarshal(buffer.ReadOnlyData(), m.message)
}
