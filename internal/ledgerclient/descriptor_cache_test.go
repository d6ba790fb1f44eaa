package ledgerclient

import (
	"encoding/hex"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestDescriptorsOfAllRuntimesOfANodeAreFetchedOnce(t *testing.T) {
	f := newFixture(t)
	for index := range protocol.MaxRuntimesPerNode {
		f.PutRow(protocol.TableDescriptors.Key(hex.EncodeToString([]byte{byte(index)})), &pb.RuntimeDescriptor{Name: strconv.Itoa(index)})
	}
	for range 2 {
		for index := range protocol.MaxRuntimesPerNode {
			descriptor, err := f.client.FetchDescriptor(f.ctx, []byte{byte(index)})
			require.NoError(t, err)
			require.Equal(t, strconv.Itoa(index), descriptor.Name)
		}
		f.SetFault(mocknet.AlterResponses(func(response *pb.ReadLedgerResponse) { response.Reset() }), f.Validators...)
	}
}
