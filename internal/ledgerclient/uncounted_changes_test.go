package ledgerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestOneValidatorCannotHideTheChangesOfProtocol1(t *testing.T) {
	f := newFixture(t)
	for _, label := range []string{"a", "b", "a"} {
		f.ReplaceValidators(label, 4)
	}
	height := f.CommitBlock().Signed.Header.Height
	f.SetFault(mocknet.AlterResponses(func(r *pb.GetValidatorSetChangesResponse) { r.Reset() }), f.ranked[0])
	liar, err := f.client.connectService(f.ranked[0])
	require.NoError(t, err)

	summary := &pb.LedgerSummary{RegistryVersion: 1, Validators: f.Validators}
	require.NoError(t, f.client.completeChanges(f.ctx, liar, height, summary))
	require.Len(t, f.client.LightClient().ListValidatorSetChanges(), 3)
}
