package ledgerclient

import (
	"context"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// stateTimeout bounds the time between a feed's proofs of state, which are due about once a second, or
	// between its positions.
	stateTimeout = 2 * protocol.FeedPositionInterval
	// silenceTimeout is a little longer than the pause between an idle chain's blocks.
	silenceTimeout = protocol.IdleBlockInterval + 300*time.Millisecond
	// maxFeedLag bounds the time by which a feed trails a round that another feed has delivered.
	maxFeedLag = 500 * time.Millisecond
	// A lazy follower must reach a reported position within changeTimeout if that has a change, and otherwise
	// within positionTimeout, which covers the wait for the next state and for the end of its group.
	changeTimeout   = 50 * time.Millisecond
	positionTimeout = 2*protocol.IdleBlockInterval + protocol.MaxFeedDelay
	// After a group of minBusyGroupRounds, the next one is expected at most groupTimeout after its period.
	minBusyGroupRounds = 2
	groupTimeout       = 200 * time.Millisecond
	// comparisonDuration is long enough for a lagging feed to exceed maxFeedLag on a busy chain.
	comparisonDuration = 2 * time.Second
	// A wait that exceeds its timeout by maxTimerDelay shows that the process was paused, and counts only that much.
	maxTimerDelay = 100 * time.Millisecond
)

// feedHealth holds times of follower.now.
type feedHealth struct {
	// height is that of the latest block, or of the latest position that the delivered blocks confirm.
	height uint64
	// hasProgressed is set once the feed has advanced to the highest known height.
	hasProgressed bool
	stateAt       time.Duration
	// The feed fails unless it reaches requiredHeight by requiredAt.
	requiredHeight uint64
	requiredAt     time.Duration
	// claim is the feed's earliest position above the delivered blocks.
	claim positionClaim
}

type positionClaim struct {
	height    uint64
	hasChange bool
	dueAt     time.Duration
	// isChallenged is set once the validator has been asked for the blocks themselves.
	isChallenged bool
}

// isClaimPending requires a state for a change, since a faulty source could send the block without it.
func (f *follower) isClaimPending(claim positionClaim) bool {
	if claim.hasChange {
		return claim.height > f.stateHeight
	}
	return claim.height > f.height
}

func (h *feedHealth) isCurrent() bool { return h.height > 0 && h.height >= h.requiredHeight }

func (h *feedHealth) requireHeight(now time.Duration, height uint64) {
	if h.height >= h.requiredHeight {
		h.requiredHeight = height
		h.requiredAt = now + maxFeedLag
	}
}

// waitForEvent advances the follower's clock. It sets no periodic timer, so a healthy follower wakes only
// for messages.
func (f *follower) waitForEvent(ctx context.Context, timer *time.Timer) (event feedEvent) {
	timeout := f.findNextDeadline() - f.now
	timer.Reset(timeout)
	startTime := time.Now()
	select {
	case event = <-f.events:
	case <-f.client.feedDelay.changed:
	case <-timer.C:
	case <-ctx.Done():
	}
	elapsed := time.Since(startTime)
	if elapsed > timeout+maxTimerDelay {
		elapsed = maxTimerDelay
	}
	f.now += elapsed
	return event
}

// findSilenceDeadline returns when all feeds count as silent, so that none of them exposes another.
func (f *follower) findSilenceDeadline() time.Duration {
	return f.deliveredAt + f.client.feedDelay.getDuration() + silenceTimeout
}

func (f *follower) findNextDeadline() time.Duration {
	// This bounds the part of a pause that can go unnoticed.
	deadline := f.now + protocol.IdleBlockInterval + 2*protocol.MaxFeedDelay
	if f.nextStartAt > f.now {
		deadline = min(deadline, f.nextStartAt)
	}
	if silentAt := f.findSilenceDeadline(); silentAt > f.now {
		deadline = min(deadline, silentAt)
	}
	if stalledAt, isBusy := f.stall.getDeadline(); isBusy && stalledAt > f.now {
		deadline = min(deadline, stalledAt)
	}
	if f.groupDueAt > 0 {
		deadline = min(deadline, f.groupDueAt)
	}
	for _, running := range f.feeds {
		deadline = min(deadline, running.stateAt+stateTimeout)
		if running.height < running.requiredHeight {
			deadline = min(deadline, running.requiredAt)
		}
		if f.isClaimPending(running.claim) {
			deadline = min(deadline, running.claim.dueAt)
		}
	}
	return deadline
}

// expectNextGroup lets the follower of a busy runtime detect a silent source without waiting for a position.
func (f *follower) expectNextGroup(delivered Update) {
	f.groupDueAt = 0
	if delivered.MaxDelay > 0 && len(delivered.Rounds) >= minBusyGroupRounds {
		f.groupDueAt = f.now + delivered.MaxDelay + groupTimeout
	}
}

func (f *follower) expireFeeds() {
	if f.groupDueAt > 0 && f.now >= f.groupDueAt {
		f.groupDueAt = 0
		f.comparisonEndsAt = f.now + comparisonDuration
	}
	for _, running := range f.feeds {
		claim := &running.claim
		isClaimDue := f.isClaimPending(*claim) && f.now >= claim.dueAt
		switch {
		case f.now >= running.stateAt+stateTimeout:
			f.failFeed(running, fmt.Errorf("feed proved no state within timeout=%v", stateTimeout))
		case running.height < running.requiredHeight && f.now >= running.requiredAt:
			f.failFeed(running, fmt.Errorf("feed at height=%d did not reach height=%d within max_lag=%v",
				running.height, running.requiredHeight, maxFeedLag))
		case isClaimDue && claim.isChallenged:
			f.failFeed(running, fmt.Errorf("feed reported height=%d, but did not prove it within timeout=%v",
				claim.height, comparisonDuration))
		case isClaimDue:
			// A position is unsigned, so it fails no other feed. The signed blocks that follow can.
			f.comparisonEndsAt = f.now + comparisonDuration
			claim.dueAt = f.comparisonEndsAt
			claim.isChallenged = true
		}
	}
}

func (f *follower) recordPosition(source *feed, position *pb.FeedPosition) {
	source.stateAt = f.now
	f.recordHeight(source, min(position.Height, f.height))
	claim := positionClaim{height: position.Height, hasChange: position.HasChange, dueAt: f.now + positionTimeout}
	if position.HasChange {
		claim.dueAt = f.now + changeTimeout
	}
	if !f.isClaimPending(source.claim) || claim.dueAt < source.claim.dueAt {
		source.claim = claim
	}
}

func (f *follower) recordUpdate(source *feed, update Update) {
	height := update.Block.Header.Height
	f.recordHeight(source, height)
	if update.State != nil {
		source.stateAt = f.now
	}
	if len(update.Rounds) == 0 {
		return
	}
	// Every honest feed sends a block with rounds, whereas each chooses its own blocks for state.
	roundHeight := update.Rounds[len(update.Rounds)-1].Proof.Block.Header.Height
	for _, running := range f.feeds {
		if running.stream.mode == (feedMode{}) && roundHeight > running.stream.afterHeight {
			running.requireHeight(f.now, roundHeight)
		}
	}
}

func (f *follower) recordHeight(source *feed, height uint64) {
	// A validator that has stopped can still repeat its newest block, so the first message is no
	// sign of health.
	if source.height > 0 && height > source.height && height >= f.height {
		source.hasProgressed = true
		f.client.validators.recordSuccess(source.validator)
		f.backoff = transport.Backoff{}
	}
	source.height = height
}
