package client

import (
	"context"
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// FollowRoleEvents is FollowEvents for the engine's events, whose data is a protocol.RoleChange. It verifies every
// outcome, so key must be able to read them all.
func (c *Client) FollowRoleEvents(ctx context.Context, key *protocol.PrivateKey, runtime string, cursor Cursor, handleBatch func(*EventBatch) error) error {
	if err := c.checkAuditSupport(ctx, runtime, "a role event"); err != nil {
		return err
	}
	switch streams := computeStreamIDs(c.chain, runtime); {
	case cursor.Stream == streams.filtered:
		return fmt.Errorf("%w: it is from a filtered stream, which has no role events", ErrInvalidCursor)
	case cursor.Stream == streams.initial, cursor == Cursor{}, cursor == Cursor{Round: 1}:
		cursor.Stream = streams.complete
	}
	err := c.FollowEvents(ctx, key, runtime, cursor, func(batch *EventBatch) error {
		roleBatch := *batch
		roleBatch.Events = batch.listRoleEvents()
		return handleBatch(&roleBatch)
	})
	if refusal, found := errors.AsType[*protocol.RefusalError](err); found && HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN) {
		return fmt.Errorf("the role events of runtime=%s need the role auditor or admin: %w", runtime, refusal)
	}
	return err
}

// listRoleEvents gives each event the cursor of the next transaction, which is also valid for FollowEvents.
func (b *EventBatch) listRoleEvents() (events []Event) {
	for offset, outcome := range b.outcomes {
		if outcome.RoleEvent == nil {
			continue
		}
		event := newEvent(Cursor{Round: b.Start.Round, Index: b.Start.Index + uint32(offset) + 1, Stream: b.Start.Stream}, b.lastTimeUnixMs, outcome, outcome.RoleEvent)
		if offset == len(b.outcomes)-1 {
			event.Cursor = b.Cursor
		}
		events = append(events, event)
	}
	return events
}
