package e2e

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/protocol"
)

const randomCallCount = 300

// messageGenerator builds messages whose fields are absent or have boundary values.
type messageGenerator struct {
	*rand.Rand
	// validValues, by field name, get most messages past authorization.
	validValues map[protoreflect.Name]any
}

func (g messageGenerator) generateMessage(schema protoreflect.MessageDescriptor) *dynamicpb.Message {
	message := dynamicpb.NewMessage(schema)
	for _, index := range g.Perm(schema.Fields().Len()) {
		switch field := schema.Fields().Get(index); {
		case g.IntN(5) == 0:
		case field.IsList():
			for range g.IntN(8) {
				message.Mutable(field).List().Append(protoreflect.ValueOf(g.generateValue(field)))
			}
		default:
			message.Set(field, protoreflect.ValueOf(g.generateValue(field)))
		}
	}
	return message
}

func (g messageGenerator) generateValue(field protoreflect.FieldDescriptor) any {
	if valid, found := g.validValues[field.Name()]; found && g.IntN(10) > 0 {
		return valid
	}
	number := []uint64{0, 1, 1, 2, 3, 64, math.MaxInt32, math.MaxInt64, 1 << 63, math.MaxUint64}[g.IntN(10)]
	text := strings.Repeat(string(rune(g.IntN(128))), []int{1, 31, 32, 32, 32, 64, 64, 513}[g.IntN(8)])
	if field.Message() != nil {
		return g.generateMessage(field.Message())
	}
	return map[protoreflect.Kind]any{
		protoreflect.BoolKind: number%2 == 0, protoreflect.StringKind: text, protoreflect.BytesKind: []byte(text),
		protoreflect.Uint32Kind: uint32(number), protoreflect.Uint64Kind: number, protoreflect.Int64Kind: int64(number),
	}[field.Kind()]
}

// callEveryMethod ignores the answers. Some calls wait for rounds or blocks, and are cancelled.
func (g messageGenerator) callEveryMethod(ctx context.Context, connection *grpc.ClientConn) error {
	var calls errgroup.Group
	calls.SetLimit(128)
	for file := range func(yield func(protoreflect.FileDescriptor) bool) {
		protoregistry.GlobalFiles.RangeFilesByPackage("maren.v1", yield)
	} {
		for index := range file.Services().Len() {
			service := file.Services().Get(index)
			for count := range randomCallCount * service.Methods().Len() {
				method := service.Methods().Get(count / randomCallCount)
				request := g.generateMessage(method.Input())
				calls.Go(func() error {
					ctx, cancel := context.WithCancel(ctx)
					defer cancel()
					stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, fmt.Sprintf("/%s/%s", service.FullName(), method.Name()))
					if err == nil && stream.SendMsg(request) == nil {
						time.AfterFunc(pollInterval, cancel)
						_ = stream.RecvMsg(dynamicpb.NewMessage(method.Output()))
					}
					return err
				})
			}
		}
	}
	return calls.Wait()
}

func TestNodesSurviveAbsentAndExtremeFieldsInEveryMethod(t *testing.T) {
	t.Parallel()
	e := startEssentialNode(t)
	genesis, err := configfile.ReadGenesis(e.getGenesisPath())
	require.NoError(t, err)
	registry, err := protocol.NewGenesisRegistry(genesis)
	require.NoError(t, err)
	generator := messageGenerator{rand.New(rand.NewPCG(1, 1)), map[protoreflect.Name]any{"runtime": "kv", "credential": e.signCredential().ProtoReflect()}}
	for _, pair := range [][2]string{{"compute-1", essentialNodeName}, {"validator-1", "validator-0"}} {
		sender, receiver := pair[0], pair[1]
		keys, err := nodedir.ReadKeys(e.getNodePath(sender))
		require.NoError(t, err)
		for _, key := range []*protocol.PrivateKey{nil, keys.Node} {
			connection, err := transport.Dial(registry.Nodes[receiver].Registration, key)
			require.NoError(t, err)
			require.NoError(t, generator.callEveryMethod(e.ctx, connection))
			require.NoError(t, connection.Close())
		}
		e.incrementCounter()
		require.NotRegexp(t, "panic|level=ERROR|request failed", e.readLog(receiver))
	}
}
