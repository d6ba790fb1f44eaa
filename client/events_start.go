package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// cursorProofDelay is how long after the start of a stream a block must be dated to prove that the
// cursor's round does not exist. A fresh but earlier block may only show that its node lags.
const cursorProofDelay = time.Second

// fetchFirstEvents is fetchEvents for a cursor that comes from the caller.
func (c *Client) fetchFirstEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor) (*EventBatch, error) {
	streams := computeStreamIDs(c.chain, runtime)
	stream := cmp.Or(cursor.Stream, streams.initial)
	if valid := []StreamID{streams.initial, streams.complete, streams.filtered}; !slices.Contains(valid, stream) {
		return nil, fmt.Errorf("%w: it is from another network or runtime; those of chain_id=%s runtime=%.80q end in one of %x",
			ErrInvalidCursor, c.chain.ID(), runtime, valid)
	}
	if cursor.Round == 0 {
		return c.fetchOldestEvents(ctx, key, runtime, stream)
	}
	if cursor.Stream == (StreamID{}) && cursor != (Cursor{Round: 1}) {
		return nil, fmt.Errorf("%w: it names no network and runtime; if it is from chain_id=%s runtime=%.80q, use %s.%x",
			ErrInvalidCursor, c.chain.ID(), runtime, cursor, streams.complete)
	}
	cursor.Stream = stream
	batch, err := c.fetchExistingEvents(ctx, key, runtime, cursor)
	if cursor.Index > 0 && HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_MALFORMED) {
		return nil, fmt.Errorf("%w: %w", ErrInvalidCursor, err)
	}
	if err != nil {
		return nil, err
	}
	eventCount := 0
	if len(batch.outcomes) > 0 {
		eventCount = len(batch.outcomes[0].Events)
	}
	// An attested batch does not show how many events an outcome has.
	if !batch.isAttested && int(cursor.EventIndex) > eventCount {
		return nil, fmt.Errorf("%w: its transaction has event_count=%d", ErrInvalidCursor, eventCount)
	}
	return batch, nil
}

// fetchExistingEvents waits for a node that has the last round from which the cursor can stem.
func (c *Client) fetchExistingEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor) (*EventBatch, error) {
	sourceRound := cursor.Round
	if cursor.Index == 0 && cursor.EventIndex == 0 {
		sourceRound--
	}
	startTime := time.Now()
	for {
		batch, err := c.fetchEvents(ctx, key, runtime, cursor)
		if err != nil {
			return nil, err
		}
		newestRound := batch.round.Header.Input.Round
		if newestRound >= sourceRound {
			return batch, nil
		}
		// A proof that is still fresh MaxStaleness after proofTime is dated proofTime or later.
		proofTime := c.clock.estimateTime(startTime).Add(cursorProofDelay)
		if batch.round.CheckFreshness(batch.tip, proofTime.Add(c.options.MaxStaleness), c.options.MaxStaleness) == nil {
			return nil, fmt.Errorf("%w: the newest round is round=%d, so it is from another network or runtime", ErrInvalidCursor, newestRound)
		}
		if err := wait.Sleep(ctx, minPollInterval); err != nil {
			return nil, err
		}
	}
}

// fetchOldestEvents tries round 1, and then the hosts' hints, since the held rounds may have gaps. It
// bisects for an earlier round of a host that gives no hint.
func (c *Client) fetchOldestEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, stream StreamID) (*EventBatch, error) {
	const pruned = pb.RefusalCode_REFUSAL_CODE_PRUNED
	oldest, err := c.fetchEvents(ctx, key, runtime, Cursor{Round: 1, Stream: stream})
	if !HasRefusalCode(err, pruned) {
		return oldest, err
	}
	var hints []uint64
	if refusal, found := errors.AsType[*hintedRefusalError](err); found {
		hints = refusal.nextRounds
	}
	highestRound, err := c.GetHighestRound(ctx, runtime)
	if err != nil {
		return nil, err
	}
	prunedRound := uint64(1)
	heldRound := highestRound + 1
	for prunedRound+1 < heldRound {
		round := prunedRound + (heldRound-prunedRound)/2
		if index := slices.IndexFunc(hints, func(hint uint64) bool { return hint > prunedRound && hint <= heldRound }); index >= 0 {
			// The round before a verified hint usually ends the search.
			round = min(hints[index], heldRound-1)
		}
		batch, err := c.fetchRoundEvents(ctx, key, runtime, Cursor{Round: round, Stream: stream})
		switch {
		case HasRefusalCode(err, pruned):
			prunedRound = round
		case err != nil:
			return nil, err
		default:
			heldRound = round
			oldest = batch
		}
	}
	if oldest == nil {
		return c.fetchEvents(ctx, key, runtime, Cursor{Round: heldRound, Stream: stream})
	}
	return oldest, nil
}
