package compute

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestOnlyKnownAndUnrestrictedScopesGiveEveryRoleProofs(t *testing.T) {
	network := mocknet.Start(t)
	writer, auditor := network.GrantRoles("kv", "writer"), network.GrantRoles("kv", "auditor")
	executed := network.SignCall("kv", "put", `{"key":"key","value":1}`)
	network.FinalizeRound("kv", executed)
	r := startServingReplica(t, network)
	committees := &pb.RuntimeCommittees{
		Previous: &pb.Committee{Epoch: 1, DescriptorHash: []byte("previous")},
		Current:  &pb.Committee{Epoch: 2, DescriptorHash: []byte("current")},
	}
	for name, policy := range map[string]*readPolicy{
		"no ledger state": nil,
		"missing module":  {committees, map[string]*scopes.Scopes{"previous": nil}},
		"new scopes":      {committees, map[string]*scopes.Scopes{"previous": nil, "current": {}}},
		"unrestricted":    {committees, map[string]*scopes.Scopes{"current": nil}},
	} {
		r.readPolicy.Store(policy)
		for key, expected := range map[*protocol.PrivateKey]bool{auditor: true, writer: name == "unrestricted"} {
			credential := r.signCredential(key)
			for _, request := range []*pb.Request{
				{Kind: &pb.Request_Read{Read: &pb.ReadRequest{Credential: credential, Limit: 1}}},
				{Kind: &pb.Request_Receipt{Receipt: &pb.ReceiptRequest{Credential: credential, TransactionId: executed.ID[:]}}},
				{Kind: &pb.Request_Outcomes{Outcomes: &pb.OutcomesRequest{Credential: credential, Round: 1}}},
			} {
				require.Equal(t, expected, r.sendRequest("", request).GetRefusal() == nil, "%s: %T", name, request.Kind)
			}
		}
	}
}

func TestRecentRoundsAreReadableAndBounded(t *testing.T) {
	state := startServingReplica(t, mocknet.Start(t)).getTip().heldState
	var snapshots snapshotSet
	snapshots.setKeepsRecentRounds(true)
	const tipRound = maxRecentRounds + 2
	for round := range uint64(tipRound) {
		snapshots.publishTip(&snapshot{heldState: state, round: round + 1})
	}
	_, err := snapshots.acquirePinned(1)
	require.ErrorContains(t, err, "no longer held")
	recent, err := snapshots.acquirePinned(tipRound - 1)
	require.NoError(t, err)
	require.EqualValues(t, tipRound-1, recent.round)
}
