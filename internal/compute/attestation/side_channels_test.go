package attestation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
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
	runInVirtualTime(t, "across a rotation of the record", func(t *testing.T, c *committee) {
		forwardAtTip := func(query *attestation.Query, isAnnouncement bool) []byte {
			forwarded := c.forwardQuery(query)
			forwarded.IsAnnouncement = isAnnouncement
			response, err := c.seats[0].AttestReads(t.Context(), forwarder, []*pb.ForwardedQuery{forwarded})
			require.NoError(t, err)
			return response.Results[0].Leaf
		}
		signQuery := func() *attestation.Query { return c.signQuery(c.north, selectKey("claim/north/c1")) }
		require.NotEmpty(t, forwardAtTip(signQuery(), false))
		time.Sleep(protocol.MaxCredentialLifetime - time.Second)
		query := signQuery()
		require.NotEmpty(t, forwardAtTip(query, false))
		c.FinalizeRound("claims")
		for range 2 {
			require.Empty(t, forwardAtTip(query, false))
			forwardAtTip(query, true)
			require.Zero(t, c.pinCount.Load(), "a replayed query has pinned a round for its account")
			require.NotEmpty(t, forwardAtTip(signQuery(), false))
			time.Sleep(2 * time.Second)
		}
	})
}

func TestOpenBugSeatAttestsAReplayedQuery(t *testing.T) {
	c := newCommittee(t)
	query := c.signQuery(c.north, selectKey("claim/north/c1"))
	checkRefusal := func(seat *attestation.Seat) error {
		forwarded := c.forwardQuery(query)
		response, err := seat.AttestReads(t.Context(), forwarder, []*pb.ForwardedQuery{forwarded})
		require.NoError(t, err)
		if response.Results[0].Leaf != nil {
			return fmt.Errorf("the query was attested at round=%d", forwarded.Round)
		}
		return nil
	}
	require.Error(t, checkRefusal(c.seats[0]))
	knownbug.ExpectFailure(t, "K13", "was attested", checkRefusal(c.seats[0]))

	c.FinalizeRound("claims")
	require.NoError(t, checkRefusal(c.seats[0]))
	restartedSeat := c.newSeat(c.ComputeNodes[0], attestation.NewNodeAllowance())
	knownbug.ExpectFailure(t, "K13", "was attested", checkRefusal(restartedSeat))
}
