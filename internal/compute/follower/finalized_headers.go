package follower

import (
	"context"
	"sync/atomic"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// finalizedHeaders gives a sync the finalized roots of one runtime. It is safe for concurrent use.
type finalizedHeaders struct {
	*Config
	// recent holds each header at its round modulo the length.
	recent   [1024]atomic.Pointer[pb.RoundHeader]
	tipRound wait.Counter
}

// recordHeader ignores nil.
func (h *finalizedHeaders) recordHeader(header *pb.RoundHeader) {
	if header != nil {
		h.recent[header.Input.Round%uint64(len(h.recent))].Store(header)
		h.tipRound.Raise(header.Input.Round)
	}
}

// waitForTip returns the newest round that the validators have shown, once it is at least minRound.
func (h *finalizedHeaders) waitForTip(ctx context.Context, minRound uint64) (uint64, error) {
	if err := h.tipRound.WaitFor(ctx, minRound); err != nil {
		return 0, err
	}
	return h.tipRound.Load(), nil
}

// getRoot never takes a root from a host: it comes from the validators' feed, or else from a query.
func (h *finalizedHeaders) getRoot(ctx context.Context, round uint64) (protocol.Hash, error) {
	if _, err := h.waitForTip(ctx, round); err != nil {
		return protocol.Hash{}, err
	}
	header := h.recent[round%uint64(len(h.recent))].Load()
	if header.GetInput().GetRound() != round {
		rounds, err := h.Ledger.FetchRounds(ctx, h.Runtime, round, 1)
		if err != nil {
			return protocol.Hash{}, err
		}
		header = rounds[0].Header
	}
	return protocol.Hash(header.Output.StateRoot), nil
}
