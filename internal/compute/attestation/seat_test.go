package attestation_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestSeatTrustsNothingThatTheHostHasChecked(t *testing.T) {
	c := newCommittee(t)
	query := c.signQuery(c.north, selectKey("claim/north/c1"))
	forward := func(key *protocol.PrivateKey, edit func(*pb.ScopedQuery, *pb.ForwardedQuery)) *pb.ForwardedQuery {
		body, forwarded := protocol.CloneKnownFields(query.Body), c.forwardQuery(query)
		edit(body, forwarded)
		forwarded.Query = c.Chain.Chain.SignMessage(key, protocol.DomainScopedQuery, body)
		return forwarded
	}
	stranger := protocol.GeneratePrivateKey()
	for forwarded, expected := range map[*pb.ForwardedQuery]string{
		{}: "runtime=",
		forward(stranger, func(*pb.ScopedQuery, *pb.ForwardedQuery) {}):                                         "not signed by",
		forward(stranger, func(q *pb.ScopedQuery, _ *pb.ForwardedQuery) { q.Account = stranger.PublicBytes() }): "has no role",
		forward(c.north, func(q *pb.ScopedQuery, _ *pb.ForwardedQuery) { q.Runtime = "kv" }):                    "runtime=",
		forward(c.north, func(q *pb.ScopedQuery, _ *pb.ForwardedQuery) { q.ExpiryUnixMs = 1 }):                  "expired",
		forward(c.north, func(q *pb.ScopedQuery, _ *pb.ForwardedQuery) { q.Nonce = nil }):                       "nonce",
		forward(c.north, func(q *pb.ScopedQuery, _ *pb.ForwardedQuery) { q.Kind = nil }):                        "neither",
		forward(c.north, func(q *pb.ScopedQuery, _ *pb.ForwardedQuery) { q.GetRows().Limit = 1001 }):            "limit=1001",
		forward(c.north, func(_ *pb.ScopedQuery, f *pb.ForwardedQuery) { f.Round++ }):                           "below round",
		forward(c.north, func(_ *pb.ScopedQuery, f *pb.ForwardedQuery) { f.Round = 1 }):                         "behind: the host",
	} {
		response, err := c.seats[0].AttestReads(t.Context(), forwarder, []*pb.ForwardedQuery{forwarded, c.forwardQuery(query)})
		require.NoError(t, err)
		require.Contains(t, response.Results[0].GetRefusal().GetMessage(), expected)
		require.Empty(t, response.Results[0].Leaf)
		require.NotEmpty(t, response.Results[1].Leaf, "a refused query fails the rest of its request")
	}
}

func TestRevokedRoleReadsNoEarlierRound(t *testing.T) {
	c := newCommittee(t)
	key := c.GrantRoles("claims", "admin", "treasurer")
	forwarded := c.forwardQuery(c.signQuery(key, selectKey("total")))
	c.FinalizeRound("claims", c.SignCallAs(key, "claims", "revoke_role", `{"role":"treasurer"}`))
	response, err := c.seats[0].AttestReads(t.Context(), forwarder, []*pb.ForwardedQuery{forwarded})
	require.NoError(t, err)
	require.Contains(t, response.Results[0].GetRefusal().GetMessage(), `has lost role="treasurer"`)
}

// No time passes in this test, so the budgets never refill.
func TestBudgetsOfAccountsOperatorsAndTheNode(t *testing.T) {
	runInVirtualTime(t, "point reads", func(t *testing.T, c *committee) {
		acme := c.GrantRoles("claims", "payer:acme")
		nodeAllowance := ratelimit.NewAllowance(time.Second, 10, 1)
		seat := c.newSeat(c.ComputeNodes[0], nodeAllowance)
		countLeaves := func(operator string, key *protocol.PrivateKey) (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), 0)
			defer cancel()
			forwarded := c.forwardQuery(c.signQuery(key, selectKey("claim/north/c1")))
			response, _ := seat.AttestReads(ctx, attestation.Forwarder{Operator: operator}, slices.Repeat([]*pb.ForwardedQuery{forwarded}, protocol.MaxAttestedQueries))
			for _, result := range response.GetResults() {
				count += len(result.Leaf) / protocol.HashSize
			}
			return count
		}
		for requestCount := 0; countLeaves("repeating", c.north) > 0; requestCount++ {
			require.Less(t, requestCount, 30, "the account has no budget")
		}
		require.Equal(t, protocol.MaxAttestedQueries, countLeaves("repeating", acme))
		for range 60 {
			countLeaves("repeating", c.north)
		}
		require.Zero(t, countLeaves("repeating", acme), "the operator has no budget")
		require.Equal(t, protocol.MaxAttestedQueries, countLeaves("honest", c.north), "a host has used up the account's budget")

		require.True(t, nodeAllowance.TryBeginTask())
		nodeAllowance.EndTask(time.Minute)
		require.Zero(t, countLeaves("honest", acme), "the node has no budget")
	})
}

// BenchmarkSeat measures a seat's work for point reads of claims, without the network:
//
//	go test -run '^$' -bench Seat -cpu 1 ./internal/compute/attestation
func BenchmarkSeat(b *testing.B) {
	c := newCommittee(b)
	var claims []string
	for index := range 2000 {
		claims = append(claims, fmt.Sprint("claim", index))
	}
	c.SubmitClaims(c.north, "north", "acme", claims...)
	acme := c.GrantRoles("claims", "payer:acme")
	var queries []*pb.ForwardedQuery
	for _, claim := range claims[:1024] {
		queries = append(queries, c.forwardQuery(c.signQuery(acme, selectKey("claim/north/"+claim))))
	}
	for _, batchSize := range []int{1, 8, 256} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			for b.Loop() {
				seat := c.newSeat(c.ComputeNodes[0], ratelimit.NewAllowance(time.Second, 1, 1))
				for batch := range slices.Chunk(queries, batchSize) {
					response, err := seat.AttestReads(b.Context(), forwarder, batch)
					require.NoError(b, err)
					require.NotEmpty(b, response.Results[batchSize-1].Leaf)
				}
			}
			b.ReportMetric(float64(b.N*len(queries))/b.Elapsed().Seconds(), "reads/s")
		})
	}
}
