package ledgerclient

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (f *fixture) countChangesAfterRead(t *testing.T) int {
	_, _, err := f.client.ReadRange(f.ctx, protocol.TableSummary.Range())
	require.NoError(t, err)
	return len(f.client.LightClient().ListValidatorSetChanges())
}

func TestClientFetchesTheChangesOfASetThatReturns(t *testing.T) {
	f := newFixture(t)
	f.ReplaceValidators("a", 4)
	f.CommitBlock()
	require.Equal(t, 1, f.countChangesAfterRead(t))
	f.ReplaceValidators("b", 5)
	f.ReplaceValidators("a", 4)
	f.CommitBlock()
	require.Equal(t, 3, f.countChangesAfterRead(t))
}

func TestOneValidatorCannotMakeAClientOmitChanges(t *testing.T) {
	f := newFixture(t)
	for _, label := range []string{"a", "b", "c", "d", "a", "e"} {
		f.ReplaceValidators(label, 4)
	}
	f.CommitBlock()
	changes := f.ListChanges()
	f.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		changeRequest, isChangeRequest := request.(*pb.GetValidatorSetChangesRequest)
		if !isChangeRequest {
			return answer()
		}
		if changeRequest.MinHeight > 1 {
			return &pb.GetValidatorSetChangesResponse{}
		}
		return &pb.GetValidatorSetChangesResponse{Changes: []*pb.ValidatorSetChange{changes[0], changes[5]}}
	}, f.ranked[0])
	require.Equal(t, len(changes), f.countChangesAfterRead(t))
	require.NotEqual(t, f.ranked[0], f.client.validators.listForRequest()[0])
}
