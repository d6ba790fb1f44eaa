package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestClientRoutesNoRequestBeforeItHasTheChangesOfProtocol1(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	for _, label := range []string{"a", "b", "a"} {
		f.ReplaceValidators(label, 4)
	}
	f.PutRow(protocol.TableSummary.Key(""), &pb.LedgerSummary{
		Validators: f.Validators, ProtocolVersion: 2, ValidatorSetCountStartHeight: f.CommitBlock().Signed.Header.Height,
	})
	lightClient := f.client.ledger.LightClient()
	require.NoError(t, lightClient.AddValidatorSetChange(f.ListChanges()[0]))
	f.SetFault(mocknet.AlterResponses(func(r *pb.GetValidatorSetChangesResponse) { r.Reset() }), f.Validators[0])
	f.SetFault(mocknet.DropRequests, f.Validators[1:]...)

	_, err := f.client.GetStatus(f.ctx)
	require.NoError(t, err, "the status needs only one validator")
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	_, err = f.client.getRoute(ctx, "kv")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	f.SetFault(nil, f.Validators[1])
	_, err = f.client.getRoute(f.ctx, "kv")
	require.NoError(t, err)
	require.Len(t, lightClient.ListValidatorSetChanges(), 3)
}
