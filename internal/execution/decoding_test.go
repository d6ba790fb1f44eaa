package execution

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// fillRandomFields follows the schema, so a new field is covered without a change here.
func fillRandomFields(random *rand.Rand, message protoreflect.Message) {
	drawValue := func(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
		text := bytes.Repeat([]byte{'a' + byte(random.IntN(26))}, random.IntN(3)*70)
		if field.Message() != nil {
			fillRandomFields(random, value.Message())
			return value
		}
		return protoreflect.ValueOf(map[protoreflect.Kind]any{
			protoreflect.BytesKind: text, protoreflect.StringKind: string(text), protoreflect.BoolKind: true,
			protoreflect.Int64Kind: int64(random.Uint64()), protoreflect.Sint64Kind: int64(random.Uint64()),
			protoreflect.Uint32Kind: random.Uint32(), protoreflect.Uint64Kind: random.Uint64(),
		}[field.Kind()])
	}
	for index := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(index); {
		case random.IntN(3) == 0:
		case field.IsList():
			for list := message.Mutable(field).List(); random.IntN(4) > 0; {
				list.Append(drawValue(field, list.NewElement()))
			}
		default:
			message.Set(field, drawValue(field, message.NewField(field)))
		}
	}
}

func TestPipeDeliversEveryFieldOfBatchesAndResults(t *testing.T) {
	var transferred bytes.Buffer
	random, link, received := rand.New(rand.NewPCG(1, 2)), newPipe(&transferred, &transferred), &receivedBatch{}
	for range 500 {
		batch, result, other := &pb.ExecutionBatch{}, &pb.ExecutionResult{}, &pb.GuestMessage{}
		for _, message := range []proto.Message{batch, result, other} {
			fillRandomFields(random, message.ProtoReflect())
		}
		require.NoError(t, link.send(batch))
		require.NoError(t, link.receiveBatch(received))
		require.True(t, proto.Equal(batch, received.batch), "expected=%v actual=%v", batch, received.batch)
		for _, expected := range []*pb.GuestMessage{{Kind: &pb.GuestMessage_Result{Result: result}}, other} {
			actual, err := link.exchangeWithGuest(expected)
			require.NoError(t, err)
			require.True(t, proto.Equal(expected, actual), "expected=%v actual=%v", expected, actual)
		}
	}
}

func TestPipeRefusesAnOversizedMessage(t *testing.T) {
	_, err := newPipe(bytes.NewReader([]byte{0xff, 0xff, 0xff, 0xff}), nil).receiveEncoded(nil)
	require.ErrorContains(t, err, "size_bytes=4294967295")
}
