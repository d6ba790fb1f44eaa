package attestation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestEventsAreNotAttestedAtARoundBeforeAGrant(t *testing.T) {
	c := newCommittee(t)
	key := c.GrantRoles("claims", "admin")
	forwarded := c.forwardQuery(c.signQuery(key, selectEvents(&pb.EventQuery{FirstRound: 1})))
	c.FinalizeRound("claims", c.SignCallAs(key, "claims", "grant_role", `{"role":"provider:north"}`))
	response, err := c.seats[0].AttestReads(t.Context(), forwarder, []*pb.ForwardedQuery{forwarded})
	require.NoError(t, err)
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_BEHIND, response.Results[0].GetRefusal().GetCode())
}
