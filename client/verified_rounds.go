package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	// After maxUncheckedGap of block time, a second chain may have passed the highest verified round.
	maxUncheckedGap = 5 * time.Second
	// roundCheckTimeout bounds the wait for the validators' proof of that round.
	roundCheckTimeout = 2 * time.Second
)

// VerifiedRound identifies a finalized round and its block. A call fails with an error that wraps
// verify.ErrFork if a proof contradicts the Client's highest one.
type VerifiedRound struct {
	Round           uint64
	HeaderHash      protocol.Hash
	Height          uint64
	BlockTimeUnixNs int64
}

// verifiedRounds holds each runtime's highest round.
type verifiedRounds struct {
	mutex     sync.RWMutex
	byRuntime map[string]VerifiedRound
}

func (v *verifiedRounds) getRound(runtime string) VerifiedRound {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.byRuntime[runtime]
}

// ListVerifiedRounds returns the highest round of each runtime among the answers and AddVerifiedRound.
func (c *Client) ListVerifiedRounds() map[string]VerifiedRound {
	c.verified.mutex.RLock()
	defer c.verified.mutex.RUnlock()
	return maps.Clone(c.verified.byRuntime)
}

// AddVerifiedRound takes a round from ListVerifiedRounds of an earlier Client of the same network.
func (c *Client) AddVerifiedRound(runtime string, round VerifiedRound) {
	c.verified.mutex.Lock()
	defer c.verified.mutex.Unlock()
	if c.verified.byRuntime == nil {
		c.verified.byRuntime = map[string]VerifiedRound{}
	}
	if round.Round > c.verified.byRuntime[runtime].Round {
		c.verified.byRuntime[runtime] = round
	}
}

// checkTip refuses a ledger that contradicts the highest round, before any request is sent.
func (c *Client) checkTip(runtime string, table *routingTable) error {
	known, tip, block := c.verified.getRound(runtime), table.tips[runtime].GetHeader(), table.block.Header
	if known.Round == 0 {
		return nil
	}
	// The tip is from the state before block.
	isReverted := block.Height > known.Height && tip.GetInput().GetRound() < known.Round
	if isReverted || !known.isInBlockOrder(block) || !known.agreesWithHeader(c.chain, tip) {
		return known.describeFork(runtime, tip, block)
	}
	return nil
}

// recordRound checks a verified answer against the highest round, and then raises that. It requires a work slot.
func (c *Client) recordRound(ctx context.Context, valid *attempt) error {
	proof := valid.proof
	round, err := proof.resolveRound(c.LightClient())
	if err != nil {
		return err
	}
	input, block := round.Header.Input, round.Proof.Block.Header
	known := c.verified.getRound(input.Runtime)
	if agreed := proof.agreedRound.Load(); agreed != nil && *agreed == known {
		return nil
	}
	if known.Round > 0 {
		if err := known.checkRound(c.chain, round.Header, block); err != nil {
			return err
		}
		if input.Round <= known.Round {
			proof.agreedRound.Store(new(known))
			return nil
		}
		hasGap := input.Round > known.Round+1 && time.Duration(block.TimeUnixNs-known.BlockTimeUnixNs) > maxUncheckedGap
		// The host's statement is as strong as one validator's, which could repeat a proof of the first chain.
		if hasGap && !known.HeaderHash.Equal(valid.response.VerifiedHeaderHash) {
			if err := c.checkKnownRound(ctx, input.Runtime, known); errors.Is(err, verify.ErrFork) {
				return err
			}
		}
	}
	c.AddVerifiedRound(input.Runtime, VerifiedRound{
		Round: input.Round, HeaderHash: c.chain.HashHeader(round.Header), Height: block.Height, BlockTimeUnixNs: block.TimeUnixNs,
	})
	return nil
}

// checkKnownRound compares known with the validators' proof of that round. They may have pruned it, so
// only verify.ErrFork is conclusive. The end of ctx must not skip the comparison.
func (c *Client) checkKnownRound(ctx context.Context, runtime string, known VerifiedRound) error {
	compareRound := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, roundCheckTimeout)
		defer cancel()
		rounds, err := c.ledger.FetchRounds(ctx, runtime, known.Round, 1)
		if err != nil {
			return err
		}
		return known.checkRound(c.chain, rounds[0].Header, rounds[0].Proof.Block.Header)
	}
	return c.slots.waitWithoutSlot(func() error {
		return c.fetchShared(context.WithoutCancel(ctx), fmt.Sprint("round/", runtime, "/", known.Round), ledgerFetchTimeout, compareRound)
	})
}

// checkRound takes a header and the block that finalized it.
func (v VerifiedRound) checkRound(chain *protocol.Chain, header *pb.RoundHeader, block *pb.BlockHeader) error {
	roundOrder, heightOrder := cmp.Compare(header.Input.Round, v.Round), cmp.Compare(block.Height, v.Height)
	isInRoundOrder := roundOrder == heightOrder || heightOrder == 0
	if !isInRoundOrder || !v.isInBlockOrder(block) || !v.agreesWithHeader(chain, header) {
		return v.describeFork(header.Input.Runtime, header, block)
	}
	return nil
}

func (v VerifiedRound) isInBlockOrder(block *pb.BlockHeader) bool {
	own := &pb.BlockHeader{Height: v.Height, TimeUnixNs: v.BlockTimeUnixNs, DataHash: block.DataHash, AppHash: block.AppHash}
	return verify.CheckBlockOrder(own, block) == nil
}

// agreesWithHeader can judge only a header of the same round or of the next one. header may be nil.
func (v VerifiedRound) agreesWithHeader(chain *protocol.Chain, header *pb.RoundHeader) bool {
	switch header.GetInput().GetRound() {
	case v.Round:
		return chain.HashHeader(header) == v.HeaderHash
	case v.Round + 1:
		return v.HeaderHash.Equal(header.Input.ParentHash)
	}
	return true
}

func (v VerifiedRound) describeFork(runtime string, header *pb.RoundHeader, block *pb.BlockHeader) error {
	return fmt.Errorf("%w: runtime=%s has round=%d at height=%d, which contradicts the verified round=%d at height=%d with header_hash=%s",
		verify.ErrFork, runtime, header.GetInput().GetRound(), block.Height, v.Round, v.Height, v.HeaderHash)
}
