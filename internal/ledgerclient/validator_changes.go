package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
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
	// A recovery can supersede the change that leads to the known set.
	minHeight := max(unknown.MinChangeHeight-1, 1)
	if err := c.fetchChangePages(ctx, service, minHeight, func() bool { return findUnknown() == nil }); err != nil {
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

// FetchAllChanges returns once the light client holds every validator-set change up to a recent block.
// On a network that has run protocol 1, it waits until more than a third of the validators have answered.
func (c *Client) FetchAllChanges(ctx context.Context) error {
	var backoff transport.Backoff
	for timeout := singleAttemptTimeout; ; timeout = min(2*timeout, maxAttemptTimeout) {
		rows, block, err := c.ReadRange(ctx, protocol.TableSummary.Range())
		if err != nil {
			return err
		}
		summaries, err := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
		summary := summaries[""]
		if err != nil || c.HasAllChanges(summary) {
			return err
		}
		// The genesis file may name few of the present validators.
		if _, err := c.RefreshRegistry(ctx, summary); err != nil {
			return err
		}
		if c.surveyChanges(ctx, timeout, block.Header.Height, summary); c.HasAllChanges(summary) {
			return nil
		}
		if backoff.Wait(ctx) != nil {
			return transport.WrapContextError(ctx, fmt.Errorf(
				"at most a third of validator_count=%d validators supplied the validator-set changes of protocol 1", len(summary.Validators)))
		}
	}
}

// HasAllChanges reports whether the light client holds every validator-set change up to the block at which
// this Client has read summary. A receipt, a backup or a trust anchor requires that; see FetchAllChanges.
func (c *Client) HasAllChanges(summary *pb.LedgerSummary) bool {
	return getUncountedVersion(summary) <= c.uncountedVersion.Load()
}

// getUncountedVersion increases whenever protocol 1 may have added changes. It is 0 if that never ran.
func getUncountedVersion(summary *pb.LedgerSummary) uint64 {
	switch {
	case protocol.DecodeVersion(summary.GetProtocolVersion()) == 1:
		return summary.GetRegistryVersion()
	case summary.ValidatorSetCountStartHeight > 0:
		return finalUncountedVersion
	}
	return 0
}

// fetchUncountedChanges asks for the changes of protocol 1, whose number nothing proves. Its survey takes
// at most half of the time that ctx has left, and may fail, so that a read needs only one validator.
func (c *Client) fetchUncountedChanges(ctx context.Context, service pb.LedgerServiceClient, height uint64, summary *pb.LedgerSummary) error {
	if c.HasAllChanges(summary) {
		return nil
	}
	if err := c.fetchChangePages(ctx, service, 1, func() bool { return false }); err != nil {
		return err
	}
	timeout := singleAttemptTimeout
	if deadline, found := ctx.Deadline(); found {
		timeout = time.Until(deadline) / 2
	}
	c.surveyChanges(ctx, timeout, height, summary)
	return nil
}

// surveyChanges adds the changes of all validators, until more than a third of them, and so an honest one,
// have supplied theirs up to height. Only then does HasAllChanges hold for summary.
func (c *Client) surveyChanges(ctx context.Context, timeout time.Duration, height uint64, summary *pb.LedgerSummary) {
	validators := summary.GetValidators()
	height = cmp.Or(summary.GetValidatorSetCountStartHeight(), height)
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
			c.uncountedVersion.Store(getUncountedVersion(summary))
			return
		}
	}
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
