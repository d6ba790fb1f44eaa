package attestation_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// prunedReplica holds only the outcomes of its newest round.
type prunedReplica struct{ *committee }

func (r prunedReplica) AcquireTip() (attestation.Round, error) {
	tip, err := r.committee.AcquireTip()
	return prunedRound{tip}, err
}

type prunedRound struct{ attestation.Round }

func (r prunedRound) LoadOutcomes(number uint64) (*pb.RoundHeader, []*pb.Outcome, error) {
	if number < r.GetHeader().Input.Round {
		return nil, nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_PRUNED, "round=%d is pruned", number)
	}
	return r.Round.LoadOutcomes(number)
}

func (r prunedRound) LoadChanges(number uint64) (*pb.RoundHeader, *pb.ApplicationWrites, error) {
	if _, _, err := r.LoadOutcomes(number); err != nil {
		return nil, nil, err
	}
	return r.Round.LoadChanges(number)
}

func (c *committee) pruneSeat(seat uint32, allowance *ratelimit.Allowance) {
	c.seats[seat] = attestation.NewSeat(attestation.SeatConfig{
		Chain: c.Chain.Chain, Runtime: "claims", Key: c.NodeKeys[c.ComputeNodes[seat]].Node, Replica: prunedReplica{c}, NodeAllowance: allowance,
	})
}

// fetchTwoRounds implements Forwarder.FetchOutcomes.
func (c *committee) fetchTwoRounds(_ context.Context, firstRound, lastRound uint64) (rounds []attestation.FetchedRound, _ time.Duration, _ error) {
	for number := firstRound; number <= min(firstRound+1, lastRound); number++ {
		header, outcomes, err := c.ViewRound("claims", 0).LoadOutcomes(number)
		if err != nil {
			return nil, 0, err
		}
		_, changes, _ := c.ViewRound("claims", 0).LoadChanges(number)
		rounds = append(rounds, attestation.FetchedRound{Header: header, Outcomes: outcomes, Changes: changes})
	}
	return rounds, 0, nil
}

func (c *committee) collectOldestEvents(prunedSeats, silentSeats protocol.SeatSet) error {
	return c.collectHistory(selectEvents(&pb.EventQuery{FirstRound: 1}), prunedSeats, silentSeats)
}

func (c *committee) collectHistory(query *pb.ScopedQuery, prunedSeats, silentSeats protocol.SeatSet) error {
	for seat := range prunedSeats.All() {
		c.pruneSeat(seat, attestation.NewNodeAllowance())
	}
	transport := func(ctx context.Context, node string, queries []*pb.ForwardedQuery) (*pb.AttestReadsResponse, error) {
		seat := slices.Index(c.ComputeNodes, node)
		if silentSeats.Has(uint32(seat)) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return c.seats[seat].AttestReads(ctx, attestation.Forwarder{Operator: "host", FetchOutcomes: c.fetchTwoRounds}, queries)
	}
	read, err := c.evaluateRead(c.north, query)
	require.NoError(c.t, err)
	attestations, err := attestation.NewCollector(c.Chain.Chain, "host", transport, nil).Collect(c.t.Context(), read)
	if err != nil {
		return err
	}
	return c.verifyRead(read, attestations)
}

func TestEventsAreAttestedUnlessAQuorumHasPrunedThem(t *testing.T) {
	runInVirtualTime(t, "six pruned", func(t *testing.T, c *committee) {
		require.NoError(t, c.collectOldestEvents(0b111111, 0))
	})
	runInVirtualTime(t, "five pruned and five silent", func(t *testing.T, c *committee) {
		require.NoError(t, c.collectOldestEvents(0b11111, 0b11111<<5))
	})
	runInVirtualTime(t, "reserve seats", func(t *testing.T, _ *committee) {
		require.NoError(t, newCommitteeOfHosts(t, 25).collectOldestEvents(0b111111|0b111111<<12, 0))
	})
	runInVirtualTime(t, "seven pruned", func(t *testing.T, c *committee) {
		require.Equal(t, pb.RefusalCode_REFUSAL_CODE_PRUNED, getRefusalCode(c.collectOldestEvents(0b1111111, 0)))
	})
}

func TestSeatsFetchTheChangesThatTheyHavePruned(t *testing.T) {
	runInVirtualTime(t, "five pruned and five silent", func(t *testing.T, c *committee) {
		query := &pb.ScopedQuery{Kind: &pb.ScopedQuery_Changes{Changes: &pb.ChangesRequest{FirstRound: 1, RoundCount: protocol.MaxChangeRounds}}}
		require.NoError(t, c.collectHistory(query, 0b11111, 0b11111<<5))
	})
}

func TestHostThatWithholdsOutcomesDelaysNoOtherOperator(t *testing.T) {
	runInVirtualTime(t, "one task", func(t *testing.T, c *committee) {
		c.pruneSeat(0, ratelimit.NewAllowance(time.Second, 1, 1))
		events := c.forwardQuery(c.signQuery(c.north, selectEvents(&pb.EventQuery{FirstRound: 1})))
		events.FetchesOutcomes = true
		withholding := attestation.Forwarder{
			Operator: "faulty",
			FetchOutcomes: func(ctx context.Context, _, _ uint64) ([]attestation.FetchedRound, time.Duration, error) {
				<-ctx.Done()
				return nil, 0, ctx.Err()
			},
		}
		go func() { _, _ = c.seats[0].AttestReads(t.Context(), withholding, []*pb.ForwardedQuery{events}) }()
		synctest.Wait()

		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		response, err := c.seats[0].AttestReads(ctx, forwarder, []*pb.ForwardedQuery{c.forwardQuery(c.readOwnClaims().Query)})
		require.NoError(t, err)
		require.NotEmpty(t, response.Results[0].Leaf)
		require.Zero(t, time.Since(startTime))
	})
}
