package attestation_test

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const primaryCount, backupCount = 7, 5

var forwarder = attestation.Forwarder{Operator: "host"}

// fault replaces a seat's honest response. A nil result makes the seat never answer.
type fault func(c *committee, seat int, honest *pb.AttestReadsResponse) *pb.AttestReadsResponse

// committee runs 7+5 Seats on one mock chain, which is their Replica. North has three claims and south one.
type committee struct {
	*mocknet.Chain
	t          testing.TB
	committees *pb.RuntimeCommittees
	scopes     *scopes.Scopes
	north      *protocol.PrivateKey
	seats      []*attestation.Seat
	contention *cpuload.ContentionMeter

	requestCount, queryCount, pinCount atomic.Int64
}

func newCommittee(t testing.TB) *committee { return newCommitteeOfHosts(t, primaryCount+backupCount) }

// newCommitteeOfHosts gives the further hosts reserve seats.
func newCommitteeOfHosts(t testing.TB, hostCount int) *committee {
	c := &committee{t: t, Chain: mocknet.NewChain(t, ledgertest.Config{
		Runtimes: []string{"claims"}, ComputeNodeCount: hostCount,
		EditDescriptor: func(descriptor *pb.RuntimeDescriptor) {
			descriptor.Code = &pb.RuntimeDescriptor_Builtin{Builtin: "claims"}
			protocol.SetLatestVersions(descriptor)
		},
	}, time.Now)}
	c.committees = c.ElectCommittee("claims", 1, primaryCount, backupCount)
	var err error
	c.scopes, err = scopes.LoadBuiltin("claims", protocol.LatestApplicationVersion)
	require.NoError(t, err)
	c.north = c.GrantRoles("claims", "provider:north")
	c.SubmitClaims(c.north, "north", "acme", "c1", "c2", "c3")
	c.SubmitClaims(c.GrantRoles("claims", "provider:south"), "south", "zenith", "c1")
	for _, name := range c.ComputeNodes {
		c.seats = append(c.seats, c.newSeat(name, attestation.NewNodeAllowance()))
	}
	return c
}

func (c *committee) newSeat(node string, allowance *ratelimit.Allowance) *attestation.Seat {
	return attestation.NewSeat(attestation.SeatConfig{
		Chain: c.Chain.Chain, Runtime: "claims", Key: c.NodeKeys[node].Node, Replica: c, NodeAllowance: allowance,
	})
}

type countingRound struct {
	mocknet.RoundView
	pinCount *atomic.Int64
}

func (r countingRound) Pin(protocol.PublicKey) { r.pinCount.Add(1) }

func (*committee) WaitForRound(uint64) {}

func (c *committee) AcquireTip() (attestation.Round, error) {
	return countingRound{c.ViewRound("claims", 0), &c.pinCount}, nil
}

func (c *committee) AcquireRound(number uint64) (attestation.Round, bool) {
	return countingRound{c.ViewRound("claims", number), &c.pinCount}, number > 1
}

func (c *committee) FindScopes(uint64) (*scopes.Scopes, error) { return c.scopes, nil }

func (*committee) CheckExpiry(expiryUnixMs int64) error {
	if expiryUnixMs < time.Now().UnixMilli() {
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_EXPIRED, "expired")
	}
	return nil
}

func (*committee) DescribeError(err error) *pb.Refusal {
	return &pb.Refusal{Code: getRefusalCode(err), Message: err.Error()}
}

func getRefusalCode(err error) pb.RefusalCode {
	if refusal, isRefusal := errors.AsType[*protocol.RefusalError](err); isRefusal {
		return refusal.Code
	}
	return pb.RefusalCode_REFUSAL_CODE_UNSPECIFIED
}

// newCollector returns the Collector of a host without a seat. The seats of faultySeats apply misbehave.
func (c *committee) newCollector(faultySeats protocol.SeatSet, misbehave fault) *attestation.Collector {
	transport := func(ctx context.Context, node string, queries []*pb.ForwardedQuery) (*pb.AttestReadsResponse, error) {
		c.requestCount.Add(1)
		c.queryCount.Add(int64(len(queries)))
		seat := slices.Index(c.ComputeNodes, node)
		response, err := c.seats[seat].AttestReads(ctx, forwarder, queries)
		if err != nil || !faultySeats.Has(uint32(seat)) {
			return response, err
		}
		if response = misbehave(c, seat, response); response == nil {
			<-ctx.Done()
		}
		return response, ctx.Err()
	}
	return attestation.NewCollector(c.Chain.Chain, "host", transport, c.contention)
}

func selectKey(key string) *pb.ScopedQuery {
	return selectRows(protocol.NewPointRange([]byte(key)), 1)
}

func selectPrefix(prefix string) *pb.ScopedQuery {
	return selectRows(protocol.NewPrefixRange([]byte(prefix)), protocol.MaxReadRows)
}

func selectRows(keys protocol.KeyRange, limit uint32) *pb.ScopedQuery {
	return &pb.ScopedQuery{Kind: &pb.ScopedQuery_Rows{Rows: &pb.RowQuery{Start: keys.Start, End: keys.End, Limit: limit}}}
}

func selectEvents(query *pb.EventQuery) *pb.ScopedQuery {
	return &pb.ScopedQuery{Kind: &pb.ScopedQuery_Events{Events: query}}
}

func (c *committee) signQuery(key *protocol.PrivateKey, selection *pb.ScopedQuery) *attestation.Query {
	query, err := attestation.DecodeQuery(c.Chain.Chain, "claims", c.Chain.Chain.SignMessage(key, protocol.DomainScopedQuery, &pb.ScopedQuery{
		Runtime: "claims", Account: key.PublicBytes(), Nonce: []byte(rand.Text()[:protocol.NonceSize]),
		ExpiryUnixMs: time.Now().Add(time.Minute).UnixMilli(), Kind: selection.Kind,
	}))
	require.NoError(c.t, err)
	return query
}

// evaluateRead acts as a host at the newest round.
func (c *committee) evaluateRead(key *protocol.PrivateKey, selection *pb.ScopedQuery) (attestation.Read, error) {
	query, tip := c.signQuery(key, selection), c.ViewRound("claims", 0)
	answer, err := attestation.Evaluate(tip, c.scopes, query)
	return attestation.Read{Query: query, Header: tip.GetHeader(), Answer: answer, Committees: c.committees}, err
}

func (c *committee) readOwnClaims() attestation.Read {
	read, err := c.evaluateRead(c.north, selectPrefix("claim/north/"))
	require.NoError(c.t, err)
	return read
}

// verifyRead acts as a client that has seen the newest round.
func (c *committee) verifyRead(read attestation.Read, attestations []*pb.Attestation) error {
	lightClient, err := verify.NewLightClient(c.Genesis)
	require.NoError(c.t, err)
	rounds := c.ListRounds("claims")
	round, err := lightClient.ResolveRound(rounds[read.Header.Input.Round].Proof)
	require.NoError(c.t, err)
	attested := &pb.AttestedAnswer{Answer: read.Answer.Encoded, Epoch: 1, Attestations: attestations}
	_, err = round.CheckAttestedAnswer(c.committees, read.Query.Signed, uint64(len(rounds)-1), attested)
	return err
}

func (c *committee) forwardQuery(query *attestation.Query) *pb.ForwardedQuery {
	return &pb.ForwardedQuery{Query: query.Signed, Epoch: 1, Round: c.ViewRound("claims", 0).GetHeader().Input.Round}
}
