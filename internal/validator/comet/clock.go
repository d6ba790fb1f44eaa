package comet

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cometbft/cometbft/types"
)

const (
	// maxBlockTimeLead bounds how far ahead of the local clock a prevoted block may be.
	maxBlockTimeLead = time.Minute
	// maxClockStep is the largest change of the wall clock, against the monotonic one, that is no jump.
	maxClockStep = 2 * time.Second
	// Two clocks agree if they are within clockAgreementWindow, which covers the age of a round's prevotes.
	clockAgreementWindow = 10 * time.Second
	// maxUnconfirmedLead is how far a starting validator's clock may be ahead of its latest block.
	maxUnconfirmedLead = maxBlockTimeLead / 2
	// A wrong jump stops the chain for as long as it is large, so a larger one must last longer first.
	jumpDelayDivisor = 100
	minJumpDelay     = 10 * time.Second
	maxJumpDelay     = 10 * time.Minute
)

// voteClock chooses the timestamps of precommits. Their median becomes the next block's time, and no
// later block may be earlier, so a quorum that is briefly a day ahead would stop the chain for a day.
//
// It therefore follows the monotonic clock while the wall clock has jumped ahead. It accepts a jump
// once block time agrees with it, or once it has lasted and a quorum's wall clocks agree with it.
// Prevotes carry those, since their timestamps affect nothing. Only the consensus goroutine uses it.
//
// A start long after the latest block is a jump from that block's time, since an outage and a wrong
// clock look the same. A quorum confirms that jump without a delay.
type voteClock struct {
	readClocks func() (wall time.Time, monotonic time.Duration)
	logger     *slog.Logger
	// startBlockTime is the time of the latest block at the start.
	startBlockTime time.Time
	// acceptedOrigin is the time at which the monotonic clock was zero. The first reading sets it.
	acceptedOrigin time.Time
	// jump is nil while the wall clock agrees with acceptedOrigin.
	jump *clockJump
}

type clockJump struct {
	origin time.Time
	// detectedAt and lastSeenAt are readings of the monotonic clock.
	detectedAt, lastSeenAt time.Duration
	// previousPrevotes are those of the latest precommit. They keep arriving after it.
	previousPrevotes *types.VoteSet
	isAtStart        bool
}

// readTimes returns the wall clock, and what it would show without an unaccepted jump.
func (c *voteClock) readTimes() (wall, steady time.Time) {
	wall, monotonic := c.readClocks()
	origin := wall.Add(-monotonic)
	switch {
	case c.acceptedOrigin.IsZero() && wall.Sub(c.startBlockTime) > maxUnconfirmedLead:
		c.acceptedOrigin = c.startBlockTime.Add(-monotonic)
		c.jump = &clockJump{origin: origin, isAtStart: true}
	case c.acceptedOrigin.IsZero(), origin.Sub(c.acceptedOrigin).Abs() <= maxClockStep:
		c.acceptedOrigin = origin
		c.jump = nil
	case c.jump == nil, origin.Sub(c.jump.origin).Abs() > maxClockStep:
		c.logger.Warn("the system clock has jumped", "offset", origin.Sub(c.acceptedOrigin))
		c.jump = &clockJump{origin: origin, detectedAt: monotonic, lastSeenAt: monotonic}
	default:
		c.jump.lastSeenAt = monotonic
	}
	return wall, c.acceptedOrigin.Add(monotonic)
}

func (c *voteClock) checkBlockTime(blockTime time.Time) error {
	wall, steady := c.readTimes()
	if lead := min(blockTime.Sub(wall), blockTime.Sub(steady)); lead >= maxBlockTimeLead {
		return fmt.Errorf("block_time=%v is %v ahead of this machine's clock, more than max_lead=%v",
			blockTime, lead, maxBlockTimeLead)
	}
	return nil
}

func (c *voteClock) selectPrevoteTime() time.Time {
	wall, _ := c.readTimes()
	return wall
}

// selectPrecommitTime takes the time of the precommitted block, or zero, and the prevotes of the round.
func (c *voteClock) selectPrecommitTime(blockTime time.Time, prevotes *types.VoteSet) time.Time {
	timestamp, steady := c.readTimes()
	if c.jump != nil && c.isJumpConfirmed(timestamp, blockTime, prevotes) {
		c.logger.Info("the other validators confirm the system clock", "offset", timestamp.Sub(steady))
		c.acceptedOrigin = c.jump.origin
		c.jump = nil
	} else if steady.Before(timestamp) {
		timestamp = steady
	}
	if c.jump != nil {
		c.jump.previousPrevotes = prevotes
	}
	if c.jump != nil && c.jump.isAtStart && blockTime.After(steady) {
		// The chain has continued during the outage, or others have confirmed their clocks.
		c.acceptedOrigin = c.acceptedOrigin.Add(blockTime.Sub(steady))
	}
	if earliest := blockTime.Add(time.Millisecond); timestamp.Before(earliest) {
		return earliest
	}
	return timestamp
}

func (c *voteClock) isJumpConfirmed(wall, blockTime time.Time, prevotes *types.VoteSet) bool {
	agrees := func(other time.Time) bool { return other.Sub(wall).Abs() <= clockAgreementWindow }
	if agrees(blockTime) {
		return true
	}
	if c.jump.isAtStart {
		// Those validators would prevote a block with this time.
		confirms := func(other time.Time) bool { return wall.Sub(other) < maxBlockTimeLead }
		return hasAgreeingQuorum(prevotes, confirms) || hasAgreeingQuorum(c.jump.previousPrevotes, confirms)
	}
	delay := c.jump.origin.Sub(c.acceptedOrigin).Abs() / jumpDelayDivisor
	if c.jump.lastSeenAt-c.jump.detectedAt < min(max(delay, minJumpDelay), maxJumpDelay) {
		return false
	}
	return hasAgreeingQuorum(prevotes, agrees) || hasAgreeingQuorum(c.jump.previousPrevotes, agrees)
}

func hasAgreeingQuorum(prevotes *types.VoteSet, agrees func(time.Time) bool) bool {
	if prevotes == nil {
		return false
	}
	agreeingCount := 0
	for _, prevote := range prevotes.List() {
		if agrees(prevote.Timestamp) {
			agreeingCount++
		}
	}
	return 3*agreeingCount > 2*prevotes.Size()
}
