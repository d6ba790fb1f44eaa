package api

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
	r := startRuntime(t, network)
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

func TestOnlySeatsKeepRecentRounds(t *testing.T) {
	network := mocknet.Start(t)
	r := startRuntime(t, network)
	own, other := []*pb.Member{{Node: r.node.Name}}, []*pb.Member{{Node: "compute-2"}}
	r.readPolicy.Store(&readPolicy{scopesByDescriptor: map[string]*scopes.Scopes{"": {}}})
	for name, committees := range map[string]*pb.RuntimeCommittees{
		"no seat":        {Current: &pb.Committee{Members: other}},
		"member":         {Current: &pb.Committee{Members: own}},
		"reserve seat":   {Current: &pb.Committee{Members: other, ReserveMembers: own}},
		"next committee": {Current: &pb.Committee{Members: other}, Next: &pb.Committee{Members: own}},
	} {
		r.UpdateReadPolicy(t.Context(), committees)
		replacedRound := r.tip.Round
		r.finalizeRound()
		recent, err := r.snapshots.AcquirePinned(replacedRound)
		if err == nil {
			recent.Release()
		}
		require.Equal(t, name != "no seat", err == nil, name)
	}
}
