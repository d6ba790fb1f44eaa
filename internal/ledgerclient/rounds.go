package ledgerclient

import (
	"context"
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ErrRoundUnavailable reports that a few validators have no proof of a round: it is not finalized
// yet, or its block is pruned. It proves nothing.
var ErrRoundUnavailable = errors.New("validators have no proof of the round")

// Round is a finalized round. Proof is valid as it is, so a node may forward it.
type Round struct {
	Header *pb.RoundHeader
	Proof  *pb.RoundProof
}

// FetchRounds returns consecutive rounds from firstRound on: at least one, and at most count or
// protocol.MaxFetchRounds. It does not wait for firstRound; see ErrRoundUnavailable.
func (c *Client) FetchRounds(ctx context.Context, runtime string, firstRound uint64, count int) ([]Round, error) {
	request := buildRoundsRequest(runtime, firstRound, count)
	var rounds []Round
	err := c.runQuery(ctx, func(ctx context.Context, service pb.LedgerServiceClient) (err error) {
		rounds, err = c.fetchRoundsFrom(ctx, service, request)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("fetch runtime=%s first_round=%d: %w", runtime, firstRound, err)
	}
	return rounds, nil
}

// FetchRoundsFrom is FetchRounds for one validator, which it asks once. It returns no rounds if that lacks firstRound.
func (c *Client) FetchRoundsFrom(ctx context.Context, validator, runtime string, firstRound uint64, count int) (rounds []Round, err error) {
	_, err = c.queryValidator(ctx, validator, singleAttemptTimeout, func(ctx context.Context, service pb.LedgerServiceClient) (err error) {
		rounds, err = c.fetchRoundsFrom(ctx, service, buildRoundsRequest(runtime, firstRound, count))
		return err
	})
	if errors.Is(err, ErrRoundUnavailable) {
		return nil, nil
	}
	return rounds, err
}

func buildRoundsRequest(runtime string, firstRound uint64, count int) *pb.GetRoundProofsRequest {
	return &pb.GetRoundProofsRequest{Runtime: runtime, FirstRound: firstRound, RoundCount: uint32(min(max(count, 1), protocol.MaxFetchRounds))}
}

func (c *Client) fetchRoundsFrom(ctx context.Context, service pb.LedgerServiceClient, request *pb.GetRoundProofsRequest) ([]Round, error) {
	response, err := service.GetRoundProofs(ctx, request)
	if err != nil {
		return nil, err
	}
	var rounds []Round
	for _, message := range response.Blocks {
		update, err := c.verifyCommitments(ctx, service, message)
		if err != nil {
			return nil, err
		}
		for _, round := range update.Rounds {
			input, expectedRound := round.Header.Input, request.FirstRound+uint64(len(rounds))
			if input.Runtime != request.Runtime || input.Round != expectedRound {
				return nil, fmt.Errorf("got runtime=%s round=%d, expected round=%d", input.Runtime, input.Round, expectedRound)
			}
			if rounds = append(rounds, round); len(rounds) == int(request.RoundCount) {
				return rounds, nil
			}
		}
	}
	if len(rounds) == 0 {
		return nil, inconclusiveError{ErrRoundUnavailable}
	}
	return rounds, nil
}

// verifyCommitments verifies the block and the commitments of message, but not its state.
func (c *Client) verifyCommitments(ctx context.Context, service pb.LedgerServiceClient, message *pb.FeedBlock) (Update, error) {
	block, err := c.resolveBlock(ctx, service, message.GetBlock())
	if err != nil {
		return Update{}, err
	}
	update := Update{Block: block}
	for _, commitment := range message.Commitments {
		round, err := c.lightClient.ResolveRound(&pb.RoundProof{Commitment: commitment, Block: block})
		if err != nil {
			return Update{}, err
		}
		update.Rounds = append(update.Rounds, Round{Header: round.Header, Proof: round.Proof})
	}
	return update, nil
}
