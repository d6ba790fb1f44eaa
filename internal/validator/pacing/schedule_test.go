package pacing

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

// testChain drives the Schedule of a validator that proposes every block.
type testChain struct {
	Schedule
	now            time.Time
	height         uint64
	proposer       string
	medianInterval time.Duration
}

func newTestChain(interval time.Duration) *testChain {
	c := &testChain{now: time.Unix(1000, 0), medianInterval: interval}
	c.commitBlock(time.Millisecond, 0)
	return c
}

// commitBlock returns how long a new transaction waits for the block's proposal.
func (c *testChain) commitBlock(duration, clockSkew time.Duration) (wait time.Duration) {
	c.ObserveTransaction()
	wait = max(0, c.FindStartTime().Sub(c.now))
	c.now = c.now.Add(wait)
	c.height++
	c.ObserveProposal(c.now, Proposal{Height: c.height, Proposer: c.proposer, ProposedAt: c.now.Add(clockSkew), IsNextOwn: true})
	c.now = c.now.Add(duration)
	c.ObserveCommit(c.now, c.medianInterval)
	return wait
}

func TestIdleChainStartsBlocksAtOnceButKeepsTheMeanRate(t *testing.T) {
	c := newTestChain(0)
	c.now = c.now.Add(time.Hour)
	startTime := c.now
	for range 20 {
		require.Zero(t, c.commitBlock(5*time.Millisecond, 0))
	}
	for range 80 {
		c.commitBlock(5*time.Millisecond, 0)
	}
	require.GreaterOrEqual(t, c.now.Sub(startTime), 99*protocol.MinBlockInterval-maxIdleCredit)

	c.commitBlock(time.Second, 0)
	require.Zero(t, c.commitBlock(5*time.Millisecond, 0), "no pause follows a slow block")
	require.Equal(t, 35*time.Millisecond, c.commitBlock(5*time.Millisecond, 0), "a slow block earns no credit")
}

func TestProposerClockMovesTheNextHeightByAtMostHalfAnInterval(t *testing.T) {
	for clockSkew, expectedWait := range map[time.Duration]time.Duration{
		time.Hour: 110 * time.Millisecond, -15 * time.Millisecond: 95 * time.Millisecond, -time.Hour: 50 * time.Millisecond,
	} {
		c := newTestChain(120 * time.Millisecond)
		c.commitBlock(10*time.Millisecond, clockSkew)
		predicted := c.PredictBlocks(c.now, c.height)
		require.EqualValues(t, expectedWait.Microseconds(), predicted.NextProposalDelayUs)
		require.EqualValues(t, 120_000, predicted.PeriodUs)
		require.Equal(t, expectedWait, c.commitBlock(10*time.Millisecond, 0))
		require.Nil(t, c.PredictBlocks(c.now, c.height-1))
	}
}

func TestPredictedPeriodFollowsBlocksThatOutlastTheInterval(t *testing.T) {
	c := newTestChain(0)
	for range 50 {
		c.commitBlock(90*time.Millisecond, 0)
	}
	c.now = c.now.Add(protocol.IdleBlockInterval)
	c.commitBlock(90*time.Millisecond, 0)
	require.InDelta(t, 90_000, c.PredictBlocks(c.now, c.height).PeriodUs, 1000)
}

func TestPreferredIntervalFollowsIdleTimeAndIgnoresAThirdOfSlowProposers(t *testing.T) {
	const blockDuration = 90 * time.Millisecond
	c := newTestChain(0)
	// The newest 128 blocks include as many of the slow proposers' as possible.
	for index := range 233 {
		if index%100 < 33 {
			c.commitBlock(time.Second, 0)
		} else {
			c.commitBlock(blockDuration, 0)
		}
	}
	require.Less(t, c.ComputePreferredInterval(1), blockDuration)
	require.Equal(t, blockDuration, c.ComputePreferredInterval(unpacedIdleFraction))
	require.Equal(t, 2*blockDuration, c.ComputePreferredInterval(unpacedIdleFraction/2))
	require.Equal(t, protocol.MaxBlockInterval, c.ComputePreferredInterval(0))
	require.Equal(t, 100*time.Millisecond, newTestChain(0).ComputePreferredInterval(0), "cheap blocks")
}

func TestPreferredIntervalIgnoresAThirdOfProposersWithHalfOfTheTurns(t *testing.T) {
	const quorum, faultyCount, honestDuration = 67, 33, 50 * time.Millisecond
	c := newTestChain(0)
	for turn := range durationCount {
		c.proposer = strconv.Itoa(turn % quorum)
		duration := honestDuration
		if turn%quorum < faultyCount {
			duration = time.Second
		}
		c.commitBlock(duration, 0)
	}
	require.Equal(t, honestDuration, c.ComputePreferredInterval(unpacedIdleFraction))
}
