package comet

import (
	"slices"
	"sync"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
)

const (
	// durationSampleCount samples determine the usual duration of a part of a height.
	durationSampleCount = 15
	// minVotingTime keeps the scheduling delays of a busy machine from failing the rounds of a fast network.
	minVotingTime = 45 * time.Millisecond
)

// durationWindow holds the latest samples of a duration. It is safe for concurrent use.
type durationWindow struct {
	mutex       sync.Mutex
	samples     [durationSampleCount]time.Duration
	sampleCount int
}

func (w *durationWindow) addSample(duration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples[w.sampleCount%durationSampleCount] = duration
	w.sampleCount++
}

func (w *durationWindow) computeMedian() (median time.Duration, isKnown bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.sampleCount == 0 {
		return 0, false
	}
	sorted := slices.Sorted(slices.Values(w.samples[:min(w.sampleCount, durationSampleCount)]))
	return sorted[len(sorted)/2], true
}

// getLatest returns 0 before the first sample.
func (w *durationWindow) getLatest() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.samples[(w.sampleCount+durationSampleCount-1)%durationSampleCount]
}

// recordProposalWait follows a prevote for another validator's proposal, on the consensus goroutine.
func (p *pacer) recordProposalWait() {
	var wait time.Duration
	// An early proposal precedes the propose step.
	if latest := p.getLatest(); latest.Step == cstypes.RoundStepPropose {
		wait = time.Since(latest.scheduledAt)
	}
	p.proposalWaits.addSample(wait)
}

// shortenProposeTimeout takes the configured duration of the pending timeout. A failed round costs about one
// voting time and the wait for the next proposal, so waiting much longer for a slow proposer gains nothing.
//
// Short timeouts can skip a slow but honest proposer. They therefore end as soon as a block has omitted a
// transaction, and only the regular ones bound how long faulty proposers can censor it. A proposer that has
// not voted is exempt: more than a third of the validators are honest and vote in each height.
func (p *pacer) shortenProposeTimeout(regular time.Duration) time.Duration {
	votingTime, isKnown := p.votingTimes.computeMedian()
	if !isKnown || p.pending.Round >= maxSkippedRounds {
		return regular
	}
	proposalWait, _ := p.proposalWaits.computeMedian()
	// A burst of load that has slowed the latest votes also delays this proposal, and a failed round would add to it.
	shortened := max(votingTime, p.votingTimes.getLatest(), proposalWait, minVotingTime)
	shortened += shortened * time.Duration(p.expiryCount) / 2
	switch {
	case !p.hasProposerVoted():
		return min(regular, shortened)
	case p.options.HasOverdueTransaction():
		return regular
	}
	return min(regular, 2*shortened)
}

// hasProposerVoted reports whether the proposer has taken part in the height of the previous round.
func (p *pacer) hasProposerVoted() bool {
	state := p.getRoundState()
	proposer, _ := p.path.FindPeer(state.Validators.Proposer.Address)
	if proposer == nil {
		return true
	}
	if state.Round > 0 {
		return proposer.HasVotedIn(state.Height)
	}
	return proposer.HasVotedIn(state.Height - 1)
}

// isQuorumImpossible reports whether so many validators have prevoted nil in a round that may be skipped
// that the others cannot form a quorum for a block.
func isQuorumImpossible(state *cstypes.RoundState) bool {
	nilCount := countVoters(state.Votes.Prevotes(state.Round).BitArrayByBlockID(types.BlockID{}))
	return state.Round < maxSkippedRounds && 3*nilCount >= state.Validators.Size()
}

// isPrevoteWaitUseless is isQuorumImpossible once a quorum has prevoted for anything. From then on it expects no
// prevote of a silent validator: with a site cut off, a few nil prevotes decide the round.
func (p *pacer) isPrevoteWaitUseless(state *cstypes.RoundState) bool {
	prevotes := state.Votes.Prevotes(state.Round)
	if state.Round >= maxSkippedRounds || !prevotes.HasTwoThirdsAny() {
		return false
	}
	lostCount, voters := countVoters(prevotes.BitArrayByBlockID(types.BlockID{})), prevotes.BitArray()
	for index, validator := range state.Validators.Validators {
		if peer, _ := p.path.FindPeer(validator.Address); peer != nil && peer.IsSilent(state.Height) && !voters.GetIndex(index) {
			lostCount++
		}
	}
	return 3*lostCount >= state.Validators.Size()
}

// observeVote follows a vote that consensus has added, which may make the prevote timeout needless.
func (p *pacer) observeVote() {
	if p.getLatest().Step == cstypes.RoundStepPrevoteWait {
		p.wake()
	}
}

// voteObserver is a switch for the consensus reactor, which announces each added vote with TryBroadcast.
type voteObserver struct {
	p2p.Switcher
	observeVote func()
}

func (o voteObserver) TryBroadcast(envelope p2p.Envelope) {
	o.observeVote()
	o.Switcher.TryBroadcast(envelope)
}
