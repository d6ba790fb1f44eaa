package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestKeyWindowOfAPendingDescriptorIsNotReported(t *testing.T) {
	f := newFixture(t, Options{})
	descriptor := proto.CloneOf(f.Genesis.Runtimes[0])
	hash := f.client.chain.Hash(protocol.DomainDescriptor, protocol.Marshal(descriptor))
	f.PutRow(protocol.TableCommittees.Key(descriptor.Name), &pb.RuntimeCommittees{Current: &pb.Committee{DescriptorHash: hash[:]}})
	getKeyWindow := func() time.Duration {
		f.replaceClient(Options{})
		info, err := f.client.GetRuntimeInfo(f.ctx, descriptor.Name)
		require.NoError(t, err)
		return info.KeyWindow
	}
	require.Equal(t, protocol.DefaultKeyWindow, getKeyWindow())

	descriptor.KeyWindowMs = (720 * time.Hour).Milliseconds()
	f.PutRow(protocol.TableRuntimes.Key(descriptor.Name), descriptor)
	require.LessOrEqual(t, getKeyWindow(), protocol.DefaultKeyWindow)
}
