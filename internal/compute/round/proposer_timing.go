package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	"github.com/maren-ledger/maren/protocol"
)

// minCollectedRoundTime is the round time below which the regions are too close for a collector to pay.
const minCollectedRoundTime = 20 * time.Millisecond

const (
	// lateQuorumFactor is the multiple of the shortest round time after which a quorum is late.
	lateQuorumFactor = 2
	// lateBlockFactor is the number of block periods after a quorum from which its block is late. A commitment that
	// misses one block takes three.
	lateBlockFactor = 4
	// maxUnfinalizedSmallRounds allows one round for each block, and bounds what a late block gathers from each runtime.
	maxUnfinalizedSmallRounds = 3
	// maxCongestionDelay leaves the time for a quorum before Tuning.OverdueTimeout.
	maxCongestionDelay = 600 * time.Millisecond
)

// selectCollector returns a primary in the region of the validator that is expected to propose a new
// round's block, or nil. That primary gets the votes when the proposer does, and submits the commitment
// without a further trip between regions. The proposer submits it too, so a faulty collector delays nothing.
func (p *proposer) selectCollector(number uint64) *uint32 {
	planner := &p.planner
	if !planner.hasSchedule(p.now) || planner.minRoundTime < minCollectedRoundTime {
		return nil
	}
	schedule := planner.schedule
	index := max(0, planner.findBlockIndex(p.now.Add(planner.roundTime)))
	if index >= len(schedule.ProposerRegions) {
		return nil
	}
	isInRegion := func(seat uint32) bool {
		return p.membership.view.Regions[p.membership.committee.Members[seat].Node] == schedule.ProposerRegions[index]
	}
	if isInRegion(p.membership.seat) {
		return nil
	}
	var seats []uint32
	for seat := range (p.membership.getPrimaries() &^ p.peers.findUnreliableSeats()).All() {
		if isInRegion(seat) {
			seats = append(seats, seat)
		}
	}
	if len(seats) == 0 {
		return nil
	}
	return &seats[number%uint64(len(seats))]
}

// observeFinalizedRound takes a round's first proof.
func (p *proposer) observeFinalizedRound(finalized *result, height uint64) {
	for _, own := range p.proposals {
		if own.inputHash != finalized.inputHash || own.targetHeight == 0 {
			continue
		}
		p.planner.recordBlock(own.targetHeight, height)
		if height > own.targetHeight {
			p.recordMark(MarkBlockMissed)
		}
	}
}

// planBatch lets neither a full batch nor a challenger's wait for a block.
func (p *proposer) planBatch(demand txpool.Demand, messageCount int) batchPlan {
	planner := &p.planner
	backlog := p.pool.Backlog()
	backlog.Count += messageCount
	switch {
	case demand.IsUrgent, p.isFirstBatchOfTerm():
		return batchPlan{proposeAt: p.now}
	case backlog.Count < largeBatchTransactions && p.isCongested():
		return batchPlan{proposeAt: planner.lastProposedAt.Add(maxCongestionDelay)}
	case planner.hasSchedule(p.now) && p.leadership.isProposer():
		return planner.planBatch(p.now, backlog.Count)
	case backlog.Count >= largeBatchTransactions:
		return batchPlan{proposeAt: planner.lastProposedAt.Add(protocol.MinBlockInterval)}
	default:
		return batchPlan{proposeAt: planner.lastProposedAt.Add(max(p.blocks.getSmallBatchInterval(), planner.roundInterval))}
	}
}

// isCongested reports whether a node with many runtimes has rounds that queue for the voters or for the validators.
// A further small round would lengthen those queues, and the round interval takes seconds to follow a step in the load.
func (p *proposer) isCongested() bool {
	if !p.local.hasManyRuntimes() || !p.leadership.isProposer() {
		return false
	}
	maxFinalizationTime := p.planner.roundTime + lateBlockFactor*max(p.planner.schedule.Period, p.blocks.getSmallBatchInterval())
	return len(p.window.branch) >= maxUnfinalizedSmallRounds || slices.ContainsFunc(p.proposals, func(own ownProposal) bool {
		if own.certified {
			return p.now.Sub(own.proposedAt) > maxFinalizationTime
		}
		return p.now.Sub(own.proposedAt) > lateQuorumFactor*p.planner.minRoundTime
	})
}

// isFirstBatchOfTerm reports whether the next batch holds the backlog of a change of the proposer.
func (p *proposer) isFirstBatchOfTerm() bool {
	return p.leadership.isProposer() && p.planner.lastProposedAt.Before(p.leadership.getTerm().StartedAt)
}

func (p *proposer) setSchedule(schedule BlockSchedule) { p.planner.setSchedule(p.now, schedule) }
