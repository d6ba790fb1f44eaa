package ledger

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/ledger/pvss"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxDealingDelay is the time that a long epoch leaves to the handover before its first dealing.
	maxDealingDelay = 30 * time.Second
	// maxSenderSpacing is the time between two ranks in a long epoch, and covers several blocks.
	maxSenderSpacing = time.Second
	// revealGroupSize reveals are sent together. They cost a fraction of one dealing.
	revealGroupSize = 4
	// minDealingAgeBlocks leaves one whole block between a dealing's arrival and its proposal.
	minDealingAgeBlocks = 2
)

// FindBeaconSendTime returns the block time before which a validator should not send its message of the
// running phase. Every validator verifies every message, so the senders take turns, and leave the
// handovers at both ends of the epoch free. This schedule is no rule: an earlier message is valid.
//
// The first two thresholds of ranks include a threshold of honest validators. Their dealings are due
// by the earliest seal, and their reveals within half of the seal lead.
func FindBeaconSendTime(summary *pb.LedgerSummary, validator string) time.Time {
	participant, isValidator := slices.BinarySearch(summary.Validators, validator)
	if !isValidator || summary.Epoch == 0 {
		return time.Time{}
	}
	rank := computeSenderRank(summary, participant)
	rankCount := time.Duration(2 * pvss.ComputeThreshold(len(summary.Validators)))
	epochStart := time.UnixMilli(summary.EpochStartUnixMs)
	durationMs, sealLeadMs := protocol.GetEpochSchedule(summary)
	sealLead := time.Duration(sealLeadMs) * time.Millisecond
	dealingPhase := time.Duration(durationMs)*time.Millisecond - sealLead

	if summary.BeaconPhase == pb.BeaconPhase_BEACON_PHASE_DEALING {
		delay := min(dealingPhase/6, maxDealingDelay)
		spacing := min((dealingPhase-delay)/rankCount, maxSenderSpacing)
		return epochStart.Add(delay + time.Duration(rank)*spacing)
	}
	spacing := min(sealLead/2/rankCount, maxSenderSpacing)
	return epochStart.Add(dealingPhase + time.Duration(rank-rank%revealGroupSize)*spacing)
}

// computeSenderRank rotates with the epoch, which spreads the cost of dealing over the validators.
func computeSenderRank(summary *pb.LedgerSummary, participant int) int {
	threshold := uint64(pvss.ComputeThreshold(len(summary.Validators)))
	return int((uint64(participant) + summary.Epoch*threshold) % uint64(len(summary.Validators)))
}

// isDeferred reports whether an entry is a dealing that other validators may still be verifying. A block
// with it would wait for them, which matters only if it has commitments. It requires the mutex.
func (p *Pool) isDeferred(entry *poolEntry) bool {
	return entry.key.group.kind == kindDealing && entry.ageBlocks < minDealingAgeBlocks && len(p.commitments) > 0
}
