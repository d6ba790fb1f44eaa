package compute

import (
	"context"
	"errors"
	"sync"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// finalizedHeaders gives a sync the finalized roots of one runtime. It is safe for concurrent use.
type finalizedHeaders struct {
	ledger  *ledgerclient.Client
	runtime string

	mutex sync.Mutex
	// recent holds each round at its number modulo the length. One that only the ledger's state has shown has a placeholder.
	recent   [1024]*verify.Round
	tipRound uint64
	// tipChanged is closed and replaced whenever tipRound advances.
	tipChanged chan struct{}
}

func newFinalizedHeaders(ledger *ledgerclient.Client, runtime string) *finalizedHeaders {
	return &finalizedHeaders{ledger: ledger, runtime: runtime, tipChanged: make(chan struct{})}
}

func (h *finalizedHeaders) handleUpdate(update ledgerclient.Update) {
	for _, round := range update.Rounds {
		h.recordRound(round.Header, round.Proof)
	}
	if update.State != nil {
		state := update.State.Runtimes[h.runtime]
		h.recordTip(ledgerTip{header: state.Tip.GetHeader(), block: state.TipProof.GetBlock()})
	}
}

func (h *finalizedHeaders) recordTip(tip ledgerTip) {
	if h.findRound(tip.getRound()) == nil {
		h.recordRound(tip.header, buildPlaceholderProof(tip.header, tip.block))
	}
}

// findRound returns nil unless the feed has recently shown the round.
func (h *finalizedHeaders) findRound(number uint64) *verify.Round {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if round := h.recent[number%uint64(len(h.recent))]; round != nil && round.Header.Input.Round == number {
		return round
	}
	return nil
}

func (h *finalizedHeaders) recordRound(header *pb.RoundHeader, proof *pb.RoundProof) {
	if header.GetInput().GetRuntime() != h.runtime {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	round := header.Input.Round
	h.recent[round%uint64(len(h.recent))] = &verify.Round{Header: header, Proof: proof}
	if round > h.tipRound {
		close(h.tipChanged)
		h.tipChanged = make(chan struct{})
		h.tipRound = round
	}
}

func (h *finalizedHeaders) getTipRound() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.tipRound
}

// fetchProof returns a placeholder for a recent round if the validators have pruned its block.
func (h *finalizedHeaders) fetchProof(ctx context.Context, number uint64) (*pb.RoundProof, error) {
	ctx, cancel := context.WithTimeout(ctx, maxRoundFetchTimeout)
	defer cancel()
	rounds, err := h.ledger.FetchRounds(ctx, h.runtime, number, 1)
	if err == nil {
		return rounds[0].Proof, nil
	}
	if recent := h.findRound(number); recent != nil && errors.Is(err, ledgerclient.ErrRoundUnavailable) {
		return recent.Proof, nil
	}
	return nil, err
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
	if recent := h.findRound(round); recent != nil {
		return protocol.Hash(recent.Header.Output.StateRoot), nil
	}
	rounds, err := h.ledger.FetchRounds(ctx, h.runtime, round, 1)
	if err != nil {
		return protocol.Hash{}, err
	}
	return protocol.Hash(rounds[0].Header.Output.StateRoot), nil
}
