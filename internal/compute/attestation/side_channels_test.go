package attestation_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// Allocations stand in for time, which a test cannot measure repeatably.
func TestHiddenRowTakesTheSameWorkAsAnAbsentOne(t *testing.T) {
	c := newCommittee(t)
	acme := c.GrantRoles("claims", "payer:acme")
	countAllocations := func(key string) float64 {
		query, tip := c.signQuery(acme, selectKey(key)), c.ViewRound("claims", 0)
		return testing.AllocsPerRun(1000, func() {
			_, err := attestation.Evaluate(tip, c.scopes, query)
			require.NoError(t, err)
		})
	}
	var violation error
	if hidden, absent := countAllocations("claim/south/c1"), countAllocations("claim/south/c2"); hidden > absent {
		violation = fmt.Errorf("a hidden row takes more work: allocation_count=%v, against %v", hidden, absent)
	}
	knownbug.ExpectFailure(t, "K13", "a hidden row takes more work", violation)
}

func TestSeatAttestsASignedQueryAtOneRoundOnly(t *testing.T) {
	c := newCommittee(t)
	query := c.signQuery(c.north, selectKey("claim/north/c1"))
	attestAtTip := func(operator string) []byte {
		response, err := c.seats[0].AttestReads(t.Context(), operator, []*pb.ForwardedQuery{c.forwardQuery(query)})
		require.NoError(t, err)
		return response.Results[0].Leaf
	}
	require.NotEmpty(t, attestAtTip("host"))
	c.FinalizeRound("claims")
	var violation error
	if attestAtTip("host") != nil {
		violation = errors.New("the seat attests a replayed query")
	}
	knownbug.ExpectFailure(t, "K13", "attests a replayed query", violation)
}
