package transport

import (
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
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

// Decoding a message of largeMessageBytes can take long enough to be preempted. Without largeDecodings,
// every stream could then hold a half-decoded one, fifty times the size that its connection is charged.
const (
	largeMessageBytes = 8 << 10
	maxLargeDecodings = 8
)

var largeDecodings = make(chan struct{}, maxLargeDecodings)

func (boundedCodec) Unmarshal(data mem.BufferSlice, into any) error {
	// gRPC has one size limit for all of a server's methods.
	switch into.(type) {
	case *pb.Request, *pb.Requests:
		if err := protocol.CheckSize("message", data.Len(), protocol.MaxClientMessageBytes); err != nil {
			return err
		}
	}
	if data.Len() >= largeMessageBytes {
		largeDecodings <- struct{}{}
		defer func() { <-largeDecodings }()
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return protocol.Unmarshal(buffer.ReadOnlyData(), into.(proto.Message))
}
