package compute

import (
	"context"
	"sync"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// finalizedHeaders gives a sync the finalized roots of one runtime. It is safe for concurrent use.
type finalizedHeaders struct {
	ledger  *ledgerclient.Client
	runtime string

	mutex sync.Mutex
	// recent holds each header at its round modulo the length.
	recent   [1024]*pb.RoundHeader
	tipRound uint64
	// tipChanged is closed and replaced whenever tipRound advances.
	tipChanged chan struct{}
}

func newFinalizedHeaders(ledger *ledgerclient.Client, runtime string) *finalizedHeaders {
	return &finalizedHeaders{ledger: ledger, runtime: runtime, tipChanged: make(chan struct{})}
}

func (h *finalizedHeaders) handleUpdate(update ledgerclient.Update) {
	if update.State != nil {
		h.recordHeader(update.State.Runtimes[h.runtime].Tip.GetHeader())
	}
	for _, round := range update.Rounds {
		h.recordHeader(round.Header)
	}
}

func (h *finalizedHeaders) recordHeader(header *pb.RoundHeader) {
	if header.GetInput().GetRuntime() != h.runtime {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	round := header.Input.Round
	h.recent[round%uint64(len(h.recent))] = header
	if round > h.tipRound {
		close(h.tipChanged)
		h.tipChanged = make(chan struct{})
		h.tipRound = round
	}
}

// waitForTip returns the newest round that the validators have shown, once it is at least minRound.
func (h *finalizedHeaders) waitForTip(ctx context.Context, minRound uint64) (uint64, error) {
	for {
		h.mutex.Lock()
		tipRound := h.tipRound
		tipChanged := h.tipChanged
		h.mutex.Unlock()
		if tipRound >= minRound {
			return tipRound, nil
		}
		select {
		case <-tipChanged:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// getRoot never takes a root from a host: it comes from the validators' feed, or else from a query.
func (h *finalizedHeaders) getRoot(ctx context.Context, round uint64) (protocol.Hash, error) {
	if _, err := h.waitForTip(ctx, round); err != nil {
		return protocol.Hash{}, err
	}
	h.mutex.Lock()
	header := h.recent[round%uint64(len(h.recent))]
	h.mutex.Unlock()
	if header.GetInput().GetRound() != round {
		rounds, err := h.ledger.FetchRounds(ctx, h.runtime, round, 1)
		if err != nil {
			return protocol.Hash{}, err
		}
		header = rounds[0].Header
	}
	return protocol.Hash(header.Output.StateRoot), nil
}
