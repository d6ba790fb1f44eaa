// Package reputation decides who proposes in the first two rounds of each height, from protocol 4 on. It prefers
// the validators whose precommits recent blocks hold. docs/validators.md states the rule and its bounds.
//
// A schedule depends only on the commits in the chain, and every validator must compute the same one. A change
// of a constant or of the selection therefore needs a new protocol version. Safety does not depend on it.
package reputation

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// lookaheadHeights covers the height in progress and those that a validator predicts during it.
	lookaheadHeights = 1 + protocol.MaxPredictedProposers
	// windowCommits is the number of bits in pb.ProposerRecord.Presence.
	windowCommits = 32
	// maxScore is below the two thirds of windowCommits in which the average validator is present, so
	// that validators of equal speed take turns.
	maxScore = 20
	// reservedTurnInterval is the distance of the heights that go to all validators in order.
	reservedTurnInterval = 32
	// resetInterval is the distance of the heights that ignore all earlier turns. A wrong schedule would
	// otherwise determine later ones for ever.
	resetInterval = 1024
)

// Vote is one validator's entry in a commit.
type Vote struct {
	Address []byte
	// IsPresent reports whether the commit holds the validator's precommit for the block.
	IsPresent bool
}

// GetProposer returns the address of the first proposer at height, or nil if schedule does not cover height.
func GetProposer(schedule *pb.ProposerSchedule, height uint64) []byte {
	if index := height - schedule.GetHeight() - 1; index < uint64(len(schedule.GetProposers())) {
		return schedule.Proposers[index]
	}
	return nil
}

// SelectSubstitute returns the address of the proposer of round 1 at height, or nil if schedule does not cover height.
// It is another validator than GetProposer's, and one whose precommit the latest commit holds.
func SelectSubstitute(schedule *pb.ProposerSchedule, height uint64) []byte {
	first, records := GetProposer(schedule, height), schedule.GetRecords()
	for offset := 0; first != nil && offset < len(records); offset++ {
		record := records[(height+uint64(offset))%uint64(len(records))]
		if record.GetPresence()&1 != 0 && !bytes.Equal(record.Address, first) {
			return record.Address
		}
	}
	return nil
}

// AdvanceSchedule returns the schedule after the block at height. lastCommit is the commit in that block, with
// all validators of the previous height in their order, and must not be empty. previous may be nil, and is not modified.
func AdvanceSchedule(previous *pb.ProposerSchedule, height uint64, lastCommit []Vote) *pb.ProposerSchedule {
	next := &pb.ProposerSchedule{Height: height, Records: recordCommit(previous.GetRecords(), lastCommit)}
	for offset := range uint64(lookaheadHeights) {
		turnHeight := height + 1 + offset
		proposer := GetProposer(previous, turnHeight)
		if proposer == nil {
			proposer = assignTurn(next.Records, turnHeight)
		}
		next.Proposers = append(next.Proposers, proposer)
	}
	return next
}

func recordCommit(previous []*pb.ProposerRecord, commit []Vote) []*pb.ProposerRecord {
	byAddress := make(map[string]*pb.ProposerRecord, len(previous))
	for _, record := range previous {
		byAddress[string(record.GetAddress())] = record
	}
	records := make([]*pb.ProposerRecord, len(commit))
	for index, vote := range commit {
		// A new validator counts as present in all earlier commits.
		record := &pb.ProposerRecord{Address: vote.Address, Presence: 1<<windowCommits - 1}
		if known := byAddress[string(vote.Address)]; known != nil {
			record.Presence, record.LastTurnHeight = known.Presence, known.LastTurnHeight
		}
		record.Presence <<= 1
		if vote.IsPresent {
			record.Presence |= 1
		}
		records[index] = record
	}
	return records
}

func assignTurn(records []*pb.ProposerRecord, height uint64) (address []byte) {
	if height%resetInterval == 0 {
		for _, record := range records {
			record.LastTurnHeight = 0
		}
	}
	selected := selectProposer(records, height)
	selected.LastTurnHeight = height
	return selected.Address
}

// listEligible returns the validators that may have the turn at height, and the least distance from their last one.
//
// A reset forgets the turns before it. Half of the validators therefore share the maxFaultyCount turns before a reset,
// and the other half as many from it on, so that any maxFaultyCount+1 consecutive turns go to distinct validators.
// The halves meet at the reset's reserved validator, so each contains those of its own reserved turns.
func listEligible(records []*pb.ProposerRecord, height uint64) (eligible []*pb.ProposerRecord, minDistance uint64) {
	count := uint64(len(records))
	quorum := 2*count/3 + 1
	maxFaultyCount := count - quorum
	resetHeight := (height + maxFaultyCount) / resetInterval * resetInterval
	if resetHeight == 0 || height >= resetHeight+maxFaultyCount {
		return records, quorum
	}
	firstIndex := resetHeight / reservedTurnInterval % count
	rotated := slices.Concat(records[firstIndex:], records[:firstIndex])
	if height < resetHeight {
		return rotated[count/2:], maxFaultyCount + 1
	}
	return rotated[:count/2], quorum
}

// selectProposer gives any quorum of consecutive turns to distinct validators, except around a reset. Faulty proposers
// choose the commits of their blocks and so can distort all scores, but that cannot give one of them a further turn.
func selectProposer(records []*pb.ProposerRecord, height uint64) *pb.ProposerRecord {
	eligible, minDistance := listEligible(records, height)
	isCandidate := func(record *pb.ProposerRecord) bool {
		return record.LastTurnHeight == 0 || height-record.LastTurnHeight >= minDistance
	}
	reserved := records[height/reservedTurnInterval%uint64(len(records))]
	if height%reservedTurnInterval == 0 && isCandidate(reserved) {
		return reserved
	}
	computeRank := func(record *pb.ProposerRecord) int {
		if !isCandidate(record) {
			return -1
		}
		return min(bits.OnesCount32(record.Presence), maxScore)
	}
	// MaxFunc returns the first of equal records.
	return slices.MaxFunc(eligible, func(a, b *pb.ProposerRecord) int {
		return cmp.Or(cmp.Compare(computeRank(a), computeRank(b)), cmp.Compare(b.LastTurnHeight, a.LastTurnHeight))
	})
}
