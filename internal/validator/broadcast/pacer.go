package broadcast

import (
	"cmp"
	"context"
	"sync"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"

	"github.com/maren-ledger/maren/protocol"
)

const (
	// minBlockInterval keeps validators on a fast network from spending their machines on tiny blocks.
	minBlockInterval = 40 * time.Millisecond
	// maxSkippedRounds bounds the rounds of one height in which a silent proposer is skipped. Later
	// rounds wait in full, so broken direct links cannot stop consensus.
	maxSkippedRounds = 8
)

// pacer decides when the one pending timeout of consensus expires. Consensus schedules a timeout on
// entering each height and round, so the pacer also knows its position.
type pacer struct {
	path   *Path
	expire func(timeout)
	wakeup chan struct{}

	mutex       sync.Mutex
	latest      timeout
	scheduledAt time.Time
}

func newPacer(path *Path) *pacer { return &pacer{path: path, wakeup: make(chan struct{}, 1)} }

// scheduleTimeout runs under the lock of the consensus state, so it must not wait for the pacer.
func (p *pacer) scheduleTimeout(next timeout) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// After the first timeout, only a commit schedules one for a greater height.
	if p.latest.Height > 0 && next.Height > p.latest.Height {
		p.path.steps.endStep("commit")
		p.path.installVerifiedSignatures()
	}
	if cmp.Or(getPosition(next).compare(getPosition(p.latest)), cmp.Compare(next.Step, p.latest.Step)) > 0 {
		p.latest, p.scheduledAt = next, time.Now()
		p.wake()
	}
}

func getPosition(scheduled timeout) position { return position{scheduled.Height, scheduled.Round} }

func (p *pacer) getLatest() (latest timeout, scheduledAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latest, p.scheduledAt
}

// getPosition returns height 0 until consensus has started.
func (p *pacer) getPosition() position {
	latest, _ := p.getLatest()
	return getPosition(latest)
}

func (p *pacer) wake() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

func (p *pacer) run(ctx context.Context) {
	var (
		pending    timeout
		hasExpired = true
		// startTime is when the latest height began, and pendingSince when pending was scheduled.
		startTime, pendingSince time.Time
	)
	for timer := time.NewTimer(0); ; {
		select {
		case <-p.wakeup:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		latest, scheduledAt := p.getLatest()
		// A fetched block is probably about to end this height, and votes on it would only delay that.
		if remaining := lagCheckInterval - time.Since(scheduledAt); remaining > 0 && latest.Step == cstypes.RoundStepNewHeight && p.path.isFetching.Load() {
			timer.Reset(remaining)
			continue
		}
		if pending.Step == cstypes.RoundStepNewHeight && !hasExpired && latest != pending {
			startTime = pendingSince // The other validators began the height first, and no earlier than this.
		}
		pendingSince = scheduledAt
		if getPosition(latest) != getPosition(pending) {
			for _, sender := range p.path.peers.getIndex().byName {
				sender.backlog.deliverDue(getPosition(latest))
			}
		}
		if pending, hasExpired = latest, hasExpired && latest == pending; hasExpired {
			continue
		}
		if remaining := time.Until(p.computeDeadline(pending, scheduledAt, startTime)); remaining > 0 {
			timer.Reset(remaining)
			continue
		}
		p.expire(pending)
		if hasExpired = true; pending.Step == cstypes.RoundStepNewHeight {
			startTime = time.Now()
		}
	}
}

func (p *pacer) computeDeadline(pending timeout, scheduledAt, previousHeightStart time.Time) time.Time {
	switch {
	case pending.Step == cstypes.RoundStepNewHeight && p.path.HasWork():
		return previousHeightStart.Add(max(minBlockInterval, p.path.BlockInterval))
	case pending.Step == cstypes.RoundStepNewHeight:
		return scheduledAt.Add(protocol.IdleBlockInterval)
	case pending.Step == cstypes.RoundStepPropose && p.shouldSkipRound(p.path.consensus.GetRoundState()),
		pending.Step == cstypes.RoundStepPrecommitWait && p.hasRoundFailed(pending.Round):
		return scheduledAt
	}
	return scheduledAt.Add(pending.Duration)
}

// shouldSkipRound and hasRoundFailed may see a later round than the timeout's. Consensus then
// ignores that timeout.
func (p *pacer) shouldSkipRound(state *cstypes.RoundState) bool {
	proposer := p.path.peers.getIndex().byAddress[string(state.Validators.Proposer.Address)]
	return state.Round < maxSkippedRounds && proposer != nil && proposer.name != p.path.Name && proposer.isSilent(state.Height)
}

func (p *pacer) hasRoundFailed(round int32) bool {
	blockID, hasMajority := p.path.consensus.GetRoundState().Votes.Precommits(round).TwoThirdsMajority()
	return hasMajority && blockID.IsZero()
}
