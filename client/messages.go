package client

import (
	"context"
	"errors"
	"time"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The delay between two requests of WaitForReceipt grows by half, within these bounds.
const minReceiptPollDelay, maxReceiptPollDelay = 50 * time.Millisecond, 2 * time.Second

// WaitForReceipt is FetchReceipt for an outcome that may not exist yet. It asks again until ctx ends.
//
// Pass an entry of Outcome.MessageIds to follow a call to another runtime. The sending runtime gives the sender the
// outcome of the reply, whose field Reply holds the call's result. The called runtime gives the outcome of the call itself,
// but only to its auditors and admins.
func (c *Client) WaitForReceipt(ctx context.Context, key *protocol.PrivateKey, runtime string, id protocol.Hash) (*Result, error) {
	for delay := minReceiptPollDelay; ; delay = min(delay*3/2, maxReceiptPollDelay) {
		result, err := c.FetchReceipt(ctx, key, runtime, id)
		refusal, isRefusal := errors.AsType[*protocol.RefusalError](err)
		// A host that lacks some old rounds answers PRUNED for any receipt that it does not hold.
		if !isRefusal || refusal.Code != pb.RefusalCode_REFUSAL_CODE_NOT_FOUND && refusal.Code != pb.RefusalCode_REFUSAL_CODE_PRUNED {
			return result, err
		}
		if waitErr := wait.Sleep(ctx, delay); waitErr != nil {
			return nil, errors.Join(err, waitErr)
		}
	}
}
