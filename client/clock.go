package client

import (
	"errors"
	"sync/atomic"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

// clockDriftDivisor discounts measured intervals by 0.1%, more than a monotonic clock can run fast.
const clockDriftDivisor = 1000

// networkClock derives a lower bound on the network's time from verified blocks and the monotonic
// clock. It exposes a local clock that is behind, by which a stale block would look fresh.
type networkClock struct {
	latest atomic.Pointer[blockObservation]
}

type blockObservation struct {
	height    uint64
	blockTime time.Time
	// localTime has a monotonic reading.
	localTime time.Time
}

func (o *blockObservation) computeLowerBound(now time.Time) time.Time {
	elapsed := now.Sub(o.localTime)
	return o.blockTime.Add(elapsed - elapsed/clockDriftDivisor)
}

// observeBlock takes a verified block.
func (n *networkClock) observeBlock(block *pb.SignedBlock) {
	n.observeTime(block.Header.Height, verify.GetBlockTime(block), time.Now())
}

func (n *networkClock) observeTime(height uint64, blockTime, now time.Time) {
	for {
		latest := n.latest.Load()
		if latest != nil && !blockTime.After(latest.computeLowerBound(now)) {
			return
		}
		if n.latest.CompareAndSwap(latest, &blockObservation{height: height, blockTime: blockTime, localTime: now}) {
			return
		}
	}
}

// estimateTime returns the later of the local time and the lower bound.
func (n *networkClock) estimateTime(now time.Time) time.Time {
	latest := n.latest.Load()
	if latest == nil {
		return now
	}
	if bound := latest.computeLowerBound(now); bound.After(now) {
		return bound
	}
	return now
}

// checkSkew returns a *verify.StaleError if the local time is provably more than maxSkew behind. Nothing
// then bounds the network's time from above, so no block proves freshness.
func (n *networkClock) checkSkew(now time.Time, maxSkew time.Duration) error {
	if skew := n.estimateTime(now).Sub(now); skew > maxSkew {
		return &verify.StaleError{Height: n.latest.Load().height, Age: -skew, MaxStaleness: maxSkew}
	}
	return nil
}

// checkBlockFreshness returns a *verify.StaleError unless an observed block is within Options.MaxStaleness.
func (c *Client) checkBlockFreshness(block *pb.SignedBlock) error {
	now := time.Now()
	if err := c.clock.checkSkew(now, c.options.MaxStaleness); err != nil {
		return err
	}
	return verify.CheckBlockAge(block, c.clock.estimateTime(now), c.options.MaxStaleness)
}

// checkFreshness verifies that round was its runtime's newest within Options.MaxStaleness. tip may be nil.
func (c *Client) checkFreshness(round *verify.Round, tip *pb.TipProof) error {
	now := time.Now()
	if err := c.clock.checkSkew(now, c.options.MaxStaleness); err != nil {
		return err
	}
	networkTime := c.clock.estimateTime(now)
	err := round.CheckFreshness(tip, networkTime, c.options.MaxStaleness)
	if stale, found := errors.AsType[*verify.StaleError](err); found {
		// The block is verified, and may be the first evidence that the local clock is behind.
		c.clock.observeTime(stale.Height, networkTime.Add(-stale.Age).Round(0), now)
	}
	return err
}
