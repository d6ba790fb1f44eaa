package client

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestScopedEventsAreEvaluatedNoEarlierThanTheHighestVerifiedRound(t *testing.T) {
	f, north := newScopedFixture(t, Options{}, 1)
	f.CommitBlock()
	grant, err := f.client.SignTransaction(f.AdminKey, NewGrantCall("claims", north.Public(), "provider:south"))
	require.NoError(t, err)
	// The preferred host answers from the round before the grant, which the client knows of by then.
	grantRound := uint64(len(f.ListRounds("claims")))
	f.client.RaiseHighestRound("claims", grantRound)
	f.preferProposer("claims")
	finalizeGrant := sync.OnceFunc(func() { f.FinalizeRound("claims", grant) })
	f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
		finalizeGrant()
		return answer()
	}, f.ComputeNodes...)
	f.client.scopedReaders.Add(reader{north.Public(), "claims"}, struct{}{})
	f.SetFault(func(request proto.Message, _ func() proto.Message) proto.Message {
		response := f.AttestQuery("claims", request.(*pb.Request).ScopedQuery, 0b111)
		response.NodeRound = response.Round
		return response
	}, mocknet.Proposer)

	batch, err := f.client.fetchFirstEvents(f.ctx, north, "claims", Cursor{Round: 1})
	require.NoError(t, err)
	require.Len(t, batch.Events, 2)
}
