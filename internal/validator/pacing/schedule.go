package pacing

import (
	"slices"
	"sync"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxIdleCredit bounds the idle time that later blocks can spend on starting early. Limits that count
	// blocks, such as protocol.HandoverBlocks, rely on a mean interval of protocol.MinBlockInterval.
	maxIdleCredit = time.Second
	// maxProposalAge bounds the effect of a proposer's clock on a block's measured duration.
	maxProposalAge = 100 * time.Millisecond
	// durationCount covers turns of more than two thirds of 100 validators, so a third are a minority of the proposers.
	durationCount = 128

	// Blocks follow each other without a pause while at least unpacedIdleFraction of the CPU time is idle.
	// Below that, the interval is inversely proportional to the idle time, up to maxStretch block durations.
	unpacedIdleFraction = 0.45
	maxStretch          = 2.5
)

// Schedule holds the times of the latest blocks. It performs no I/O and is safe for concurrent use.
// The zero value is ready for use.
type Schedule struct {
	mutex sync.Mutex
	// interval is the least time between two proposals of a busy chain.
	interval time.Duration
	// latest is the newest height with a prevote. Its ProposedAt is on the local clock.
	latest      Proposal
	committedAt time.Time
	// measuredFrom is the start of the running duration sample, or zero.
	measuredFrom      time.Time
	hasNewTransaction bool
	idleCredit        time.Duration
	// meanPeriod is the moving mean of the time between proposals, without idle periods.
	meanPeriod time.Duration
	// durations holds the latest times from a proposal to its commit, oldest first.
	durations []blockDuration
}

type blockDuration struct {
	proposer string
	duration time.Duration
}

// Proposal describes the first round of a height.
type Proposal struct {
	Height uint64
	// Proposer identifies the validator whose turn it is.
	Proposer string
	// ProposedAt is the time that the proposer states, or the current time if there is no proposal.
	ProposedAt time.Time
	// NextRegions holds the regions of the following heights' expected proposers.
	NextRegions []string
	// IsNextOwn reports whether this validator is the first of those proposers.
	IsNextOwn bool
}

// ObserveProposal is called at the validator's first prevote of a height. All validators count the
// interval from the proposer's time, so they start the next height together. That time is unverified,
// and can bring the next height forward by at most half an interval.
func (s *Schedule) ObserveProposal(now time.Time, proposal Proposal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	age := max(0, min(now.Sub(proposal.ProposedAt), maxProposalAge))
	s.measuredFrom = now.Add(-age)
	proposal.ProposedAt = now.Add(-min(age, s.interval/2))

	if !s.latest.ProposedAt.IsZero() {
		period := proposal.ProposedAt.Sub(s.latest.ProposedAt)
		idleTime := max(0, proposal.ProposedAt.Sub(s.committedAt)-s.interval)
		spentCredit := max(0, s.interval-period)
		s.idleCredit = max(0, min(s.idleCredit+min(idleTime, maxIdleCredit)-spentCredit, maxIdleCredit))
		if idleTime == 0 {
			s.meanPeriod += (min(period, 2*s.getPeriod()) - s.meanPeriod) / 8
		}
	}
	s.latest = proposal
	s.hasNewTransaction = false
}

// ObserveCommit ends a height. interval is the validators' median preference.
func (s *Schedule) ObserveCommit(now time.Time, interval time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.interval = clampInterval(interval)
	s.committedAt = now
	if s.measuredFrom.IsZero() {
		return
	}
	if len(s.durations) == durationCount {
		s.durations = slices.Delete(s.durations, 0, 1)
	}
	s.durations = append(s.durations, blockDuration{s.latest.Proposer, now.Sub(s.measuredFrom)})
	s.measuredFrom = time.Time{}
}

// ObserveTransaction records a transaction that the latest proposal does not hold.
func (s *Schedule) ObserveTransaction() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasNewTransaction = true
}

// FindStartTime returns when the next height starts if it has work. On a chain that was idle lately, its
// proposer does not let a transaction wait. The other validators then follow its proposal.
func (s *Schedule) FindStartTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := s.interval
	if s.hasNewTransaction && s.latest.IsNextOwn {
		delay -= s.idleCredit
	}
	return s.latest.ProposedAt.Add(delay)
}

// GetInterval returns the interval in force, or 0 before the first commit.
func (s *Schedule) GetInterval() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.interval
}

// PredictBlocks returns the expected proposals after the block at height, or nil unless that is the latest.
func (s *Schedule) PredictBlocks(now time.Time, height uint64) *pb.BlockSchedule {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height != s.latest.Height || s.interval == 0 {
		return nil
	}
	delay := max(0, s.latest.ProposedAt.Add(s.interval).Sub(now))
	return &pb.BlockSchedule{
		NextProposalDelayUs: uint32(delay.Microseconds()),
		PeriodUs:            uint32(s.getPeriod().Microseconds()),
		ProposerRegions:     s.latest.NextRegions,
	}
}

// ComputePreferredInterval returns the interval that suits a machine whose CPUs are idle for idleFraction
// of the time. It is a multiple of the shortest possible interval, which grows with the cost of a block.
func (s *Schedule) ComputePreferredInterval(idleFraction float64) time.Duration {
	s.mutex.Lock()
	durations := slices.Clone(s.durations)
	s.mutex.Unlock()
	if len(durations) == 0 {
		return protocol.MinBlockInterval
	}
	stretch := min(unpacedIdleFraction/idleFraction, maxStretch)
	duration := max(computeUsualDuration(durations), protocol.MinBlockInterval)
	return clampInterval(time.Duration(stretch * float64(duration)))
}

// computeUsualDuration counts each proposer once, since a third of the validators can have half of the turns.
func computeUsualDuration(blocks []blockDuration) time.Duration {
	byProposer := map[string][]time.Duration{}
	for _, block := range blocks {
		byProposer[block.proposer] = append(byProposer[block.proposer], block.duration)
	}
	medians := make([]time.Duration, 0, len(byProposer))
	for _, durations := range byProposer {
		medians = append(medians, computeMedian(durations))
	}
	return computeMedian(medians)
}

// computeMedian sorts durations.
func computeMedian(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)/2]
}

func (s *Schedule) getPeriod() time.Duration { return max(s.meanPeriod, s.interval) }

func clampInterval(interval time.Duration) time.Duration {
	return min(max(interval, protocol.MinBlockInterval), protocol.MaxBlockInterval)
}
