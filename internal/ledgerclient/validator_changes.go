package ledgerclient

import (
	"context"
	"errors"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// FetchValidatorSet fetches the validator-set changes without which the light client reports a
// *verify.UnknownValidatorsError for block. It returns that error if a few validators have none.
func (c *Client) FetchValidatorSet(ctx context.Context, block *pb.SignedBlock) error {
	return c.runQuery(ctx, func(ctx context.Context, service pb.LedgerServiceClient) error {
		err := c.fetchChanges(ctx, service, block)
		if findUnknownValidators(err) != nil {
			return inconclusiveError{err}
		}
		return err
	})
}

// fetchChanges succeeds once the validator set of block is known, whether or not block is valid.
func (c *Client) fetchChanges(ctx context.Context, service pb.LedgerServiceClient, block *pb.SignedBlock) error {
	findUnknown := func() *verify.UnknownValidatorsError {
		_, err := c.lightClient.ResolveBlock(block)
		return findUnknownValidators(err)
	}
	unknown := findUnknown()
	if unknown == nil {
		return nil
	}
	if err := c.fetchChangePages(ctx, service, unknown.MinChangeHeight, func() bool { return findUnknown() == nil }); err != nil {
		return err
	}
	if unknown = findUnknown(); unknown != nil {
		return unknown
	}
	return nil
}

// completeChanges makes service supply every change that summary counts, which it has proved at height.
// No block reveals the changes after which an earlier set returns, but a receipt that lacks them fails
// against a trust anchor that holds some of them.
func (c *Client) completeChanges(ctx context.Context, service pb.LedgerServiceClient, height uint64, summary *pb.LedgerSummary) error {
	if err := c.fetchUncountedChanges(ctx, service, height, summary); err != nil {
		return err
	}
	isComplete := func() bool { return c.lightClient.CheckChangeCount(height, summary) == nil }
	if err := c.fetchChangePages(ctx, service, 1, isComplete); err != nil {
		return err
	}
	return c.lightClient.CheckChangeCount(height, summary)
}

// fetchUncountedChanges asks for the changes of protocol 1, whose number nothing proves: until an honest
// validator has answered, and again after each change of the registry while that protocol is in force.
func (c *Client) fetchUncountedChanges(ctx context.Context, service pb.LedgerServiceClient, height uint64, summary *pb.LedgerSummary) error {
	var version uint64
	switch {
	case protocol.DecodeVersion(summary.GetProtocolVersion()) == 1:
		version = summary.GetRegistryVersion()
	case summary.ValidatorSetCountStartHeight > 0:
		version = finalUncountedVersion
		height = summary.ValidatorSetCountStartHeight
	}
	if version <= c.uncountedVersion.Load() {
		return nil
	}
	if err := c.fetchChangePages(ctx, service, 1, func() bool { return false }); err != nil {
		return err
	}
	if c.surveyChanges(ctx, summary.GetValidators(), height) {
		c.uncountedVersion.Store(version)
	}
	return nil
}

// surveyChanges adds the changes of all validators, until more than a third of them, and so an honest one,
// have supplied theirs up to height. It takes at most half of the time that ctx has left.
func (c *Client) surveyChanges(ctx context.Context, validators []string, height uint64) (isComplete bool) {
	timeout := singleAttemptTimeout
	if deadline, found := ctx.Deadline(); found {
		timeout = time.Until(deadline) / 2
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(validators))
	for _, validator := range validators {
		go func() {
			_, err := c.queryValidator(ctx, validator, timeout, func(ctx context.Context, service pb.LedgerServiceClient) error {
				return c.fetchChangesThrough(ctx, service, height)
			})
			results <- err
		}()
	}
	answerCount := 0
	for range validators {
		if <-results == nil {
			answerCount++
		}
		if 3*answerCount > len(validators) {
			return true
		}
	}
	return false
}

// fetchChangesThrough fails if the validator states that it lacks the block at height.
func (c *Client) fetchChangesThrough(ctx context.Context, service pb.LedgerServiceClient, height uint64) error {
	latest, err := service.GetLatestBlock(ctx, &pb.GetLatestBlockRequest{ConsensusKey: make([]byte, protocol.PublicKeySize)})
	if err != nil {
		return err
	}
	if err := c.fetchChangePages(ctx, service, 1, func() bool { return false }); err != nil {
		return err
	}
	if latestHeight := latest.GetBlock().GetHeader().GetHeight(); latestHeight < height {
		return &behindError{height: latestHeight, minHeight: height}
	}
	return nil
}

// finalUncountedVersion is above every registry version of protocol 1.
const finalUncountedVersion = 1<<64 - 1

func (c *Client) fetchChangePages(ctx context.Context, service pb.LedgerServiceClient, minHeight uint64, isDone func() bool) error {
	getPage := func(minHeight uint64) ([]*pb.ValidatorSetChange, error) {
		response, err := service.GetValidatorSetChanges(ctx, &pb.GetValidatorSetChangesRequest{MinHeight: minHeight})
		return response.GetChanges(), err
	}
	return c.lightClient.AddChangePages(minHeight, getPage, isDone)
}

func findUnknownValidators(err error) *verify.UnknownValidatorsError {
	unknown, _ := errors.AsType[*verify.UnknownValidatorsError](err)
	return unknown
}
