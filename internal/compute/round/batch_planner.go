package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// scheduleLifetime exceeds the time between the feed messages of an idle runtime.
	scheduleLifetime = 2 * protocol.IdleBlockInterval
	// unbatchedBurst transactions need not wait for a batch. A runtime earns one more with each small round's period.
	unbatchedBurst = 16
	// largeBatchTransactions is the backlog for which a further round in a block's period is worth its messages.
	largeBatchTransactions = 128
	// maxRoundsPerBlock leaves room in the pipeline for the rounds of four blocks.
	maxRoundsPerBlock = protocol.MaxPipelineDepth / 4
	minRoundSpacing   = 30 * time.Millisecond
	// The margin settles where one of hitsPerMiss+1 rounds misses its block. A smaller share would
	// cost all transactions more than the misses do.
	hitsPerMiss = 19
	// marginStepsPerPeriod divides the period into the steps by which a miss raises the margin.
	marginStepsPerPeriod = 20
	roundTimeSampleCount = 15
)

// BlockSchedule is a validator's unverified prediction of the next blocks.
type BlockSchedule struct {
	// NextHeight is the block whose proposer selects its commitments at NextProposalAt, on the local clock.
	NextHeight     uint64
	NextProposalAt time.Time
	Period         time.Duration
	// ProposerRegions starts at NextHeight.
	ProposerRegions []string
}

// batchPlanner times a leader's proposals, so that a round is certified just before a block's proposal
// and its transactions wait only once. A false schedule delays a batch by at most 1.5 periods.
//
// Voters that are short of CPU time can ask for fewer rounds than blocks. Those rounds are not aligned with the blocks,
// because the runtimes of a machine would then all need it at the same moment.
type batchPlanner struct {
	schedule BlockSchedule
	// roundTime is the median of the latest times from a proposal to its quorum. A mean would remember the
	// slow rounds of a handover for seconds.
	roundTime        time.Duration
	roundTimeSamples []time.Duration
	// minRoundTime follows the lowest samples of roundTime, which are mostly network delay.
	minRoundTime time.Duration
	// margin covers the way to the block's proposer, and the errors of roundTime and of the schedule.
	margin time.Duration
	// roundInterval is the least time between small rounds that the latest quorum has asked for.
	roundInterval time.Duration

	// queuedAt is when the next batch was first planned, or zero.
	queuedAt       time.Time
	lastProposedAt time.Time
	// lastAlignedAt is the planned time of the latest batch that had a target block.
	lastAlignedAt time.Time
	// unbatchedFrom is the time from which the allowance of unbatched transactions accrues.
	unbatchedFrom time.Time
}

// batchPlan is when to propose, and the block that this time is chosen for, or 0.
type batchPlan struct {
	proposeAt    time.Time
	targetHeight uint64
}

// setSchedule discards a schedule for blocks so slow that each should get several rounds.
func (p *batchPlanner) setSchedule(now time.Time, schedule BlockSchedule) {
	const maxPeriod = protocol.MaxBlockInterval * 3 / 2
	isPeriodUsable := schedule.Period >= protocol.MinBlockInterval && schedule.Period <= maxPeriod
	if !isPeriodUsable || schedule.NextProposalAt.After(now.Add(maxPeriod)) {
		schedule = BlockSchedule{}
	}
	p.schedule = schedule
}

func (p *batchPlanner) hasSchedule(now time.Time) bool {
	return now.Before(p.schedule.NextProposalAt.Add(scheduleLifetime))
}

// planBatch requires a schedule. The plan holds until the backlog or the schedule changes.
func (p *batchPlanner) planBatch(now time.Time, backlogCount int) batchPlan {
	if p.queuedAt.IsZero() {
		p.queuedAt = now
	}
	period := p.schedule.Period
	if max(backlogCount, 1) <= min(int(now.Sub(p.unbatchedFrom)/p.getSmallRoundPeriod()), unbatchedBurst) {
		return batchPlan{proposeAt: now}
	}

	plan := batchPlan{proposeAt: p.lastProposedAt.Add(p.roundInterval)}
	if p.roundInterval <= period {
		plan = p.alignWithBlock()
	}
	spacing := max(period/maxRoundsPerBlock, minRoundSpacing)
	extraAt := liveness.FindLatestTime(now, p.lastProposedAt.Add(spacing))
	if backlogCount >= largeBatchTransactions && plan.proposeAt.Sub(extraAt) >= spacing*2/3 {
		return batchPlan{proposeAt: extraAt}
	}
	return plan
}

func (p *batchPlanner) alignWithBlock() batchPlan {
	// Each block moves the schedule a little, which must not give one block two aligned batches.
	earliest := liveness.FindLatestTime(p.queuedAt, p.lastAlignedAt.Add(p.schedule.Period/2))
	lead := p.roundTime + p.margin
	index := p.findBlockIndex(earliest.Add(lead))
	return batchPlan{
		proposeAt:    p.schedule.NextProposalAt.Add(time.Duration(index)*p.schedule.Period - lead),
		targetHeight: p.schedule.NextHeight + uint64(max(index, 0)),
	}
}

func (p *batchPlanner) getSmallRoundPeriod() time.Duration {
	return max(p.schedule.Period, p.roundInterval)
}

// startEpoch paces the first rounds by the node's own interval. All runtimes change their proposers at once, so on a
// busy machine these begin without an allowance of unbatched transactions.
func (p *batchPlanner) startEpoch(now time.Time, ownInterval time.Duration) {
	p.roundInterval = ownInterval
	if ownInterval > protocol.MinBlockInterval {
		p.unbatchedFrom = now
	}
}

// selectRoundInterval takes the interval that two thirds of a round's signers ask for at least, so neither a few
// starved machines nor a few false reports slow the runtime down.
func (p *batchPlanner) selectRoundInterval(ownInterval time.Duration, voterPaces map[uint32]liveness.Pace) {
	intervals := []time.Duration{ownInterval}
	for _, pace := range voterPaces {
		intervals = append(intervals, pace.RoundInterval)
	}
	slices.Sort(intervals)
	p.roundInterval = min(intervals[len(intervals)/3], protocol.MaxRoundInterval)
}

// findBlockIndex returns the first proposal at or after readyAt, counted from NextHeight. It may be negative.
func (p *batchPlanner) findBlockIndex(readyAt time.Time) int {
	offset := readyAt.Sub(p.schedule.NextProposalAt)
	index := int(offset / p.schedule.Period)
	if offset%p.schedule.Period > 0 {
		index++
	}
	return index
}

func (p *batchPlanner) recordProposal(now time.Time, plan batchPlan, transactionCount int) {
	p.queuedAt = time.Time{}
	p.lastProposedAt = now
	if plan.targetHeight != 0 {
		p.lastAlignedAt = plan.proposeAt
	}
	allowance := min(now.Sub(p.unbatchedFrom), unbatchedBurst*p.getSmallRoundPeriod())
	allowance -= time.Duration(max(transactionCount, 1)) * p.getSmallRoundPeriod()
	p.unbatchedFrom = now.Add(-max(allowance, 0))
}

func (p *batchPlanner) recordQuorum(sample time.Duration) {
	// From a margin of zero, a new proposer would miss many blocks in its first seconds.
	if len(p.roundTimeSamples) == 0 {
		p.minRoundTime = sample
		p.margin = p.schedule.Period / 5
	}
	p.minRoundTime = min(sample, p.minRoundTime+p.minRoundTime/256)

	if len(p.roundTimeSamples) == roundTimeSampleCount {
		p.roundTimeSamples = slices.Delete(p.roundTimeSamples, 0, 1)
	}
	p.roundTimeSamples = append(p.roundTimeSamples, sample)
	sorted := slices.Clone(p.roundTimeSamples)
	slices.Sort(sorted)
	p.roundTime = sorted[(len(sorted)-1)/2]
}

// recordBlock takes the height that has finalized a round with a target block.
func (p *batchPlanner) recordBlock(targetHeight, height uint64) {
	step := p.schedule.Period / marginStepsPerPeriod
	if height > targetHeight {
		p.margin = min(p.margin+step, p.schedule.Period/2)
	} else {
		p.margin = max(p.margin-step/hitsPerMiss, 0)
	}
}
